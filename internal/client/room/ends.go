package room

import (
	"math"
	"time"
)

const (
	// The latest mostEnds are kept.
	mostEnds = 512
	// Requests end together if their ages differ by up to togetherShare and sameSlack.
	togetherShare = 0.02
	// Under one in strays of those may seem to outlast a timeout, since a stall delays the news.
	strays = 16
	// A timeout is found once chance would show it less often than surelyCut. From maybeCut, the next fewRests are timed sooner.
	surelyCut, maybeCut = 1e-4, 0.1
)

// ends finds a timeout that strikes after the last call. A context then ends just as if its request had.
//
// But held requests all end at one age, which no request passes, though they would with the rests of those that were not held.
type ends struct {
	latest [mostEnds]end
	seen   int
	// A timeout is suspected until so many have been seen.
	suspectUntil int
}

// end is of a request whose context ended at an age, after a rest.
type end struct {
	age, rest time.Duration
	held      bool
}

// note returns the share of the requests that are cut short at this one's age, or 0 if that is not sure.
func (e *ends) note(this end) (share float64) {
	e.latest[e.seen%mostEnds] = this
	if e.seen++; !this.held {
		return 0
	}
	kept, slack := e.latest[:min(e.seen, mostEnds)], time.Duration(togetherShare*float64(this.age))+sameSlack
	ceiling := this.age + slack
	// Held requests that had no more time left than this one are compared with the rests of those that were not held.
	left := this.rest + slack + sameSlack/2
	var together, passed, held, unheld, longer float64
	for _, o := range kept {
		if o.age > ceiling {
			passed++
		} else if o.held && o.age >= this.age-slack {
			together++
		}
		switch had := ceiling - (o.age - o.rest); {
		case o.held && had <= left:
			held++
		case !o.held && had > left+slack: // Or it may have been cut short itself.
			if unheld++; o.rest > left {
				longer++
			}
		}
	}
	if passed > together/strays || together < fewLosses {
		return 0
	}
	// If holds made no difference, each rest that is longer than that would as likely be a held request's.
	chance := math.Pow((unheld+passed)/(unheld+held), longer)
	if chance <= surelyCut {
		return together / float64(len(kept))
	} else if chance <= maybeCut {
		e.suspectUntil = e.seen + fewRests
	}
	return 0
}

func (e *ends) suspects() bool { return e.seen < e.suspectUntil }
