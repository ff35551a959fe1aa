package dispatch

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/governor"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A dispatcher has no disk, so its clients keep what it has learned of their cell: baseline's usual levels, the cuts and the cutoffs.
const (
	// It asks them for that during its first askFor, and again after no report for awayAfter, since another may have served them meanwhile.
	askFor, awayAfter = 3 * time.Second, 2 * time.Second
	// Every client is sent the state again and again, so what can be measured afresh gets only usualSaved bytes. All cuts fit in maxSaved.
	usualSaved, maxSaved = 16 << 10, 384 << 10
	// rememberedPlans is several times what a service can have at once.
	rememberedPlans = 64
)

// save returns what a successor should know, encoded. If room is short, the levels go first, then the cutoffs, and then the cuts' evidence.
func (c *Cell) save(h *harm) []byte {
	saved := &pb.SavedCell{Name: c.cfg.Name, Scope: h.scope.Save(), Cutoffs: h.tails.save()}
	over := func() bool { return proto.Size(saved) > usualSaved }
	for s := saved.Scope; len(s.Signals) > 0 && over(); {
		s.Signals = s.Signals[:len(s.Signals)/2]
	}
	for len(saved.Cutoffs) > 0 && over() {
		saved.Cutoffs = saved.Cutoffs[:len(saved.Cutoffs)/2]
	}
	if over() {
		for _, cut := range saved.Scope.Cuts {
			cut.Evidence = ""
		}
	}
	encoded, _ := proto.Marshal(saved) // Its names came in messages, so they are UTF-8.
	return encoded
}

// followPlans gives a service the cuts of each plan that is new to it. The plan has those if its clients used to state another service.
func (c *Cell) followPlans(h *harm, endpoints []*pb.EndpointReport) {
	for _, e := range endpoints {
		for _, count := range e.Plans {
			if slices.Contains(h.plans, count.Plan) {
				continue
			}
			h.plans = append(h.plans[max(len(h.plans)-rememberedPlans, 0):], count.Plan)
			for _, other := range c.harms {
				if other != h && slices.ContainsFunc(other.terms.GetCuts(), func(cut *pb.CutStatus) bool { return cut.Plan == count.Plan }) {
					h.scope.Restore(governor.Only(other.scope.Save(), func(plan string) bool { return plan == count.Plan }))
				}
			}
		}
	}
}

// Memory is what a cell that has closed knew of harm. Its clients cannot keep that if they have all restarted.
type Memory struct{ harms []*harm }

// Bequeath returns nil unless the cell holds some plan back. The cell must have no clients, and get no more.
func (c *Cell) Bequeath() *Memory {
	held := slices.DeleteFunc(c.harms, func(h *harm) bool { return len(h.terms.GetCuts()) == 0 })
	if c.harms = nil; len(held) == 0 {
		return nil
	}
	return &Memory{held}
}

// Recall gives a new cell the memory of the last one of its name.
func (c *Cell) Recall(m *Memory) { c.harms = m.harms }

// takeOver adopts the first such state that is of this cell. A client that has come from another has that one's.
func (c *Cell) takeOver(h *harm, encoded []byte) {
	if len(encoded) == 0 || len(encoded) > maxSaved || c.now >= h.asksUntil {
		return
	}
	var saved pb.SavedCell
	if proto.Unmarshal(encoded, &saved) == nil && saved.Name == c.cfg.Name {
		h.scope.Restore(saved.Scope)
		h.tails.restore(c.now, saved.Cutoffs)
		h.asksUntil = c.now
	}
}
