package config

import (
	"maps"
	"slices"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Each guardrail costs the ledger time for every request of its plan.
const maxOutcomes, maxGuardrails = 1000, 8

// Outcome describes a named outcome.
type Outcome struct {
	Name                         string
	MissingIsZero, LowerIsBetter bool
}

// Guardrail withdraws a plan that makes an outcome worse by more than ToleratedLoss for each enhanced reply.
type Guardrail struct {
	Outcome       string
	ToleratedLoss float64
}

type outcomeFile struct {
	Missing text `yaml:"missing"`
	Better  text `yaml:"better"`
}

type guardrailFile struct {
	ToleratedLoss text `yaml:"tolerated_loss"`
}

// OutcomeUses lists the named outcomes that rank or guard a plan.
func (c *Config) OutcomeUses() *pb.OutcomeUses {
	all := &pb.OutcomeUses{}
	add := func(plan, name string, toleratedLoss *float64) {
		o, _ := find(c.Measure.Outcomes, func(o Outcome) bool { return o.Name == name })
		all.Uses = append(all.Uses, &pb.OutcomeUse{
			Plan: plan, Outcome: name, MissingIsZero: o.MissingIsZero, LowerIsBetter: o.LowerIsBetter, ToleratedLoss: toleratedLoss,
		})
	}
	for _, p := range c.Plans {
		if p.RankBy != "" {
			add(p.Name, p.RankBy, nil)
		}
		for _, g := range p.Guardrails {
			add(p.Name, g.Outcome, &g.ToleratedLoss)
		}
	}
	return all
}

// namedCells counts the segments that are not listed as one.
func (c *checker) namedCells(cfg *Config) {
	pairs := map[[2]string]bool{}
	for _, use := range cfg.OutcomeUses().Uses {
		pairs[[2]string{use.Plan, use.Outcome}] = true
	}
	if segments := len(cfg.Segments) + 1; len(pairs)*segments > uplift.MaxNamedCells {
		c.fail(path{"plans"}, "%d guardrails and rank_by outcomes in each of %d segments are %d estimates, and the ledger keeps %d: use fewer of either",
			len(pairs), segments, len(pairs)*segments, uplift.MaxNamedCells)
	}
}

func (c *checker) outcomes(at path, listed map[string]outcomeFile) (all []Outcome) {
	for _, name := range names(c, at, listed, maxOutcomes) {
		at, f := at.to(name), listed[name]
		if !token.IsOutcomeName(name) {
			c.fail(at, "%v", token.ErrOutcomeName)
		}
		o := Outcome{Name: name, MissingIsZero: c.oneOf(at.to("missing"), f.Missing, "unknown", "zero") == 1}
		if at := at.to("better"); c.given(at, f.Better) {
			o.LowerIsBetter = c.oneOf(at, f.Better, "higher", "lower") == 1
		}
		all = append(all, o)
	}
	return all
}

func (c *checker) planOutcomes(at path, f planFile, listed map[string]outcomeFile) (rankBy string, guardrails []Guardrail) {
	requireListed := func(at path, name string) {
		if _, ok := listed[name]; !ok {
			c.fail(at, "there is no outcome %q under measure.outcomes, which has %q", name, slices.Sorted(maps.Keys(listed)))
		}
	}
	if at := at.to("rank_by"); c.given(at, f.RankBy) {
		rankBy = f.RankBy.value
		if requireListed(at, rankBy); bare(listed[rankBy].Better.value) == "lower" {
			c.fail(at, "requests are ranked by an outcome of which more is better, so record %q as a negative number", rankBy)
		}
	}
	for _, name := range names(c, at.to("guardrails"), f.Guardrails, maxGuardrails) {
		at := at.to("guardrails", name)
		requireListed(at, name)
		guardrails = append(guardrails, Guardrail{name, c.number(at.to("tolerated_loss"), f.Guardrails[name].ToleratedLoss)})
	}
	return rankBy, guardrails
}
