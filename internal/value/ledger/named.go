package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/value/learner"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// followed is the running estimate of a named outcome. The field names are the stored format.
type followed struct {
	Outcome reading
	// Plans has the keys of the plans' names, and whether the outcome ranks their requests.
	Plans     map[string]bool
	Estimator *uplift.Estimator
	Early     early
	// Apart says that a checkpoint has a blank in the estimator's place, which has a key of its own.
	Apart bool
}

// A reading is an outcome, and how it is understood.
type reading struct {
	Name                         string
	MissingIsZero, LowerIsBetter bool
}

func readingOf(use *ebbv1.OutcomeUse) reading {
	return reading{use.GetOutcome(), use.GetMissingIsZero(), use.GetLowerIsBetter()}
}

// observe is told whether the notice of the record's request has come.
func (f *followed) observe(at time.Duration, record *uplift.Record, counted bool) {
	if !record.First && record.Name != f.Outcome.Name {
		return
	}
	r := *record
	if r.First {
		r.HasOutcome, r.Outcome = false, 0
	} else if f.Outcome.LowerIsBetter {
		r.Outcome = -r.Outcome
	}
	if !f.Plans[spelling.Key(r.Plan)] {
		r.Features = token.Features{}
	}
	if f.Early.age(at); !counted && f.Outcome.MissingIsZero {
		f.Early.hold(&r)
		return
	}
	if f.Estimator.Observe(at, &r); r.First {
		f.Early.release(r.ID, func(outcome uplift.Record) { f.Estimator.Observe(at, &outcome) })
	}
}

func findFollowed(all []*followed, outcome reading) *followed {
	if i := slices.IndexFunc(all, func(f *followed) bool { return f.Outcome == outcome }); i >= 0 {
		return all[i]
	}
	return nil
}

// toFollow returns what the uses need, with no estimators.
func toFollow(uses *ebbv1.OutcomeUses) (all []*followed) {
	for _, use := range uses.GetUses() {
		f := findFollowed(all, readingOf(use))
		if f == nil {
			f = &followed{Outcome: readingOf(use), Plans: map[string]bool{}}
			all = append(all, f)
		}
		plan := spelling.Key(use.GetPlan())
		f.Plans[plan] = f.Plans[plan] || use.ToleratedLoss == nil
	}
	return all
}

// follow keeps what has been learned of the outcomes that are still wanted, and shelves the others.
func (e *estimators) follow(wanted []*followed) {
	known, room := e.kept(), max(len(e.named)+len(e.shelved)-len(wanted), leastShelved)
	e.byPlan = map[string][]*followed{}
	for _, f := range wanted {
		if was := findFollowed(known, f.Outcome); was != nil {
			f.Estimator = was.Estimator
		} else if f.Estimator == nil {
			f.Estimator = uplift.New(f.Outcome.MissingIsZero)
			f.Estimator.RestoredWith(e.zero) // An import's guardrails come after its records.
		}
		for plan := range f.Plans {
			e.byPlan[plan] = append(e.byPlan[plan], f)
		}
	}
	known = slices.DeleteFunc(known, func(f *followed) bool { return findFollowed(wanted, f.Outcome) != nil })
	e.named, e.shelved = wanted, nil
	for _, f := range known[:min(len(known), room)] {
		e.shelved = append(e.shelved, &followed{Outcome: f.Outcome, Estimator: f.Estimator, Apart: f.Apart})
	}
}

// Past leastShelved, estimators are shelved only as far as that takes no more memory than before.
const leastShelved = 8

// ranks reports whether the outcome is more than a guardrail.
func (f *followed) ranks() bool {
	for _, ranks := range f.Plans {
		if ranks {
			return true
		}
	}
	return false
}

func isShelved(f *followed) bool { return len(f.Plans) == 0 }

func (m *machine) follows(uses *ebbv1.OutcomeUses) bool {
	wanted := toFollow(uses)
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.EqualFunc(wanted, m.store.estimators.named, func(a, b *followed) bool { return a.Outcome == b.Outcome && maps.Equal(a.Plans, b.Plans) })
}

// namedEstimator may be read only under m.mu.
func (m *machine) namedEstimator(outcome reading) *uplift.Estimator {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f := findFollowed(m.store.estimators.named, outcome); f != nil {
		return f.Estimator
	}
	return uplift.New(outcome.MissingIsZero)
}

// useNamed gives each plan the estimates of the outcome that ranks it, and adds the guardrails' verdicts.
func (m *machine) useNamed(all *ebbv1.Estimates, uses *ebbv1.OutcomeUses) {
	for _, f := range toFollow(uses) {
		estimator := m.namedEstimator(f.Outcome)
		if f.ranks() {
			m.mu.Lock()
			own := estimator.Clone()
			m.mu.Unlock()
			rankBy(all, own.Estimates(), func(plan string) bool { return f.Plans[spelling.Key(plan)] })
		}
		tolerated := map[string]float64{}
		for _, use := range uses.GetUses() {
			if use.ToleratedLoss != nil && readingOf(use) == f.Outcome {
				tolerated[spelling.Key(use.GetPlan())] = use.GetToleratedLoss()
			}
		}
		for _, verdict := range estimator.GuardrailsUnder(&m.mu, tolerated) {
			verdict.Outcome = f.Outcome.Name
			all.Guardrails = append(all.Guardrails, verdict)
		}
	}
	slices.SortStableFunc(all.Estimates, func(a, b *ebbv1.Estimate) int {
		return cmp.Or(cmp.Compare(spelling.Key(a.Segment), spelling.Key(b.Segment)), cmp.Compare(spelling.Key(a.Plan), spelling.Key(b.Plan)))
	})
}

// rankBy replaces what all says of the plans that are ranked by another outcome.
func rankBy(all, other *ebbv1.Estimates, ranked func(plan string) bool) {
	all.Estimates = slices.DeleteFunc(all.Estimates, func(e *ebbv1.Estimate) bool { return ranked(e.Plan) })
	for _, e := range other.Estimates {
		if ranked(e.Plan) {
			e.Bias = uplift.BiasOf(e, true) // The configuration always says what a missing named outcome is.
			all.Estimates = append(all.Estimates, e)
		}
	}
	all.Models = learner.Replace(all.Models, other.Models, ranked)
}
