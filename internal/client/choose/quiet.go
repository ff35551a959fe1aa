package choose

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// A quiet period is a short time in which no client starts extra work. Requests that begin
// in it and beside it show what extra work costs baseline, wherever that cost arises.
//
// These are in lengths of the period, from its start. Work that began earlier has ended
// by quietFrom, and requests that begin after quietTo meet the work that follows.
// QuietFlank is how far the requests that they are compared with reach to either side.
const (
	quietFrom, quietTo = 0.25, 0.875
	periodMargin       = 0.25
	QuietFlank         = 1.5

	// Requests are counted in Spans spans, each QuietSpan long: one in the period, and the rest
	// on its flanks. With no harm, noise of any kind then looks the same in all of them.
	QuietSpan = quietTo - quietFrom
	Spans     = 1 + 2*(QuietFlank-periodMargin)/QuietSpan
)

// QuietPeriod is the quiet period that a request's baseline is evidence for. The zero value is none.
type QuietPeriod struct {
	// StartMs names the period.
	StartMs int64
	// Span is 0 if the request began in the period, and otherwise counts the spans beside it from 1.
	Span uint8
}

// clockMs reads the lease's clock, in Unix milliseconds.
func (v *view) clockMs(now mono.Time) int64 {
	return v.unixMs + int64(now.Sub(v.unixAt)/time.Millisecond)
}

// quietPeriodAt places a request among the periods of the terms, and says whether it must do without extra work.
func (v *view) quietPeriodAt(now mono.Time) (s QuietPeriod, barred bool) {
	for _, period := range v.terms.terms.QuietPeriods {
		switch at := float64(v.clockMs(now)-period.StartMs) / float64(period.LengthMs); {
		case at >= quietFrom && at < quietTo:
			return QuietPeriod{period.StartMs, 0}, true
		case at >= -periodMargin && at < 1+periodMargin:
			return QuietPeriod{}, at >= 0 && at < 1
		case at >= -QuietFlank && at < 1+QuietFlank:
			if at > 0 {
				at -= 1 + 2*periodMargin
			}
			return QuietPeriod{period.StartMs, uint8(min(1+(at+QuietFlank)/QuietSpan, Spans-1))}, false
		}
	}
	return QuietPeriod{}, false
}
