package uplift

import (
	"math"
	"slices"
	"time"
)

// Restored says that e came from a backup. A plan may have done harm since that was made, so only later requests can acquit it.
func (e *Estimator) Restored() { e.RestoredAt(e.now) }

// RestoredAt is Restored for a given time.
func (e *Estimator) RestoredAt(at time.Duration) { e.restored = max(e.restored, at) }

// after returns a test of whether a cohort's requests were all made after a restore, or zero for none.
// One that was first heard of since may still be older, as the dates of the newest tokens show.
func (c *cohorts) after(now, restored time.Duration) func(*cohort) bool {
	newest := int64(math.MinInt64)
	for i := range c.List {
		newest = max(newest, c.List[i].To)
	}
	return func(own *cohort) bool {
		return restored == 0 || own.Opened > restored && float64(newest-own.From) <= (now-restored).Seconds()
	}
}

// helpsAfter reports whether the latest of the requests that were made after a restore show a gain.
// A history cannot tell, since it files an outcome by its arrival.
func (c *cohorts) helpsAfter(now, restored time.Duration) bool {
	later := c.after(now, restored)
	var window score
	for _, own := range slices.Backward(c.List) {
		if later(&own) {
			own.weighByPrecision()
			if window.join(&own.Score); window.sigmas() > gainSigmas {
				return true
			}
		}
	}
	return false
}
