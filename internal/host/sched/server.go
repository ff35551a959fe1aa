package sched

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/capacity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A model server may queue or batch the calls in its slots. Once that has been seen, time is counted in its workers and not in slots.

// Workers is how many cores the host has to offer: its Cores, or as many workers as its model server has been seen to have.
func (s *Scheduler) Workers() int {
	if s.server.Known() {
		return s.server.Workers()
	}
	return s.cfg.Cores
}

// ofWorkers turns time of slots into time of workers.
func (s *Scheduler) ofWorkers(d time.Duration) time.Duration {
	if !s.server.Known() {
		return d
	}
	return d / time.Duration(s.cfg.Cores) * time.Duration(s.Workers())
}

// expect returns how long a new job should take once it has a core.
func (s *Scheduler) expect(now mono.Time, j *item) time.Duration {
	if s.server != nil {
		j.call = &capacity.Call{Stage: capacity.Stage{Plan: j.Plan, Name: j.Stage}, Units: j.Units, Declared: window(j.CostNs)}
	}
	if s.server.Known() {
		return s.server.Alone(now, j.call)
	}
	return window(j.CostNs)
}

// A call that fails within heedsWithin of being given up was cut short. Its time says nothing of the server's workers.
const heedsWithin = 5 * time.Millisecond

// spent returns what a job that has ended cost by itself, and what it used with its share of its batch.
func (s *Scheduler) spent(now mono.Time, j *item, ranOut bool) (own, used time.Duration) {
	known := s.server.Known()
	if s.server != nil {
		own, used = s.server.Answer(now, j.call, ranOut)
	}
	if !known || j.ran == 0 {
		return j.ran, j.ran
	}
	return own, used
}

// describeServer puts the server's state in a frame, in place of the slots'.
func (s *Scheduler) describeServer(now mono.Time, m *pb.FromGate) {
	var held []*capacity.Call
	for _, j := range s.jobs {
		if !j.started {
			held = append(held, j.call)
		}
	}
	free, wait := s.server.Outlook(now, held)
	m.Open, m.BlockedNs, m.OwedNs = uint32(free), 0, int64(wait)
	m.Spare, m.Batching = float32(s.server.Workers()), s.server.Batching(now)
}
