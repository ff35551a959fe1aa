package capacity

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

const ms, tick = time.Millisecond, 50 * time.Microsecond

// build describes a model server. A call of one unit takes 4 ms, a batch's time varies by a tenth, and its answers leave a tick apart.
type build struct {
	workers, size int
	fixed, delay  time.Duration
}

// bench is such a server, and a Server that follows it.
type bench struct {
	build
	*Server
	rand    *rand.Rand
	now     mono.Time
	queue   []*Call
	answers []answer
	ends    []mono.Time // of the running batches
	// busy is the workers' real time, and used what the calls were charged.
	busy, used time.Duration
	served     int
	// Calls are of so many plans in turn, if it is set.
	plans, made int
}

type answer struct {
	*Call
	at mono.Time
}

func newBench(b build, slots int, seed uint64) *bench {
	return &bench{build: b, Server: New(slots), rand: rand.New(rand.NewPCG(seed, 0)), now: mono.Time(time.Hour)}
}

func (b *bench) call() {
	if len(b.calls) < b.slots {
		c := &Call{Units: math.Exp(0.4*b.rand.NormFloat64() - 0.08)}
		if b.made++; b.plans > 0 {
			c.Stage.Plan = strconv.Itoa(b.made % b.plans)
		}
		b.Send(b.now, c)
		b.queue = append(b.queue, c)
	}
}

func (b *bench) step() {
	b.now = b.now.Add(tick)
	b.ends = slices.DeleteFunc(b.ends, func(end mono.Time) bool { return end <= b.now })
	for len(b.queue) > 0 && len(b.ends) < b.workers && (len(b.queue) >= b.size || b.now.Sub(b.queue[0].sent) > b.delay) {
		batch, work := b.queue[:min(len(b.queue), b.size)], float64(b.fixed)
		for _, c := range batch {
			work += c.Units * float64(4*ms)
		}
		takes := time.Duration(work * math.Exp(0.1*b.rand.NormFloat64()))
		for i, c := range batch {
			b.answers = append(b.answers, answer{c, b.now.Add(takes + time.Duration(i)*tick)})
		}
		b.queue, b.ends, b.busy = b.queue[len(batch):], append(b.ends, b.now.Add(takes)), b.busy+takes
	}
	b.answers = slices.DeleteFunc(b.answers, func(a answer) bool {
		if a.at <= b.now {
			_, used := b.Answer(b.now, a.Call, true)
			b.used, b.served = b.used+used, b.served+1
		}
		return a.at <= b.now
	})
}

// serve offers more work than the server can do, until it has answered so many calls. It sends what a dispatcher would.
func (b *bench) serve(calls int) {
	rate := 1.1 * float64(b.workers*b.size) / float64(b.fixed+time.Duration(b.size)*4*ms)
	wanted, room, closes := 0, 0, b.now
	for b.served, b.busy, b.used = 0, 0, 0; b.served < calls; b.step() {
		if b.rand.Float64() < rate*float64(tick) {
			wanted = min(wanted+1, 2*b.size)
		}
		if !b.Known() {
			room, closes = 1, b.now
		} else if wanted > 0 && (room == 0 || b.now > closes) {
			if _, wait := b.Outlook(b.now, nil); wait < ms/2 {
				m := b.Batching(b.now)
				room, closes = int(m.Size), b.now.Add(max(wait, time.Duration(m.DelayNs)))
			}
		}
		for ; wanted > 0 && room > 0 && b.now <= closes; wanted, room = wanted-1, room-1 {
			b.call()
		}
	}
}

func TestAServersWorkersBatchesAndUseAreLearned(t *testing.T) {
	for _, is := range []build{{1, 4, 5 * ms, ms}, {1, 16, 30 * ms, 3 * ms}, {1, 8, 10 * ms, 0}, {3, 4, 12 * ms, ms}, {1, 1, 0, 0}, {4, 1, 0, 0}} {
		for _, times := range []int{2, 4} {
			b := newBench(is, times*is.workers*is.size, uint64(times))
			b.serve(2000)
			if b.serve(1000); !b.Known() {
				t.Errorf("%+v with %d slots: nothing was learned", is, b.slots)
				continue
			}
			s, use := b.shape, float64(b.used)/float64(b.busy)
			full := float64(s.fixed+time.Duration(is.size)*s.work(&Call{Units: 1})) / float64(is.fixed+time.Duration(is.size)*4*ms)
			if s.workers != is.workers || s.size != is.size || math.Abs(use-1) > 0.1 || math.Abs(full-1) > 0.1 {
				t.Errorf("%+v with %d slots: learned %+v; use is %.2f of the truth, and a full batch %.2f", is, b.slots, s, use, full)
			}
		}
	}
}

func TestAServerWithAWorkerForEachSlotIsLeftAlone(t *testing.T) {
	for seed := range uint64(4) {
		for _, workers := range []int{2, 8, 32} {
			b := newBench(build{workers: workers, size: 1}, workers, seed)
			for range 50 {
				if b.serve(firstFit); b.Known() {
					t.Fatalf("%d workers were taken for %+v", workers, b.shape)
				}
			}
		}
	}
}

func TestAServerThatChangesIsFollowed(t *testing.T) {
	slowtest.Sweep(t)
	b := newBench(build{}, 32, 1)
	for _, b.build = range []build{{1, 4, 10 * ms, ms}, {3, 4, 10 * ms, ms}, {1, 4, 10 * ms, ms}, {1, 8, 10 * ms, ms}, {1, 2, 10 * ms, ms}} {
		if b.serve(6000); !b.Known() || b.Workers() != b.workers || b.shape.size != b.size {
			t.Errorf("%+v was taken for %+v", b.build, b.shape)
		}
	}
}

func BenchmarkFit(b *testing.B) {
	s := newBench(build{2, 8, 10 * ms, ms}, 32, 1)
	s.serve(1000)
	for b.Loop() {
		fit(s.history[:leastHistory], s.slots, s.shape)
	}
}

func TestCostsThatKeepAllWorkAwayAreDoubtedAndThenCorrectedByOneCall(t *testing.T) {
	b := newBench(build{1, 4, 200 * ms, ms}, 8, 1)
	b.serve(200)
	b.fixed = 5 * ms
	for len(b.calls) > 0 {
		b.step()
	}
	c := &Call{Units: 1, Declared: 9 * ms}
	fits := func() bool { return b.Alone(b.now, c) < 20*ms && b.Batching(b.now).FixedNs < int64(20*ms) }
	if fits() {
		t.Fatal("the slow spell was not learned")
	}
	if b.now = b.now.Add(doubtAfter + ms); !fits() {
		t.Fatal("no call would ever be sent again")
	}
	for b.call(); len(b.calls) > 0; {
		b.step()
	}
	if !fits() {
		t.Errorf("after a quick call, one is expected to take %v", b.Alone(b.now, c))
	}
}

func TestDispatchersAreToldOfSlotsOnlyIfTheyAreFewAndTheServerWaitsLong(t *testing.T) {
	patient, hasty := build{1, 4, 4 * ms, 10 * ms}, build{1, 4, 10 * ms, ms}
	for _, c := range []struct {
		build
		slots, want int
	}{{patient, 4, 4}, {patient, 16, 0}, {hasty, 4, 0}} {
		b := newBench(c.build, c.slots, 1)
		if b.serve(500); !b.Known() || int(b.Batching(b.now).Slots) != c.want {
			t.Errorf("%+v was taken for %+v", c, b.shape)
		}
	}
}

func TestSlotsForOneBatchAreNotTakenForWorkers(t *testing.T) {
	b := newBench(build{1, 4, 2 * ms, 10 * ms}, 4, 1)
	for ; b.served < 500; b.step() {
		b.call()
	}
	if !b.Known() || b.Workers() != 1 {
		t.Errorf("one worker whose batches are all full was taken for %+v", b.shape)
	}
}

func TestTwoBatchesThatAreAnsweredTogetherAreNotALargerOne(t *testing.T) {
	b := newBench(build{1, 4, 2 * ms, ms}, 12, 1)
	for held := 0; b.served < 1000; b.step() {
		if b.call(); b.served > 50*held && len(b.answers) == 4 && len(b.queue) >= 4 {
			held++
			for _, c := range b.queue[:4] {
				b.ends[0] = b.ends[0].Add(b.fixed/4 + time.Duration(c.Units*float64(4*ms)))
				b.answers = append(b.answers, answer{Call: c})
			}
			for i := range b.answers {
				b.answers[i].at = b.ends[0]
			}
			b.queue = b.queue[4:]
		}
	}
	if !b.Known() || b.shape.most() != 4 {
		t.Errorf("batches of 4 were taken for %+v", b.shape)
	}
}

func TestAServerThatManyPlansShareIsLearned(t *testing.T) {
	for _, plans := range []int{mostStages, 40, 256} {
		b := newBench(build{1, 16, 30 * ms, 3 * ms}, 32, 1)
		b.plans = plans
		b.serve(2000)
		if b.serve(1000); !b.Known() || b.Workers() != 1 || math.Abs(float64(b.used)/float64(b.busy)-1) > 0.1 {
			t.Errorf("with %d plans, it learned %+v, and charged %v for %v", plans, b.shape, b.used, b.busy)
		}
	}
}
