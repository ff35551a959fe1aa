package sched

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// costs is what each stage has lately taken on this host. It knows of a slow
// host or a dearer model within a few jobs, long before the controller does.
type costs map[stageName]*cost

type stageName struct{ plan, stage string }

type cost struct {
	perUnit float64 // nanoseconds
	at      mono.Time
}

func (c costs) expect(now mono.Time, t *pb.Job) time.Duration {
	if known := c[stageName{t.Plan, t.Stage}]; known != nil && now.Sub(known.at) < costMemory {
		return window(int64(min(known.perUnit*t.Units, float64(maxWindow))))
	}
	return window(t.CostNs)
}

func (c *costs) learn(now mono.Time, j *item) {
	name, perUnit := stageName{j.Plan, j.Stage}, float64(j.ran)/j.Units
	known := (*c)[name]
	if known == nil || now.Sub(known.at) >= costMemory {
		if *c == nil || len(*c) >= maxCosts {
			*c = costs{}
		}
		known = &cost{perUnit: perUnit}
		(*c)[name] = known
	}
	// One job that met a hiccup moves the estimate only so far.
	known.perUnit += (min(perUnit, 2*known.perUnit) - known.perUnit) * costGain
	known.at = now
}
