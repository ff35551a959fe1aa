package trial

import (
	"maps"

	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// An endpoint that has had no request for forgetSlices gives up its place.
const forgetSlices = 3000

type promises map[string]*promise

type promise struct {
	*harm.Promise
	heard int64
}

func (all promises) observe(schedule harm.Schedule, s *pb.SliceReport) {
	if all == nil {
		return
	}
	maps.DeleteFunc(all, func(_ string, p *promise) bool { return p.heard < s.Slice-forgetSlices })
	for _, e := range s.Endpoints {
		if all[e.Name] == nil && len(all) < 2*meter.MaxEndpoints {
			all[e.Name] = &promise{Promise: harm.NewPromise(schedule.Seed)}
		}
		if p := all[e.Name]; p != nil {
			p.heard = s.Slice
			p.Observe(&schedule, s.Slice, meter.TimesOf(e.Replies))
		}
	}
}

// Promise says what extra work does to an endpoint's replies. It is nil until there is enough to go by.
func (r *Runner) Promise(endpoint string) *pb.PromiseStatus {
	p := r.promises[endpoint]
	if p == nil {
		return nil
	}
	f := p.Finding()
	if f == (harm.Finding{}) {
		return nil
	}
	ratio := func(r harm.Ratio) *pb.Ratio { return &pb.Ratio{Estimate: r.Estimate, Low: r.Low, High: r.High} }
	return &pb.PromiseStatus{Standing: pb.PromiseStanding(f.Standing), P99: ratio(f.P99), Median: ratio(f.Median)}
}
