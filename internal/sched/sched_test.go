package sched

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/lease"
	"github.com/lanternfeed/ebb/internal/meter"
	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = time.Millisecond

// host is a scheduler on virtual time, with its effects written down.
type host struct {
	*Scheduler
	t        *testing.T
	now      mono.Time
	log      []string
	running  map[uint64]bool
	stayAway time.Duration // in the last refusal
}

func newHost(t *testing.T, cfg Config) *host {
	h := &host{t: t, now: mono.Time(time.Hour), running: map[uint64]bool{}}
	h.Scheduler = New(h.now, cfg, h, meter.NewGate())
	return h
}

func leased(t *testing.T, cfg Config) *host {
	h := newHost(t, cfg)
	h.lease(1)
	h.wait(10 * ms)
	return h
}

func (h *host) lease(share float64) {
	h.Grant(h.now, lease.Grant{Expires: h.now.Add(4 * time.Second), Share: share, Slices: map[string]float64{"items": 100}})
}

func (h *host) note(what string, k Key)          { h.log = append(h.log, fmt.Sprint(what, " ", k.Call)) }
func (h *host) Offer(k Key, _, _ time.Duration)  { h.note("offer", k) }
func (h *host) Refuse(k Key, away time.Duration) { h.note("refuse", k); h.stayAway = away }
func (h *host) Abort(k Key)                      { h.note("abort", k) }
func (h *host) Pause(k Key)                      { h.note("pause", k); delete(h.running, k.Call) }
func (h *host) Run(k Key, _ *pb.LaneTicket, _ mono.Time) {
	h.note("run", k)
	h.running[k.Call] = true
}

func (h *host) wait(d time.Duration) {
	end := h.now.Add(d)
	for h.Next() <= end {
		if h.Next() <= h.now {
			h.t.Fatalf("Next is %v before now, so a timer would spin", h.now.Sub(h.Next()))
		}
		h.now = h.Next()
		h.Advance(h.now)
	}
	h.now = end
	h.Advance(end)
}

func (h *host) expect(want ...string) {
	h.t.Helper()
	if !slices.Equal(h.log, want) {
		h.t.Fatalf("effects %q, want %q", h.log, want)
	}
	h.log = nil
}

func part(priority float64, cost, within time.Duration) *pb.LaneTicket {
	return &pb.LaneTicket{Priority: priority, Units: cost.Seconds(), CostNs: int64(cost), StartWithinNs: int64(within), FinishWithinNs: int64(within)}
}

func (h *host) ticket(id uint64, t *pb.LaneTicket) { h.Ticket(h.now, Key{Call: id}, t) }
func (h *host) work(id uint64)                     { h.Work(h.now, Key{Call: id}, nil) }
func (h *host) arrive()                            { h.Load().Begin(h.now); h.Advance(h.now) }
func (h *host) leave()                             { h.Load().End(h.now); h.Advance(h.now) }
func (h *host) done(id uint64) {
	delete(h.running, id)
	h.Done(h.now, Key{Call: id}, true)
}

func (h *host) start(id uint64, t *pb.LaneTicket) {
	h.t.Helper()
	h.ticket(id, t)
	h.work(id)
	h.expect(fmt.Sprint("offer ", id), fmt.Sprint("run ", id))
}

func TestNoLeaseAdmitsNothing(t *testing.T) {
	h := newHost(t, Config{Cores: 1})
	h.ticket(1, part(1, ms, 50*ms))
	h.Book(h.now, Key{Call: 2}, part(1, ms, 50*ms))
	h.Work(h.now, Key{Call: 3}, part(1, ms, 50*ms))
	h.expect("refuse 1", "refuse 2", "refuse 3", "abort 3")
}

func TestTheEndOfTheLeaseEndsWorkInProgress(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, part(1, 10*time.Second, 20*time.Second))
	h.wait(3980 * ms)
	h.expect()
	h.wait(20 * ms)
	h.expect("refuse 1", "abort 1")
}

func TestExtraWorkGivesWayToBaseline(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, part(1, 5*ms, 50*ms))
	h.arrive()
	h.expect("pause 1")
	h.wait(3 * ms)
	h.leave()
	h.expect("run 1")
}

func TestOneOfSeveralCoresStaysFree(t *testing.T) {
	h := leased(t, Config{Cores: 4, KeepFree: 1})
	h.arrive()
	for id := range uint64(3) {
		h.ticket(id, part(1, 5*ms, 50*ms))
	}
	h.expect("offer 0", "offer 1")
}

func TestUnslicedWorkKeepsItsSlotUntilItReturns(t *testing.T) {
	h := leased(t, Config{Cores: 2, KeepFree: 1, Unsliced: true})
	h.start(1, part(1, 5*ms, 50*ms))
	h.arrive()
	h.leave()
	h.Cancel(h.now, Key{Call: 1})
	h.wait(ms)
	h.ticket(2, part(1, 5*ms, 50*ms))
	h.expect("abort 1")
	h.done(1)
	h.expect("offer 2")
}

func TestBegunPlansGoFirstAndThenTheMostValuable(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.arrive()
	begun := part(0.1, ms, 50*ms)
	begun.Committed = true
	h.ticket(1, part(1, ms, 50*ms))
	h.ticket(2, part(9, ms, 50*ms))
	h.ticket(3, begun)
	h.leave()
	h.Cancel(h.now, Key{Call: 3})
	h.Cancel(h.now, Key{Call: 2})
	h.expect("offer 3", "offer 2", "offer 1")
}

func TestAFullGateDropsTheLeastValuable(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.arrive()
	for id := range uint64(MaxHeld + 1) {
		h.ticket(id, part(float64(id+1), ms, 50*ms))
	}
	h.expect("refuse 0")
}

func TestWhatCannotFinishOrMakesNoSenseIsRefusedAtOnce(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.ticket(1, part(1, 20*ms, 10*ms))
	h.ticket(2, part(math.NaN(), ms, 10*ms))
	refund := part(1, ms, 10*ms)
	refund.Draws = []*pb.LaneDraw{{Cap: "items", Amount: -1000}}
	h.ticket(3, refund)
	h.expect("refuse 1", "refuse 2", "refuse 3")
}

func TestASilentClientDoesNotKeepTheCore(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.ticket(1, part(9, ms, 50*ms))
	h.ticket(2, part(1, ms, 50*ms))
	h.expect("offer 1")
	h.wait(offerGrace)
	h.expect("offer 2")
}

func TestAPartKeptWaitingIsHandedBack(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	p := part(1, 3*ms, 50*ms)
	p.HandBackAfterNs = int64(20 * ms)
	h.start(1, p)
	h.arrive()
	h.wait(20 * ms)
	h.expect("pause 1", "refuse 1", "abort 1")
}

func TestASlowHostLearnsToRefuseAndThenTriesAgain(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	h.start(1, part(1, 5*ms, 100*ms))
	h.wait(40 * ms)
	h.done(1)
	h.ticket(2, part(1, 5*ms, 30*ms))
	h.expect("refuse 2")
	h.wait(costMemory)
	h.ticket(3, part(1, 5*ms, 30*ms))
	h.expect("offer 3")
}

func TestAGateThatFailsFastRests(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	for id := range uint64(4) {
		h.start(id, part(1, 5*ms, 50*ms))
		h.Done(h.now, Key{Call: id}, false)
		h.Blame(h.now)
	}
	h.ticket(8, part(1, 5*ms, 50*ms))
	h.wait(blameRest)
	h.ticket(9, part(1, 5*ms, 50*ms))
	h.expect("refuse 8", "offer 9")
}

func TestAReclaimFinishesWhatFitsAndRefusesTheRest(t *testing.T) {
	h := leased(t, Config{Cores: 2})
	h.start(1, part(1, 5*ms, time.Second))
	h.start(2, part(1, 500*ms, time.Second))
	h.ticket(3, part(1, ms, time.Second))
	h.Reclaim(h.now, 200*ms)
	h.expect("refuse 2", "abort 2", "refuse 3")
	h.done(2)
	h.Resume(h.now)
	h.ticket(4, part(1, ms, time.Second))
	h.expect("offer 4")
}

func TestBookingsWaitByValueWhileTheirWindowIsFull(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	for id := range uint64(4) {
		h.Book(h.now, Key{Call: id + 1}, part(float64(100+id), 10*ms, 30*ms))
	}
	h.expect("offer 1", "offer 2")
	h.Cancel(h.now, Key{Call: 1})
	h.expect("offer 4")
	direct := part(1, 10*ms, 30*ms)
	direct.Booking = 3
	h.Work(h.now, Key{Call: 6}, direct)
	direct.Booking = 2
	h.Work(h.now, Key{Call: 5}, direct)
	h.expect("refuse 6", "abort 6", "run 5")
}

func TestALowBidIsBookedOnlyOnAnEmptyShard(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	book := func(id uint64, bid float64) { h.Book(h.now, Key{Call: id}, part(bid, 10*ms, 30*ms)) }
	book(1, 1)
	book(2, 0.3)
	h.expect("offer 1")
	h.Cancel(h.now, Key{Call: 1})
	h.expect("offer 2")
	book(3, 1)
	book(4, 1)
	book(5, 3)
	h.expect("offer 3", "offer 5")
}

func TestALongQueueSendsClientsAwayBeforeTheAverageShowsIt(t *testing.T) {
	read := func(queue int) (n uint64) {
		h := leased(t, Config{Cores: 1})
		for range 500 {
			h.lease(1)
			h.arrive()
			h.wait(2 * ms)
			h.leave()
			h.wait(2 * ms)
		}
		for range queue {
			h.arrive()
		}
		for ; n < 150 && h.stayAway == 0; n++ {
			h.wait(ms)
			h.ticket(n, part(1, ms, 2*ms))
		}
		return n
	}
	if short, long := read(2), read(40); short < 150 || long > 30 {
		t.Errorf("read %d tickets behind a short queue, and %d behind a long one", short, long)
	}
}

func TestAFullHostDismissesClientsAndCallsThemBack(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	serve := func(busy, idle time.Duration) {
		for end := h.now.Add(3 * time.Second); h.now < end; h.wait(idle) {
			h.lease(1)
			h.arrive()
			h.wait(busy)
			h.leave()
		}
	}
	serve(9*ms, ms)
	h.ticket(1, part(1, ms/2, 50*ms))
	if h.expect("refuse 1"); h.stayAway != dismissal {
		t.Errorf("sent away for %v", h.stayAway)
	}
	serve(9*ms, ms)
	h.expect()
	serve(5*ms, 5*ms)
	if h.expect("refuse 0"); h.stayAway != 1 {
		t.Errorf("called back with %v", h.stayAway)
	}
}

// saturate keeps a one-core host supplied with 2 ms parts, and returns how many ran.
func (h *host) saturate(d time.Duration, share float64, draws ...*pb.LaneDraw) (ran int) {
	for id, end := uint64(1), h.now.Add(d); h.now < end; id++ {
		h.lease(share)
		p := part(1, 2*ms, 3*ms)
		p.Draws = draws
		h.ticket(id, p)
		h.work(id)
		h.wait(2 * ms)
		if h.running[id] {
			ran++
			h.done(id)
		}
	}
	return ran
}

func TestTheShareBoundsCPU(t *testing.T) {
	if ran := newHost(t, Config{Cores: 1}).saturate(10*time.Second, 0.2); ran < 950 || ran > 1010 {
		t.Errorf("%d parts of 2 ms ran in 10 s at a share of 0.2, want about 1000", ran)
	}
}

func TestTheSliceBoundsDraws(t *testing.T) {
	if ran := newHost(t, Config{Cores: 1}).saturate(10*time.Second, 1, &pb.LaneDraw{Cap: "items", Amount: 10}); ran < 95 || ran > 100 {
		t.Errorf("%d draws of 10 in 10 s from a slice of 100/s, want just under 100", ran)
	}
}

func TestWorkThatDoesNotYieldIsThrottledAndForgiven(t *testing.T) {
	h := leased(t, Config{Cores: 1})
	run := func(windows int, slice time.Duration) float64 {
		for range windows {
			h.lease(1)
			h.arrive()
			h.leave()
			h.wait(ms)
			h.Slice(slice)
			h.wait(guardWindow)
		}
		return h.Share(h.now)
	}
	if share := run(5, 40*ms); share > 0.1 {
		t.Errorf("share is %.2f after slices of 40 ms", share)
	}
	if share := run(40, ms/10); share != 1 {
		t.Errorf("share is %.2f long after the last long slice", share)
	}
}

func TestAHostWithBaselineIsSometimesQuiet(t *testing.T) {
	h, quiet := newHost(t, Config{Cores: 1, Seed: 1}), 0
	const calls = 200000
	for range calls {
		h.arrive()
		h.wait(5 * ms)
		h.leave()
		h.wait(5 * ms)
		if h.Quiet() {
			quiet++
		}
	}
	if share := float64(quiet) / calls; share < 0.7*quietShare || share > 1.3*quietShare {
		t.Errorf("quiet for %.3f of the time, want about %.3f", share, quietShare)
	}
	if busy := h.Totals().BaselineBusy; busy != calls*5*ms {
		t.Errorf("baseline was busy for %v, want %v", busy, calls*5*ms)
	}
}

// Whatever clients and baseline do, in whatever order, extra work never holds a
// core that baseline wants, and nothing is left behind.
func TestBaselineAlwaysHasItsCores(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		cfg := Config{Cores: 1 + r.IntN(4), Seed: seed}
		cfg.KeepFree = min(cfg.Cores-1, 1)
		h := leased(t, cfg)
		started := map[uint64]bool{}
		for next := range uint64(400) {
			id := next - uint64(r.IntN(int(min(next, 6))+1))
			switch r.IntN(8) {
			case 0:
				h.arrive()
			case 1, 2:
				if h.Load().InFlight() > 0 {
					h.leave()
				}
			case 3, 4:
				p := part(r.Float64(), time.Duration(1+r.IntN(8))*ms, time.Duration(r.IntN(40))*ms)
				p.Committed, p.HandBackAfterNs = r.IntN(2) == 0, int64(r.IntN(20))*int64(ms)
				h.ticket(next, p)
			case 5:
				if !started[id] && find(h.jobs, Key{Call: id}) == nil {
					h.work(id)
				}
			case 6:
				h.Cancel(h.now, Key{Call: id})
			default:
				h.wait(time.Duration(r.IntN(3000)) * time.Microsecond)
			}
			for _, j := range slices.Clone(h.jobs) {
				if started[j.key.Call] = j.started; j.aborted || j.running && j.left() == 0 {
					h.done(j.key.Call)
				}
			}
			if free := max(0, cfg.Cores-cfg.KeepFree-h.Load().InFlight()); len(h.running) > free {
				t.Fatalf("seed %d: %d jobs run on %d free cores", seed, len(h.running), free)
			}
		}
		h.wait(time.Second)
		for _, j := range slices.Clone(h.jobs) {
			if !j.aborted {
				t.Fatalf("seed %d: job %d outlived its deadline", seed, j.key.Call)
			}
			h.done(j.key.Call)
		}
		if h.Engaged() {
			t.Fatalf("seed %d: %d tickets are left", seed, len(h.tickets))
		}
	}
}

func TestANearlyFullHostReadsFewTickets(t *testing.T) {
	taken := func(busy time.Duration) (n int) {
		h := newHost(t, Config{Cores: 1})
		for id := range uint64(10000) {
			h.lease(1)
			h.arrive()
			h.wait(busy)
			h.leave()
			h.log = nil
			h.ticket(id, part(1, ms, 50*ms))
			if slices.Equal(h.log, []string{fmt.Sprint("offer ", id)}) {
				n++
			}
			h.Cancel(h.now, Key{Call: id})
			h.wait(2*ms - busy)
		}
		return n
	}
	if half, full := taken(ms), taken(1900*time.Microsecond); half < 9000 || full > 1750 {
		t.Errorf("of 10,000 tickets, a host half idle took %d and one 5%% idle took %d", half, full)
	}
}
