package dispatch

import (
	"cmp"
	"slices"
	"strings"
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
	saved := &pb.SavedCell{Name: c.cfg.Name, Scope: h.scope.Save(), Cutoffs: h.tails.save(), Levels: h.trial.Save()}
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

// sign marks cuts as the cell's, and adds what the leader must keep of them in case the dispatcher and its clients all end.
func (c *Cell) sign(h *harm, cuts []*pb.CutStatus) {
	if len(cuts) == 0 {
		return
	}
	lasting := map[[2]string]*pb.SavedCut{}
	for _, saved := range h.scope.Save().Cuts {
		lasting[[2]string{saved.Plan, saved.Endpoint}] = saved
		saved.Plan, saved.Endpoint, saved.Evidence = "", "", ""
	}
	for _, cut := range cuts {
		cut.Cell, cut.Local, cut.Lasting = c.cfg.Name, true, lasting[[2]string{cut.Plan, cut.Endpoint}]
		if p := h.present(cut.Plan); p != nil {
			cut.Version = p.version
		}
	}
}

// takeCuts adopts the cell's among the cuts that the leader has kept. A client passes those on if it has no dispatcher's state.
func (c *Cell) takeCuts(h *harm, cuts []*pb.CutStatus) {
	for _, cut := range cuts {
		if c.now >= h.asksUntil || cut.Cell != c.cfg.Name {
			continue
		}
		if cut.Lasting != nil {
			saved := proto.CloneOf(cut.Lasting)
			saved.Plan, saved.Endpoint, saved.Evidence = cut.Plan, cut.Endpoint, cut.Evidence
			c.followPlan(h, cut.Plan, cut.Version)
			h.scope.Restore(&pb.SavedScope{Cuts: []*pb.SavedCut{saved}})
		} else if cut.Level != nil {
			saved := proto.CloneOf(cut.Level)
			saved.Plan, saved.Version, saved.Evidence = cut.Plan, cut.Version, cut.Evidence
			c.followPlan(h, cut.Plan, cut.Version)
			h.trial.Restore([]*pb.TrialCut{saved})
		}
	}
}

// planVersion is one that clients have run. Once another has replaced it, it keeps its cuts for a rollback.
type planVersion struct {
	name, version string
	cuts          []*pb.SavedCut
	level         *pb.TrialCut
}

// present returns nil for a plan that is new to the service.
func (h *harm) present(plan string) *planVersion {
	for _, p := range slices.Backward(h.plans) {
		if p.name == plan {
			return p
		}
	}
	return nil
}

func (h *harm) savedOf(plan string) *pb.SavedScope {
	return governor.Only(h.scope.Save(), func(name string) bool { return name == plan })
}

func (c *Cell) followPlans(h *harm, endpoints []*pb.EndpointReport) {
	for _, e := range endpoints {
		for _, count := range e.Plans {
			c.followPlan(h, count.Plan, count.Version)
		}
	}
}

// followPlan gives a version the cuts that it had before: until another replaced it, or while its clients stated another service.
func (c *Cell) followPlan(h *harm, name, version string) {
	was, plain := h.present(name), strings.TrimPrefix(version, "@")
	var level *pb.TrialCut
	switch {
	case was == nil:
		for _, other := range c.harms {
			if other != h && slices.ContainsFunc(other.terms.GetCuts(), func(cut *pb.CutStatus) bool { return cut.Plan == name }) {
				h.scope.Restore(other.savedOf(name))
			}
			if i := slices.IndexFunc(other.terms.GetVerdicts(), func(cut *pb.CutStatus) bool { return cut.Plan == name }); other != h && i >= 0 {
				level = cmp.Or(other.trial.Level(name, plain), level)
			}
		}
	case version == "" || version == was.version:
		return
	case was.version != "":
		was.cuts, was.level = h.savedOf(name).Cuts, h.trial.Level(name, strings.TrimPrefix(was.version, "@"))
		h.scope.Forget(name)
	}
	if i := slices.IndexFunc(h.plans, func(p *planVersion) bool { return p.name == name && p.version == version }); i >= 0 {
		h.scope.Restore(&pb.SavedScope{Cuts: h.plans[i].cuts})
		level = h.plans[i].level
		h.plans = slices.Delete(h.plans, i, i+1)
	}
	if level != nil || was != nil && was.version != "" {
		h.trial.Follow(name, plain, level)
	}
	h.plans = append(h.plans[max(len(h.plans)-rememberedPlans, 0):], &planVersion{name: name, version: version})
}

// Memory is what a cell that has closed knew of harm. Its clients cannot keep that if they have all restarted.
type Memory struct{ harms []*harm }

// Bequeath returns nil unless the cell holds some plan back. The cell must have no clients, and get no more.
func (c *Cell) Bequeath() *Memory {
	held := slices.DeleteFunc(c.harms, func(h *harm) bool { return len(h.terms.GetCuts())+len(h.terms.GetVerdicts()) == 0 })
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
		h.trial.Restore(saved.Levels)
		h.asksUntil = c.now
	}
}
