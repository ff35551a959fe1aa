package client

import (
	"context"
	"maps"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// A large call goes straight to the gate that the dispatcher grants it. All of this is guarded by the route's lock.

// stepPlace names a step of an attempt.
type stepPlace struct{ part, step uint32 }

// withholdLocked takes the large calls out of a frame, unless no gate can be reached.
func (r *route) withholdLocked(l *line, m *pb.FromClient) {
	for i, step := range m.Part.GetSteps() {
		if len(step.Call) < place.DirectFrom || len(step.Carries) > 0 || !l.grantsCalls || r.walledOffLocked(mono.Now()) {
			continue
		}
		a := r.attempts[m.Id]
		if a.withheld == nil {
			a.withheld = map[stepPlace][]byte{}
		}
		a.withheld[stepPlace{m.Part.Number, uint32(i)}] = step.Call
		step.Call, step.Withheld = nil, uint32(len(step.Call))
	}
}

// walledOffLocked reports whether gates have lately been tried, and all have failed.
func (r *route) walledOffLocked(now mono.Time) bool {
	for _, s := range r.shortcuts {
		if !s.Failed(now) {
			return false
		}
	}
	return len(r.shortcuts) > 0
}

// deliverLocked sends a granted call to its gate, or through the dispatcher while there is no way there.
func (r *route) deliverLocked(now mono.Time, a *attempt, grant *pb.CallGrant) {
	call := a.withheld[stepPlace{grant.Part, grant.Step}]
	s := r.shortcuts[grant.Gate]
	if s == nil {
		s = r.dialGateLocked(now, grant.Addr)
		r.shortcuts[grant.Gate] = s
	}
	if s.Open(now) && s.Link.(*line).out.HasRoom(len(call)) {
		s.Send(now, len(call))
		s.Link.(*line).out.Put(lanewire.ToGate, &pb.ToGate{Granted: &pb.CallGrant{Sealed: grant.Sealed, Seal: grant.Seal, Call: call}}, len(call))
		return
	}
	back := &pb.FromClient{Id: a.place.ID, Relayed: &pb.CallGrant{Part: grant.Part, Step: grant.Step, Gate: grant.Gate, Job: grant.Job, Call: call}}
	if l := a.place.Line.Link.(*line); a.fitsLocked(now, l, len(call)) {
		l.out.Put(lanewire.FromClient, back, len(call))
	}
}

func (r *route) dialGateLocked(now mono.Time, addr string) *place.Shortcut {
	ctx, cancel := context.WithCancel(r.ctx)
	s, out := place.NewShortcut(now), link.NewQueue()
	if s.Link = (&line{out: out, cancel: cancel}); addr == "" {
		s.Broken(now)
		return s
	}
	out.Put(lanewire.ToGate, &pb.ToGate{Granted: &pb.CallGrant{}}, 0)
	out.OfferPieces()
	r.running.Go(func() {
		defer r.step(s.Broken)
		conn, err := r.transport.Dial(ctx, addr, transport.Gate)
		if err != nil {
			r.client.log.Debug("ebb: cannot reach a gate, so its large calls pass through the relay", "addr", addr, "error", err)
			return
		}
		_ = link.Converse(ctx, link.New(conn, lanewire.MaxDispatchFrame), out, func() {}, lanewire.FromGate, func(m *pb.FromGate) error {
			if m.Receipt {
				r.step(s.Receipt)
			}
			return nil
		}, nil)
	})
	return s
}

// closeShortcutsLocked closes those that are of no more use.
func (r *route) closeShortcutsLocked(now mono.Time) {
	maps.DeleteFunc(r.shortcuts, func(_ uint64, s *place.Shortcut) bool {
		if s.Spent(now) {
			s.Link.(*line).cancel()
		}
		return s.Spent(now)
	})
}
