package rig

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/lab/fault"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	// tick is the step of a ramp in speed.
	tick = 50 * time.Millisecond
	// cueAhead is how long before an event its targets are chosen. It is more than
	// machines' clocks differ by, so that all ask who leads before any kills it.
	cueAhead = 300 * time.Millisecond
	// triggerAhead gives every node time to hear of a trigger before it takes effect.
	triggerAhead = 100 * time.Millisecond
	// oldDiskAge is how far an old disk is behind.
	oldDiskAge = 10 * time.Second
)

// director plays a scenario's events. Each occurrence has a goroutine, and each
// of its targets another, so that no slow step delays the rest.
type director struct {
	*cluster
	// end is the scenario's duration.
	end time.Duration
	// origin is the run's start. It is set before any goroutine reads it.
	origin mono.Time

	// mu guards the fields below and the plan's triggered. It is taken before a
	// member's lock. Maps and slices that nodes have been told are replaced, never edited.
	mu       sync.Mutex
	timeline scenario.Timeline
	// touching holds, for each seat, the occurrences that are acting on it.
	touching map[*seat][]*scenario.Occurrence
	rules    []*fault.Rule
	avoid    []string
	// copies names the copies of disks that have been asked for.
	copies []string
	// dismissed and givenUp are the two steps that end the clients.
	dismissed, givenUp bool
}

// occurrenceID names an occurrence in any version of the timeline.
type occurrenceID struct{ event, round int }

func idOf(o *scenario.Occurrence) occurrenceID { return occurrenceID{o.Index, o.Round} }

func newDirector(c *cluster) *director {
	return &director{
		cluster: c, end: c.Scenario.DurationS.Duration(),
		timeline: c.fleet.Timeline(c.triggered), touching: map[*seat][]*scenario.Occurrence{},
	}
}

func (d *director) begin(origin mono.Time) { d.change(func() { d.origin = origin }) }

// now is the time from the run's start, and zero before it.
func (d *director) now() time.Duration {
	if d.origin == 0 {
		return 0
	}
	return max(0, mono.Now().Sub(d.origin))
}

func (d *director) sleepUntil(ctx context.Context, at time.Duration) bool {
	return wait.Sleep(ctx, d.origin.Add(at).Sub(mono.Now()))
}

// run returns once the scenario is over and every occurrence has ended.
func (d *director) run(ctx context.Context) {
	var playing sync.WaitGroup
	defer playing.Wait()
	// A triggered event's old disk is older than it need be, since its time is not known ahead.
	for _, o := range d.fleet.Timeline(earliestTriggers(d.Scenario)) {
		if o.How == scenario.OldDisk {
			playing.Go(func() { d.copyDisks(ctx, &o) })
		}
	}
	cued := map[occurrenceID]bool{}
	for at := -cueAhead; at < d.end && d.sleepUntil(ctx, at); at += tick {
		d.change(func() {
			d.fireTriggersLocked(cued)
			for i := range d.timeline {
				if o := &d.timeline[i]; o.Start < at+tick+cueAhead && !cued[idOf(o)] {
					cued[idOf(o)] = true
					playing.Go(func() { d.perform(ctx, o) })
				}
			}
		})
	}
	d.sleepUntil(ctx, d.end)
}

func (d *director) fireTriggersLocked(cued map[occurrenceID]bool) {
	now := d.now()
	for i, e := range d.Scenario.Events {
		if d.watch && e.Trigger != nil && !cued[occurrenceID{i, 0}] && d.recorder.fires(e.Trigger, now) {
			fired := scenario.Triggered{i: (now + triggerAhead).Truncate(time.Microsecond)}
			maps.Copy(fired, d.triggered)
			d.triggered, d.timeline = fired, d.fleet.Timeline(fired)
		}
	}
}

// budget is the operator's limit that the scenario asks for now.
func (d *director) budget() float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.timeline.Budget(d.now())
}

// change edits the director's state under its lock, and tells the nodes what follows.
func (d *director) change(edit func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	edit()
	shared := d.sharedConditionLocked()
	for s, m := range d.members {
		m.tell(d.conditionLocked(shared, s))
	}
}

func (d *director) refresh() { d.change(func() {}) }
