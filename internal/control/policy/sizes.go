package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Small requests can cost far more than their size says: a call has a fixed cost, or a client has
// its units wrong. They would outbid all others, and raise the cost that those are judged by. So
// their work is set apart from the plan's cost, and they pay a surcharge.

// A sizeMix is requests per second, by class of size.
type sizeMix [choose.SizeClasses]float64

// usual is the class of the largest requests that are not rare, or 0 if there are none.
func (mix *sizeMix) usual() int {
	var all, larger float64
	for _, rate := range mix {
		all += rate
	}
	for class, rate := range slices.Backward(mix[:]) {
		if larger += rate; larger > usualSizeShare*all {
			return class
		}
	}
	return 0
}

// classWork is the recent work of one class of size.
type classWork struct {
	stages    []stageWork
	age, idle time.Duration
	apart     bool
}

// follow returns the class's work after a step, or nil if it has had none lately. c may be nil.
func (c *classWork) follow(elapsed time.Duration, stages []stageWork) *classWork {
	if c == nil && stages != nil {
		c = &classWork{stages: make([]stageWork, len(stages))}
	}
	if c == nil || stages == nil && c.idle > surchargeLasts {
		return nil
	}
	c.age, c.idle = c.age+elapsed, c.idle+elapsed
	for j, w := range stages {
		c.stages[j].follow(elapsed, w)
		c.idle = 0
	}
	return c
}

func (c *classWork) perUnit() (sum float64) {
	for _, w := range c.stages {
		sum += ratio(w.seconds, w.units)
	}
	return sum
}

// sortBySize takes a step's finished work. It returns what teaches the stages' costs, and the CPU seconds that it set apart.
func (p *plan) sortBySize(elapsed time.Duration, work *sizedWork) (teaching []stageWork, apart float64) {
	for class, stages := range work {
		p.bySize[class] = p.bySize[class].follow(elapsed, stages)
	}
	teaching = make([]stageWork, len(p.Stages))
	notSmall := max(p.mix.usual()-smallClasses+1, 0)
	usual := p.perUnitFrom(notSmall)
	for class, c := range p.bySize {
		if c == nil {
			continue
		}
		// Parts of a split request are small too. Gates tell of a new size before clients do.
		whole := p.mix[class] > 0 || class == p.finishedClass || c.age <= sizeLag
		c.apart = 0 < class && class < notSmall && whole && c.perUnit() > wildSmall*usual
		for j, w := range work[class] {
			if c.apart {
				apart += w.seconds
			} else {
				teaching[j].add(w)
			}
		}
	}
	return teaching, apart
}

// perUnitFrom is what the stages cost from one class of size up: as measured lately, or else as declared.
func (p *plan) perUnitFrom(class int) (sum float64) {
	for j, stage := range p.Stages {
		var all stageWork
		for _, c := range p.bySize[class:] {
			if c != nil {
				all.add(c.stages[j])
			}
		}
		sum += cmp.Or(ratio(all.seconds, all.units), stage.Cost.Seconds())
	}
	return sum
}

func (p *plan) surcharges() (all []*pb.Surcharge) {
	perUnit := p.stagesMs() / 1e3
	for class, c := range p.bySize {
		if c != nil && c.apart && c.perUnit() > perUnit {
			all = append(all, &pb.Surcharge{SizeClass: uint32(class), Extra: c.perUnit()/perUnit - 1})
		}
	}
	return all
}
