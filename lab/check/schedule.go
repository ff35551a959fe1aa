package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// schedule is every request of a trace in order of time. A request's position in
// it indexes everything else that is known of the request.
type schedule struct {
	arrivals []arrival
	// positions is by client and by the low half of the ID. It holds position+1.
	positions [][]int32
}

type arrival struct {
	id uint64
	at time.Duration
}

// span is the positions from up to but excluding to.
type span struct{ from, to int }

// newSchedule has the requests of some clients, whose numbers follow one another.
func newSchedule(f *scenario.Fleet, t *trace.Trace, firstClient, clients int) *schedule {
	s := &schedule{positions: make([][]int32, firstClient+clients)}
	byClient := make([][]arrival, clients)
	inParallel(clients, func(c int) {
		stream := t.Stream([]int{firstClient + c})
		var last uint64
		for id, at, ok := stream.NextArrival(); ok; id, at, ok = stream.NextArrival() {
			byClient[c], last = append(byClient[c], arrival{id, at}), id
		}
		s.positions[firstClient+c] = make([]int32, uint32(last)+1)
	})

	// Deal the arrivals into seconds, so that each can be sorted on its own core.
	next := make([]int, seconds(f.Scenario)+1)
	for _, arrivals := range byClient {
		for _, a := range arrivals {
			next[a.at/time.Second+1]++
		}
	}
	for second := 1; second < len(next); second++ {
		next[second] += next[second-1]
	}
	starts := slices.Clone(next)
	s.arrivals = make([]arrival, next[len(next)-1])
	for _, arrivals := range byClient {
		for _, a := range arrivals {
			s.arrivals[next[a.at/time.Second]] = a
			next[a.at/time.Second]++
		}
	}
	inParallel(len(starts)-1, func(second int) {
		arrivals := s.arrivals[starts[second]:starts[second+1]]
		slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.id, b.id)) })
		for i, a := range arrivals {
			s.positions[trace.ClientOf(a.id)][uint32(a.id)] = int32(starts[second] + i + 1)
		}
	})
	return s
}

// seconds counts a run's seconds, the last of which may be short.
func seconds(s *scenario.Scenario) int {
	return int((s.DurationS.Duration() + time.Second - 1) / time.Second)
}

// position is -1 for a request that was never scheduled.
func (s *schedule) position(id uint64) int {
	if client := trace.ClientOf(id); client < len(s.positions) && int(uint32(id)) < len(s.positions[client]) {
		return int(s.positions[client][uint32(id)]) - 1
	}
	return -1
}

func (s *schedule) between(from, to time.Duration) span {
	first := func(t time.Duration) int {
		return sort.Search(len(s.arrivals), func(i int) bool { return s.arrivals[i].at >= t })
	}
	return span{first(from), first(to)}
}
