package choose

import (
	"testing"
	"time"
)

func TestBaselinesThatOutlastARenewalCountInTheClientsTail(t *testing.T) {
	terms := testTerms()
	terms.Endpoints[0].MedianUs = 0 // Only the tail can trim.
	c, in := leased(terms), request(9, 0, 0)
	var slow []Decision
	for renewal := range 200 {
		now := begin.Add(time.Duration(renewal) * 500 * ms)
		c.Renew(now, Compile(terms), now.Add(time.Minute))
		for _, d := range slow {
			d.BaselineTook(60 * ms)
		}
		slow = slow[:0]
		for i := range uint64(60) {
			if d := c.Decide(now, &in, i); i%20 == 0 {
				slow = append(slow, d)
			} else {
				d.BaselineTook(10 * ms)
			}
		}
	}
	if d := c.Decide(begin.Add(100*time.Second), &in, 0); d.Cutoff != 50*ms {
		t.Errorf("with one baseline in 20 over the cutoff, it is %v, and the reason %v", d.Cutoff, d.Reason)
	}
}
