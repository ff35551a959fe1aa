package uplift

import (
	"maps"
	"math"
	"slices"
)

const (
	// minUserGroups is how many groups each side's users must fall into. That takes about as many users.
	minUserGroups = 10
	// fineGroups keeps single users of the holdout apart, until there are enough for their tail to show.
	fineGroups = 2048
	// periodRequests is how many requests of other users make a period.
	periodRequests = 100
	// Moments grow from a second to 2 to the power usualMomentBits, while the records span over enoughMoments of them.
	usualMomentBits, enoughMoments = 10, 256
	// maxMoments bounds the moments of all segments together, at about 80 bytes each.
	maxMoments = 1 << 20
)

// stickyTally compares one segment's sticky holdout with its other users.
//
// The holdout's share may have changed, and tokens do not say what it was. So the two sides are
// compared within short periods, and drift in everyone's outcomes cancels out.
type stickyTally struct {
	// byUser has requests and outcomes of the sticky holdout, then of everyone else. That holdout
	// is drawn by user, so its groups are too.
	byUser grouped
	// turnoutByUser is laid out alike, with requests and how many had an outcome.
	turnoutByUser grouped
	turnout       turnout
	arms          arms // The others, then the holdout.
	// finely has the holdout's requests and outcomes again, in up to fineGroups.
	finely map[uint64]*sums
	// moments is laid out as byUser, by the time of issue.
	moments map[int64]*moment
}

type moment struct {
	sums
	others float64 // How many requests, with no weights.
}

// add takes a record that counts as n requests, with the outcome y, and the number of its moment.
func (s *stickyTally) add(r *Record, n, y float64, at int64) {
	w := 1 / r.SampleRate
	sided := func(a, b float64) sums {
		if r.Sticky {
			return sums{a, b, 0, 0}
		}
		return sums{0, 0, a, b}
	}
	s.turnout.add(r, r.Sticky, w)
	s.turnoutByUser.at(group(r.User)).add(w, sided(indicator(r.First), indicator(r.HasOutcome)))
	s.byUser.at(group(r.User)).add(w, sided(n, y))
	s.arms[int(indicator(r.Sticky))].add(r, n, y, w, 0)
	if r.Sticky {
		entry(s.finely, scatter(r.User)%fineGroups).add(w, sums{n, y})
	}
	m := entry(s.moments, at)
	m.add(w, sided(n, y))
	m.others += n * indicator(!r.Sticky)
}

// coarsen joins the moments in pairs.
func (s *stickyTally) coarsen() {
	joined := map[int64]*moment{}
	for at, m := range s.moments {
		both := entry(joined, at>>1)
		both.add(1, m.sums)
		both.others += m.others
	}
	s.moments = joined
}

func othersLessHoldout(s sums) float64 { return s[3]/s[2] - s[1]/s[0] }

// precision is that of othersLessHoldout, for outcomes of unit variance.
func precision(s sums) float64 { return s[0] * s[2] / (s[0] + s[2]) }

// uneven asks that the gap also stand out among users, since a hot one who seldom answers can tilt an arm alone.
func (s *stickyTally) uneven() bool {
	gap, variance := s.turnoutByUser.jackknife(othersLessHoldout)
	return s.turnout.uneven() && math.Abs(gap) > unevenSigmas*math.Sqrt(variance)
}

// difference returns nil if there is too little data.
func (s *stickyTally) difference() *Interval {
	var holdoutGroups, otherGroups float64
	for _, g := range s.byUser.each {
		holdoutGroups, otherGroups = holdoutGroups+indicator(g[0] > 0), otherGroups+indicator(g[2] > 0)
	}
	if !s.arms.enough() || min(holdoutGroups, otherGroups) < minUserGroups {
		return nil
	}
	var sum, weight float64
	var period moment
	left := s.arms[0].requests
	for _, at := range slices.Sorted(maps.Keys(s.moments)) {
		m := s.moments[at]
		period.add(1, m.sums)
		period.others, left = period.others+m.others, left-m.others
		if m.others > 0 && (left == 0 || min(period.others, left) >= periodRequests) {
			if w := precision(period.sums); w > 0 {
				sum, weight = sum+w*othersLessHoldout(period.sums), weight+w
			}
			period = moment{}
		}
	}
	_, variance := s.byUser.jackknife(othersLessHoldout)
	variance *= math.Pow(studentT(min(holdoutGroups, otherGroups))/studentT(groups), 2)
	// The smaller side's requests are taken to be no quieter than the other's.
	smaller, larger := s.arms.bySize()
	variance += max(larger.variance()*smaller.louder(larger)-smaller.variance(), 0) / smaller.effective()
	lost := precision(s.byUser.total()) / weight
	unseen := max(s.arms.unseen(downward), s.arms.unseen(upward), s.unseenUsers(), s.unseenHeldOut())
	return interval(sum/weight, func(side) (float64, float64) { return variance * lost, unseen * math.Sqrt(lost) })
}

// unseenUsers is as [arms.unseen], for a side with few users, which may lack those whose outcomes are all large.
func (s *stickyTally) unseenUsers() float64 {
	var sides arms
	for _, g := range s.byUser.each {
		for side := range sides {
			if requests := g[2*side]; requests > 0 {
				sides[side].add(&Record{}, 1, g[2*side+1]/requests, 1, 0)
			}
		}
	}
	all, smaller, larger := s.byUser.total(), &sides[0], &sides[1]
	if all[0] > all[2] {
		smaller, larger = larger, smaller
	}
	if smaller.requests == groups { // Groups then stand for no single users.
		return 0
	}
	// The larger side's groups hold more users each, which hides as much of its tail.
	lent := larger.jump() * max(all[0]/all[2], all[2]/all[0]) / larger.requests
	if larger.mean() > z95*math.Sqrt(larger.variance()/larger.requests) { // Amounts spread in proportion to their mean.
		lent *= max(smaller.mean()/larger.mean(), 1)
	}
	return room(max(smaller.spread(), larger.spread()), smaller.jump()/smaller.requests, lent)
}

// unseenHeldOut is as unseenUsers, for a holdout of any size and by its own users alone.
func (s *stickyTally) unseenHeldOut() float64 {
	var users, weighted arm
	for _, key := range slices.Sorted(maps.Keys(s.finely)) {
		if g := s.finely[key]; g[0] > 0 {
			users.add(&Record{}, 1, g[1]/g[0], 1, 0)
			weighted.add(&Record{}, 1, 0, g[0], 0)
		}
	}
	// Hot users widen this as they widen the standard error.
	return room(users.spread(), users.jump()/math.Sqrt(users.requests*weighted.effective()), 0)
}
