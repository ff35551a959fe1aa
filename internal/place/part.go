package place

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

type partState uint8

const (
	held   partState = iota // waiting for the plan to be admitted
	asking                  // tickets are out
	sent                    // one gate has the payload
	answered
)

// part is one call of a plan.
type part[G comparable] struct {
	stage int
	share float64
	state partState
	id    uint64
	times

	asked []ask[G] // the gates that hold its ticket, or the one that has its payload
	base  *pb.LaneTicket

	moved       bool // it has used its one second placement
	replicaOnly bool // it was refused by a replica, and must not fall back on reserved hosts
}

type ask[G comparable] struct {
	gate G
	at   mono.Time
	pool Gates[G]
}

func (p *part[G]) askedAt(gate G) int {
	return slices.IndexFunc(p.asked, func(k ask[G]) bool { return k.gate == gate })
}

// stamped returns the part's ticket with its times counted from now.
func (p *part[G]) stamped(now mono.Time, mayHandBack bool) *pb.LaneTicket {
	b := p.base
	t := &pb.LaneTicket{
		Id: b.Id, Plan: b.Plan, Stage: b.Stage, Priority: b.Priority, Units: b.Units, CostNs: b.CostNs,
		Committed: b.Committed, Draws: b.Draws,
		StartWithinNs: int64(p.startBy.Sub(now)), FinishWithinNs: int64(p.finishBy.Sub(now)),
	}
	if mayHandBack {
		t.HandBackAfterNs = max(1, int64(p.handBack.Sub(now)))
	}
	return t
}

func (a *Attempt[G]) advancePart(now mono.Time, call int) {
	p := &a.parts[call]
	if p.state == held {
		a.place(now, call)
	}
	if p.state != asking || a.ended {
		return
	}
	if now < p.startBy && p.widenAt != Never && (now >= p.widenAt || len(p.asked) == 0) {
		a.widen(now, p)
	}
	if now >= p.startBy || len(p.asked) == 0 {
		a.fail()
	}
}

// place sends a booked part straight to its gate, and asks for a core for any other.
func (a *Attempt[G]) place(now mono.Time, call int) {
	p := &a.parts[call]
	st := &a.Plan.Stages[p.stage]
	p.base = a.ticket(p.stage, p.share)
	p.id, p.state, p.times = p.base.Id, asking, a.timesFor(now, p.stage, p.share, a.Begun)
	if now >= p.startBy {
		return
	}
	for _, b := range a.bookings {
		if b.stage == p.stage {
			t := p.stamped(now, false)
			t.Booking = b.id
			a.send(call, ask[G]{gate: b.gate}, t)
			return
		}
	}
	// A part that cannot be handed back again goes where it will not meet baseline.
	if p.moved && a.dir[Site{Pool: st.Or}].Opportunistic {
		a.ask(now, p, st.Or)
	}
	if len(p.asked) == 0 {
		a.ask(now, p, st.Pool)
		if st.Or != "" && (st.OrPrice <= st.Price || p.moved) {
			a.ask(now, p, st.Or)
		}
	}
	if !a.Begun { // A plan that has cost nothing yet is not worth more messages.
		p.widenAt = p.startBy
	}
}

// widen asks more gates for a part that has waited long, in the dearer pool too.
func (a *Attempt[G]) widen(now mono.Time, p *part[G]) {
	st := &a.Plan.Stages[p.stage]
	p.widenAt = Never
	a.ask(now, p, st.Pool)
	if st.Or != "" {
		a.ask(now, p, st.Or)
	}
}

func (a *Attempt[G]) ask(now mono.Time, p *part[G], pool string) {
	gates := a.dir[Site{Pool: pool}]
	if p.replicaOnly && !gates.Opportunistic {
		return
	}
	t := p.stamped(now, !p.moved)
	for tried, asked := 0, 0; tried < len(gates.List) && asked < gates.fanout(); tried++ {
		a.cursor++
		if gate := gates.List[a.cursor%len(gates.List)]; p.askedAt(gate) < 0 && !a.fx.Resting(gate, now) {
			asked++
			p.asked = append(p.asked, ask[G]{gate, now, gates})
			a.fx.Ticket(gate, t)
		}
	}
}

func (a *Attempt[G]) send(call int, to ask[G], t *pb.LaneTicket) {
	p := &a.parts[call]
	a.fx.Send(to.gate, call, p.id, t)
	a.withdraw(p)
	p.state, p.asked = sent, append(p.asked, to)
	a.Begun = true
}

// withdraw cancels a part's tickets, or its work.
func (a *Attempt[G]) withdraw(p *part[G]) {
	if p.state == answered {
		return
	}
	for _, k := range p.asked {
		a.fx.Cancel(k.gate, p.id)
	}
	p.asked = p.asked[:0]
}

// takeAsk finds the part that has asked gate under id, and forgets that it did.
func (a *Attempt[G]) takeAsk(gate G, id uint64, in ...partState) (call int, k ask[G], ok bool) {
	for call := range a.parts {
		p := &a.parts[call]
		if p.id != id || a.ended || !slices.Contains(in, p.state) {
			continue
		}
		if i := p.askedAt(gate); i >= 0 {
			k = p.asked[i]
			p.asked = slices.Delete(p.asked, i, i+1)
			return call, k, true
		}
	}
	return 0, k, false
}

// Offer takes a gate's offer of a core, or its yes to a booking. The exchange
// itself shows how far away the gate is, so a slow link needs no history.
func (a *Attempt[G]) Offer(now mono.Time, gate G, id uint64, held, run time.Duration) {
	if i := a.bookingAt(gate, id); i >= 0 {
		a.bookings[i].answerBy = Never
	} else if call, k, ok := a.takeAsk(gate, id, asking); ok {
		roundTrip := max(0, now.Sub(k.at)-held)
		k.pool.observe(roundTrip)
		if now.Add(roundTrip+run) <= a.parts[call].finishBy {
			a.send(call, k, nil)
		} else {
			a.fx.Cancel(gate, id)
		}
	}
	a.Advance(now)
}

// Refuse takes a gate's refusal. Work that was refused is placed once more.
func (a *Attempt[G]) Refuse(now mono.Time, gate G, id uint64) {
	if a.bookingAt(gate, id) >= 0 {
		a.fail()
	} else if call, k, ok := a.takeAsk(gate, id, asking, sent); ok && a.parts[call].state == sent {
		p := &a.parts[call]
		if p.moved || a.Plan.Stages[p.stage].Sharded {
			a.fail()
		}
		p.state, p.moved, p.replicaOnly = held, true, k.pool.Opportunistic
	}
	a.Advance(now)
}

// Reply returns the call that a gate's reply answers, if it is still wanted.
func (a *Attempt[G]) Reply(gate G, id uint64) (call int, ok bool) {
	if call, _, ok = a.takeAsk(gate, id, sent); ok {
		a.parts[call].state = answered
	}
	return call, ok
}

// Lost takes the news that a gate is gone. Work that it had is not repeated.
func (a *Attempt[G]) Lost(now mono.Time, gate G) {
	for i := range a.parts {
		if call, _, ok := a.takeAsk(gate, a.parts[i].id, asking, sent); ok && a.parts[call].state == sent {
			a.fail()
		}
	}
	if slices.ContainsFunc(a.bookings, func(b booking[G]) bool { return b.gate == gate }) {
		a.fail()
	}
	a.Advance(now)
}
