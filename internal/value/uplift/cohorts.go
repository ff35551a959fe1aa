package uplift

import (
	"math"
	"slices"
	"time"
)

const (
	cohortSeconds = int64(stretch / time.Second)
	// maxCohorts is reached only if tokens' dates jump about.
	maxCohorts = 128
	// delayClasses cover a week. The first is under 2 s, and each two after it double the delay.
	delayClasses = 38
	// Delays are known once the last doubling of the wait has added under this share of the outcomes.
	settledShare = 0.05
)

// cohorts files a cell's outcomes with the requests that they answer, however late they come.
type cohorts struct {
	List []cohort // Oldest first, and merged as they age.
	// Arrived is the weighted amount of outcome, by arm and class of delay.
	Arrived [2][delayClasses]float64
	// Forgotten is the Weight of the cohorts that have aged out.
	Forgotten float64
}

// A cohort is the requests whose tokens are dated From to To, and were first heard of from Opened to Closed.
type cohort struct {
	From, To       int64
	Opened, Closed time.Duration
	Score          score
}

// add takes a randomized record.
func (c *cohorts) add(now time.Duration, r *Record, missingIsZero bool) {
	own := c.find(r.Issued)
	if own == nil && !r.First {
		return
	} else if own == nil {
		c.age(now)
		c.List = append(c.List, cohort{From: r.Issued, To: r.Issued, Opened: now})
		own = &c.List[len(c.List)-1]
	}
	var delay time.Duration
	if !r.First {
		delay = now - max(own.Closed-time.Duration(own.To-r.Issued)*time.Second, own.Opened)
	} else if own.From = min(own.From, r.Issued); r.Issued >= own.To {
		own.To, own.Closed = r.Issued, now
	}
	own.Score.add(r, r.counts(missingIsZero))
	if r.HasOutcome {
		amount, _ := r.contrast()
		if missingIsZero {
			amount *= r.Outcome
		}
		class, _ := slices.BinarySearch(delayEdges[1:delayClasses], delay+1)
		c.Arrived[int(indicator(r.Treated))][class] += math.Abs(amount)
	}
}

func (c *cohorts) find(issued int64) *cohort {
	for i := len(c.List) - 1; i >= 0; i-- {
		if own, at := &c.List[i], issued/cohortSeconds; own.From/cohortSeconds <= at && at <= own.To/cohortSeconds {
			return own
		}
	}
	return nil
}

func (c *cohorts) age(now time.Duration) {
	kept := c.List[:0]
	for i, next := range c.List {
		switch last := len(kept) - 1; {
		case now-next.Closed > memory || len(c.List)-i >= maxCohorts:
			c.Forgotten += next.Score.Weight
		case last >= 0 && next.From > kept[last].To && float64(next.To-kept[last].From) <= (now-next.Closed).Seconds()/3:
			kept[last].To, kept[last].Closed = next.To, next.Closed
			kept[last].Score.join(&next.Score)
		default:
			kept = append(kept, next)
		}
	}
	c.List = kept
}

var delayEdges = func() (edges [delayClasses + 1]time.Duration) {
	for i := 1; i < len(edges); i++ {
		edges[i] = time.Duration(3-i%2) * time.Second << ((i - 1) / 2)
	}
	return edges
}()

// passed is how much of a class of delay the cohort's requests have lived through.
func (c *cohort) passed(now time.Duration, class int) float64 {
	from, width := delayEdges[class], delayEdges[class+1]-delayEdges[class]
	return float64(min(max(now-c.Opened-from, 0), width)+min(max(now-c.Closed-from, 0), width)) / float64(2*width)
}

// arrivals is the amount of outcome that a unit of weight brings, by arm and class of delay.
type arrivals struct {
	rate    [2][delayClasses]float64
	total   [2]float64
	tail    [2]float64 // The part of total from the last doubling of the longest wait.
	settled bool
}

func (c *cohorts) arrivals(now time.Duration) (a arrivals) {
	if len(c.List) == 0 {
		return a
	}
	half := cohort{Opened: (now + c.List[0].Opened) / 2, Closed: (now + c.List[0].Opened) / 2}
	for class := range delayClasses {
		exposed := c.Forgotten
		for i := range c.List {
			exposed += c.List[i].Score.Weight * c.List[i].passed(now, class)
		}
		if exposed == 0 {
			break
		}
		for arm := range a.rate {
			a.rate[arm][class] = c.Arrived[arm][class] / exposed
			a.total[arm] += a.rate[arm][class]
			a.tail[arm] += a.rate[arm][class] * (1 - half.passed(now, class))
		}
	}
	a.settled = a.tail[0]+a.tail[1] < settledShare*(a.total[0]+a.total[1])
	return a
}

// progress returns the share of a cohort's outcomes that should have come, and by what share the treated arm may be behind.
func (a *arrivals) progress(now time.Duration, c *cohort) (share, lag float64) {
	var come [2]float64
	for class := range delayClasses {
		passed := c.passed(now, class)
		come[0], come[1] = come[0]+passed*a.rate[0][class], come[1]+passed*a.rate[1][class]
	}
	if a.total[0] > 0 && a.total[1] > 0 {
		lag = max((come[0]-a.tail[0])/a.total[0]-(come[1]-a.tail[1])/a.total[1], 0)
	}
	return (come[0] + come[1]) / (a.total[0] + a.total[1]), lag
}
