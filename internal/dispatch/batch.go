package dispatch

import (
	"maps"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// batching is how a host's model server gathers calls. It is zero for a host that runs each job by itself, as it comes.
type batching struct {
	size, slots  int
	fixed, delay time.Duration
	// last is the latest batch that the host was sent.
	last batch
	// overrun is the share by which a job may take longer than expected.
	overrun float64
}

// batch is some jobs that were sent so as to run together. Its times are as in Host.
type batch struct {
	jobs int
	// It has a core from free on, and begins once it is full or has waited for that long enough.
	free, begins, ends mono.Time
	// A job that is sent by gathers is in time for the server's wait. Until closes, the batch before should still be running.
	gathers, closes mono.Time
	// finishBy is the earliest of its jobs'.
	finishBy mono.Time
}

func (b *batching) hear(m *pb.Batching) {
	if b.size == 0 {
		b.overrun = firstOverrun
	}
	b.size, b.slots, b.fixed, b.delay = int(m.GetSize()), int(m.GetSlots()), window(m.GetFixedNs()), window(m.GetDelayNs())
	if b.size == 0 {
		b.last = batch{}
	}
}

// filling reports whether a job sent now would join the last batch.
func (b *batching) filling(now mono.Time) bool { return b.last.jobs < b.size && now <= b.last.closes }

// lead is how long before a core is free its next job or batch is sent.
func (b *batching) lead() time.Duration {
	return feedAhead + b.delay + scale(b.last.ends.Sub(b.last.begins), batchLead)
}

// open returns an empty batch. It closes early by as much as the host's times are in doubt, since a job that just missed it would wait for all of it.
func (b *batching) open(now, free mono.Time) batch {
	doubt := scale(b.last.ends.Sub(b.last.begins), b.overrun)
	gathers, begins := now.Add(max(b.delay-doubt, scale(b.delay, sureDelay))), max(free, now.Add(b.delay))
	return batch{free: free, begins: begins, ends: begins.Add(b.fixed), gathers: gathers, closes: max(gathers, free.Add(-doubt)), finishBy: Never}
}

// with returns the batch that a part would run in, if it were sent now.
func (h *Host) with(now mono.Time, p *part) batch {
	b := h.batching.last
	if !h.batching.filling(now) {
		b = h.batching.open(now, now.Add(h.wait(now)))
	}
	b.jobs, b.ends, b.finishBy = b.jobs+1, b.ends.Add(scale(p.costAt(h.site).mean, h.paceAt(now))), min(b.finishBy, p.finishBy)
	if begins := max(now, b.free); b.jobs == h.batching.size {
		b.begins, b.ends = begins, b.ends.Add(begins.Sub(b.begins))
	}
	return b
}

// enterBatch puts a job that is about to be sent in its batch.
func (h *Host) enterBatch(now mono.Time, j *job) {
	b := h.with(now, j.part)
	if j.joins, j.adds = b.jobs > 1, b.ends.Sub(b.free); j.joins {
		j.adds = b.ends.Sub(h.batching.last.ends)
	}
	h.batching.last = b
	for _, other := range h.jobs {
		if h.inLastBatch(other) {
			other.due = b.ends.Add(h.trip)
		}
	}
}

func (h *Host) inLastBatch(j *job) bool { return j.id+uint64(h.batching.last.jobs) > h.lastJob }

// leaveBatch learns from a job that has been answered or given up. One that is given up before it is overdue shows nothing.
func (h *Host) leaveBatch(now mono.Time, j *job, answered bool) {
	b := &h.batching
	switch {
	case j.due == 0:
		return
	case now > j.due.Add(scale(j.due.Sub(j.sentAt), b.overrun)):
		b.overrun = min(b.overrun+overrunStep*(1-overdueShare), mostOverrun)
	case answered:
		b.overrun = max(b.overrun-overrunStep*overdueShare, 0)
	}
	if answered && !h.inLastBatch(j) { // Its core is free for the last batch.
		b.last.closes = b.last.gathers
	}
}

// offerBatch is offer for a host that batches. A part joins a batch only if that makes none of its jobs late.
// With no free slot it would miss the batch that it was meant for, so it waits here for an answer.
func (h *Host) offerBatch(now mono.Time, p *part) (takes time.Duration, readyAt mono.Time) {
	if slots := h.batching.slots; slots > 0 && len(h.jobs) >= slots {
		return 0, Never
	}
	b := h.with(now, p)
	takes = b.ends.Sub(now) + h.trip
	if b.jobs == 1 && now.Add(takes-h.slack(now, p)) > b.finishBy {
		return 0, Never
	}
	if b.jobs > 1 && now.Add(scale(takes, 1+h.batching.overrun)) > b.finishBy {
		return 0, b.closes + 1
	}
	if b.jobs > 1 {
		takes -= h.batching.fixed // That much of a core is saved.
	}
	return takes, now
}

// fullBatch is how long a batch of jobs of one cost can keep the next from leaving. It is zero where no host batches.
func (s supply) fullBatch(cost time.Duration) time.Duration {
	return s.batchTime + scale(cost, s.pace*float64(s.batchSize))
}

// longestBatch is the largest of the pools' fixed times.
func (c *Cell) longestBatch() (d time.Duration) {
	for _, ns := range c.batchCosts.GetFixedNs() {
		d = max(d, time.Duration(ns))
	}
	return d
}

// tellBatchCosts lets clients know which pools make each part pay for a batch, so that they split plans less.
func (c *Cell) tellBatchCosts() {
	var costs map[string]int64
	for _, h := range c.hosts {
		if !h.using || h.batching.fixed == 0 {
			continue
		}
		if costs == nil {
			costs = map[string]int64{}
		}
		costs[h.Pool] = max(costs[h.Pool], int64(h.batching.fixed))
	}
	dear, changed := c.dearCalls()
	if !changed && maps.EqualFunc(costs, c.batchCosts.GetFixedNs(), func(a, b int64) bool { return float64(max(a, b)) < batchCostChange*float64(min(a, b)) }) {
		return
	}
	c.batchCosts = &pb.BatchCosts{FixedNs: costs, Dear: dear}
	for _, client := range c.clients {
		c.tell(client, &pb.ToClient{BatchCosts: c.batchCosts})
	}
}
