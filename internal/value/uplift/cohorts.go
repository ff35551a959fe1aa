package uplift

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"
)

const (
	cohortSeconds = int64(stretch / time.Second)
	// delayClasses cover a week. The first is under 2 s, and each two after it double the delay.
	delayClasses = 38
	// Delays are known once the last doubling of the wait has added under this share of the outcomes.
	settledShare = 0.05
	// leastOutcomes is the fewest among which that share could show.
	leastOutcomes = 1 / settledShare
)

// cohorts files a cell's outcomes with the requests that they answer, however late they come.
type cohorts struct {
	List  []cohort // Oldest first, and merged as they age.
	Seen  extremes // Of zero and all the outcomes.
	Usual outcomeRate
}

// A cohort is the requests whose tokens are dated From to To, and were first heard of from Opened to Closed.
type cohort struct {
	From, To       int64
	Opened, Closed time.Duration
	// ByReplies says that Score is weighted by the replies that were served. Version 0.4 weighed a request by p(1-p).
	ByReplies bool
	Score     score
	Everyone  everyone
	Outcomes  int
	Arrived   []amounts // By class of delay.
}

// amounts holds a number for each kind of outcome, such as their weighted size. Each kind has its own delays.
type amounts [4]float64

const (
	untreatedGain = iota
	treatedGain
	untreatedLoss
	treatedLoss
)

func (a *amounts) add(k float64, b amounts) {
	for i := range a {
		a[i] += k * b[i]
	}
}

func (a *amounts) dot(b amounts) float64 { return floats.Dot(a[:], b[:]) }

func (c *cohort) file(class int, a amounts) {
	for len(c.Arrived) <= class {
		c.Arrived = append(c.Arrived, amounts{})
	}
	c.Arrived[class].add(1, a)
}

// come is all that has arrived.
func (c *cohort) come() (sum amounts) {
	for _, a := range c.Arrived {
		sum.add(1, a)
	}
	return sum
}

func (c *cohorts) clone() cohorts {
	list := slices.Clone(c.List)
	for i := range list {
		list[i].Arrived = slices.Clone(list[i].Arrived)
	}
	return cohorts{list, c.Seen, c.Usual}
}

// add takes a randomized record, and the outcome that baseline predicts for it.
func (c *cohorts) add(now time.Duration, r *Record, predicted float64, missingIsZero bool, detail int) {
	own := c.find(r.Issued)
	// A named outcome is never the first news of its request, though it may come before the notice.
	ahead := r.Name != "" && len(c.List) > 0 && r.Issued > c.List[len(c.List)-1].To
	if own == nil && !r.First && !ahead {
		return
	} else if own == nil {
		c.Usual.learn(now, c.List)
		c.age(now, detail)
		c.List = append(c.List, cohort{From: r.Issued, To: r.Issued, Opened: now, Closed: now, ByReplies: true})
		own = &c.List[len(c.List)-1]
	}
	// Some requests of the first seconds were never counted, so their outcomes would inflate the effect.
	if missingIsZero && r.Name != "" && own == &c.List[0] && r.Issued <= own.From+1 {
		return
	}
	var delay time.Duration
	if !r.First {
		delay = now - max(own.Closed-time.Duration(own.To-r.Issued)*time.Second, own.Opened)
	} else if own.From = min(own.From, r.Issued); r.Issued >= own.To {
		own.To, own.Closed = r.Issued, now
	}
	if own.ByReplies {
		r = r.asServed()
		own.Everyone.add(r, r.counts(missingIsZero))
	}
	own.Score.add(r, r.counts(missingIsZero))
	if r.HasOutcome {
		z, _ := r.contrast()
		// An outcome matters by how far it is from what its request counted for while it was missing.
		gain := r.Outcome - predicted*indicator(!missingIsZero)
		class, _ := slices.BinarySearch(delayEdges[1:delayClasses], delay+1)
		var a amounts
		a[int(indicator(r.Treated)+untreatedLoss*indicator(gain < 0))] = math.Abs(z * gain)
		own.file(class, a)
		c.Seen = c.Seen.with(r.Outcome)
		own.Outcomes += int(indicator(gain != 0))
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

// age leaves room for one more cohort.
func (c *cohorts) age(now time.Duration, detail int) {
	kept := c.List[:0]
	for _, next := range c.List {
		switch last := len(kept) - 1; {
		case now-next.Closed > memory:
		case last >= 0 && next.follows(&kept[last]) && float64(next.To-kept[last].From) <= (now-next.Closed).Seconds()/3:
			kept[last].join(&next)
		default:
			kept = append(kept, next)
		}
	}
	c.List = makeRoom(kept, detail, func(older, newer *cohort) float64 {
		if !newer.follows(older) {
			return math.Inf(1)
		}
		return coarseness(time.Duration(newer.To-older.From)*time.Second, now-newer.Closed)
	}, (*cohort).join)
}

// follows reports whether c can be joined to an older cohort.
func (c *cohort) follows(older *cohort) bool {
	return c.ByReplies == older.ByReplies && c.From > older.To
}

func (c *cohort) join(next *cohort) {
	c.To, c.Closed = next.To, next.Closed
	c.Score.join(&next.Score)
	c.Everyone.join(&next.Everyone)
	c.Outcomes += next.Outcomes
	for class, a := range next.Arrived {
		c.file(class, a)
	}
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

// lately sums the classes of delay that lie in the second half of the cohort's wait, or beyond it.
func (c *cohort) lately(now time.Duration, byClass []amounts) (sum amounts) {
	middle := (now + c.Opened) / 2
	half := cohort{Opened: middle, Closed: middle}
	for class, a := range byClass {
		sum.add(1-half.passed(now, class), a)
	}
	return sum
}

// finished reports whether cohort i's own outcomes have stopped coming. Earlier requests cannot vouch for
// that, since delays may have changed. They are added only to make up enough outcomes.
func (c *cohorts) finished(now time.Duration, i int) bool {
	var come, lately amounts
	for outcomes := 0; i >= 0 && outcomes < leastOutcomes; i-- {
		own := &c.List[i]
		outcomes += own.Outcomes
		come.add(1, own.come())
		lately.add(1, own.lately(now, own.Arrived))
	}
	return floats.Sum(lately[:]) < settledShare*floats.Sum(come[:])
}

// arrivals says how late each kind of outcome comes.
type arrivals struct {
	share   []amounts // By class of delay.
	tail    amounts   // The share from the last doubling of the longest wait.
	total   amounts   // What a unit of weight brings in the end.
	settled bool
}

// delays returns the share of outcomes in each class of delay. It compares what came in a class with what the
// same requests had brought before it, so requests whose outcomes were never recorded have no say.
func (c *cohorts) delays(now time.Duration) (share []amounts) {
	come := make([]amounts, len(c.List))
	for class := 0; class < delayClasses && c.List[0].passed(now, class) > 0; class++ {
		var before, during amounts
		for i := range c.List {
			own := &c.List[i]
			if before.add(own.passed(now, class), come[i]); class < len(own.Arrived) {
				during.add(1, own.Arrived[class])
				come[i].add(1, own.Arrived[class])
			}
		}
		share = append(share, amounts{})
		for k, amount := range during {
			if amount > 0 {
				share[class][k] = amount / (amount + before[k])
				for earlier := range class {
					share[earlier][k] *= 1 - share[class][k]
				}
			}
		}
	}
	return share
}

func (c *cohorts) arrivals(now time.Duration) (a arrivals) {
	// The longest wait is the longest that enough outcomes vouch for.
	var outcomes int
	first := slices.IndexFunc(c.List, func(own cohort) bool {
		outcomes += own.Outcomes
		return outcomes >= leastOutcomes
	})
	if first < 0 {
		return a
	}
	a.share = c.delays(now)
	a.tail = c.List[first].lately(now, a.share)
	var come, exposed amounts
	for i := first; i < len(c.List); i++ {
		come.add(1, c.List[i].come())
		exposed.add(c.List[i].Score.Weight, a.due(now, &c.List[i]))
	}
	for k := range come {
		if exposed[k] > 0 {
			a.total[k] = come[k] / exposed[k]
		}
	}
	a.settled = a.overall(a.tail) < settledShare
	return a
}

// overall turns a share of each kind of outcome into a share of all.
func (a *arrivals) overall(share amounts) float64 { return a.total.dot(share) / floats.Sum(a.total[:]) }

// due is the share of a cohort's outcomes that should have come.
func (a *arrivals) due(now time.Duration, c *cohort) (due amounts) {
	for class, share := range a.share {
		due.add(c.passed(now, class), share)
	}
	return due
}

// credit is how much of a cohort's harm may be only a matter of timing. A plan looks worse than it is
// while the untreated arm's gains, or the treated arm's losses, are ahead of the other arm's.
func (a *arrivals) credit(c *cohort, due amounts) float64 {
	come := c.come()
	early := func(ahead, behind int) float64 {
		if due[ahead] == 0 || a.total[behind] == 0 {
			return 0
		}
		lead := (due[ahead] - a.tail[ahead]) - (due[behind] - a.tail[behind])
		return come[ahead] * min(max(lead/due[ahead], 0), 1)
	}
	return early(untreatedGain, treatedGain) + early(treatedLoss, untreatedLoss)
}

// hope is the most that a cohort's late outcomes should do for the plan: all that favor it arrive, with
// another tail like the last, and none that count against it. There is no such bound until half are in.
func (a *arrivals) hope(c *cohort, due amounts) (sum float64, bounded bool) {
	come := c.come()
	for _, k := range [...]int{treatedGain, untreatedLoss} {
		if a.total[k] == 0 {
			continue
		}
		if due[k] < 0.5 {
			return 0, false
		}
		sum += come[k] * (1 + a.tail[k] - due[k]) / due[k]
	}
	return sum, true
}
