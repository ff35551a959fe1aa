package trial

import (
	"maps"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// An endpoint that has had no request for forgetSlices gives up its place.
const forgetSlices = int64(time.Hour / harm.Slice)

// promises are by the key of an endpoint's name.
type promises map[string]*promise

type promise struct {
	harm.Promise
	heard int64
}

func (all promises) observe(schedule harm.Schedule, s *pb.SliceReport) {
	if all == nil {
		return
	}
	maps.DeleteFunc(all, func(_ string, p *promise) bool { return p.heard < s.Slice-forgetSlices })
	for _, e := range s.Endpoints {
		key := spelling.Key(e.Name)
		if all[key] == nil && len(all) < 2*meter.MaxEndpoints {
			all[key] = &promise{}
		}
		if p := all[key]; p != nil {
			p.heard = s.Slice
			p.Observe(&schedule, s.Slice, meter.TimesOf(e.Replies), meter.TimesOf(e.Times))
		}
	}
}

// Promise says what extra work does to an endpoint's replies. It is nil for one that has had none.
func (r *Runner) Promise(endpoint string) *pb.PromiseStatus {
	p := r.promises[spelling.Key(endpoint)]
	if p == nil {
		return nil
	}
	f := p.Finding()
	return &pb.PromiseStatus{Standing: pb.PromiseStanding(f.Standing), P99: ratioOf(f.P99), Median: ratioOf(f.Median), SpanS: f.Span.Seconds()}
}

func ratioOf(r harm.Ratio) *pb.Ratio {
	if r == (harm.Ratio{}) {
		return nil
	}
	return &pb.Ratio{Estimate: r.Estimate, Low: r.Low, High: r.High}
}

// Reconsider forgets the promises that are broken. It is for when an operator has changed something, which may have mended them.
func (r *Runner) Reconsider() {
	maps.DeleteFunc(r.promises, func(_ string, p *promise) bool { return p.Finding().Standing == harm.Broken })
}
