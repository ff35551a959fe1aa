package sched

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/capacity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// item is a job that the host has taken.
type item struct {
	*pb.Job
	key      Key
	lane     *lane
	cost     time.Duration // as this host expects it
	finishBy mono.Time
	// abortedAt is when a job that had started was told to end.
	abortedAt mono.Time
	movedAt   mono.Time      // when it was last seen to get CPU, on a host with a Sight
	call      *capacity.Call // nil unless the Scheduler has a server

	// These are its places in the heaps, while it is waiting.
	urgentAt, cheapAt int

	ran                              time.Duration
	started, running, stuck, aborted bool
}

func window(ns int64) time.Duration { return min(max(time.Duration(ns), 0), maxWindow) }

// wellFormed rejects numbers that would poison the sums that they go into.
func wellFormed(j *pb.Job) bool {
	const most = 1e15
	for _, d := range j.Draws {
		if !(d.Amount >= 0 && d.Amount < most) {
			return false
		}
	}
	return j.Units > 0 && j.Units < most && j.Priority >= 0 && j.Priority < most
}

func (it *item) left() time.Duration { return max(0, it.cost-it.ran) }

// startBy is the last time at which it is worth starting or resuming.
func (it *item) startBy() mono.Time { return it.finishBy.Add(-max(it.left()-window(it.SlackNs), 0)) }

func (it *item) mayGetStuck() bool { return !it.stuck && it.PatienceNs > 0 }

// owes is left, but a job that has overrun is not counted on to end at once.
func (it *item) owes() time.Duration { return max(it.left(), it.ran-it.cost) }

func (it *item) paused() bool { return it.started && !it.running && !it.aborted }

// remove takes a job out of a list, and returns it if it was there.
func remove(items *[]*item, k Key) *item {
	for i, it := range *items {
		if it.key == k {
			*items = slices.Delete(*items, i, i+1)
			return it
		}
	}
	return nil
}

func byValue(a, b *item) int { return cmp.Compare(b.Priority, a.Priority) }
