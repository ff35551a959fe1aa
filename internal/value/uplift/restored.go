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

// RestoredWith gives e the time of another's last restore, if any.
func (e *Estimator) RestoredWith(other *Estimator) { e.RestoredAt(other.restored) }

// overtakenWithin bounds for how long one token that is dated far ahead makes later ones look like a backlog.
const overtakenWithin = time.Minute

// after returns a test of whether the i'th cohort's requests were all made after a restore, or zero for none.
// One that was first heard of since may still be older, as the dates of the newest tokens show.
func (c *cohorts) after(now, restored time.Duration) func(i int) bool {
	newest := int64(math.MinInt64)
	for i := range c.List {
		newest = max(newest, c.List[i].To)
	}
	return func(i int) bool {
		own := &c.List[i]
		return !c.isBacklog(i) && (restored == 0 || own.Opened > restored && float64(newest-own.From) <= (now-restored).Seconds())
	}
}

// isBacklog reports whether the i'th cohort was first heard of after newer requests. The records that came between may have been lost.
func (c *cohorts) isBacklog(i int) bool {
	for j := i - 1; j >= 0 && c.List[i].Opened-c.List[j].Closed < overtakenWithin; j-- {
		if c.List[j].To > c.List[i].From {
			return true
		}
	}
	return false
}

// helpsLately reports whether the latest requests show a gain, going back no further than a clear loss or a restore.
// A history cannot tell, since it files an outcome by its arrival.
func (c *cohorts) helpsLately(now, restored time.Duration) bool {
	later := c.after(now, restored)
	var window, loss score
	for i, own := range slices.Backward(c.List) {
		if !later(i) {
			continue
		}
		own.weighByPrecision()
		if loss.join(&own.Score); loss.sigmas() < -gainSigmas {
			return false
		} else if loss.sigmas() > 0 {
			loss = score{}
		}
		if window.join(&own.Score); window.sigmas() > gainSigmas {
			return true
		}
	}
	return false
}
