package choose

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAQuietPeriodIsTimedByTheLease(t *testing.T) {
	const start = 5000
	terms, in := testTerms(), request(2, 0, 0)
	terms.QuietPeriods = []*pb.QuietPeriod{{StartMs: 1, LengthMs: 0}, {StartMs: start, LengthMs: 200}}
	c := leased(terms)
	c.SetClock(begin, start-1000)
	for at, want := range map[time.Duration]struct {
		reason Reason
		period QuietPeriod
	}{
		-301 * ms: {Chosen, QuietPeriod{}},
		-300 * ms: {Chosen, QuietPeriod{start, 1}},
		-175 * ms: {Chosen, QuietPeriod{start, 2}},
		-1 * ms:   {Chosen, QuietPeriod{}},
		0:         {Quiet, QuietPeriod{}},
		100 * ms:  {Quiet, QuietPeriod{start, 0}},
		199 * ms:  {Quiet, QuietPeriod{}},
		200 * ms:  {Chosen, QuietPeriod{}},
		374 * ms:  {Chosen, QuietPeriod{start, 3}},
		499 * ms:  {Chosen, QuietPeriod{start, 4}},
		500 * ms:  {Chosen, QuietPeriod{}},
	} {
		d := c.Decide(begin.Add(time.Second+at), &in, 1)
		if d.Reason != want.reason || d.QuietPeriod != want.period || d.Reason == Quiet && (d.Plan != nil || d.Book != nil || d.Assignment.Plan != "") {
			t.Errorf("at %v: got %+v, want %+v", at, d, want)
		}
	}
}
