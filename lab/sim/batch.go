package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// batcher models a model server behind `ebb proxy`. It has one queue, and nothing in it can be withdrawn.
type batcher struct {
	*gate
	scenario.Batch
	waiting []*job // start is when each arrived
	due     *alarm
}

func newBatcher(g *gate, b scenario.Batch) *batcher {
	s := &batcher{gate: g, Batch: b}
	s.due = g.newAlarm(s.advance)
	return s
}

func (s *batcher) add(j *job) {
	s.waiting = append(s.waiting, j)
	s.advance()
}

// advance starts every batch that is due and has a core.
func (s *batcher) advance() {
	for len(s.waiting) > 0 && len(s.cores.running) < s.cores.count {
		if due := s.waiting[0].start.Add(s.WaitMs.Duration()); len(s.waiting) < s.Max && s.now < due {
			s.due.set(due)
			return
		}
		batch := slices.Clone(s.waiting[:min(len(s.waiting), s.Max)])
		s.waiting = slices.Delete(s.waiting, 0, len(batch))
		s.runBatch(batch)
	}
}

func (s *batcher) runBatch(batch []*job) {
	var cost float64
	for _, j := range batch {
		j.start, j.left = s.now, j.left+float64(s.FixedMs.Duration())/float64(len(batch))
		cost += j.left + float64(proxyOverhead(j.bulk))
	}
	t := &task{left: cost, luck: batch[0].luck, forPlan: true}
	t.finished = func() {
		s.advance()
		for _, j := range batch {
			j.cpu = time.Duration(float64(t.cpu) * j.left / cost)
			s.end(j, false)
		}
	}
	s.cores.start(t)
}

// proxyOverhead is what the proxy spends on a call, on the replica's own cores.
func proxyOverhead(bulk int) time.Duration { return proxyCallCost + perByte(bulk, proxyByteCost) }
