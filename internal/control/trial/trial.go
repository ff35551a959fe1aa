// Package trial runs a [harm.Trial] on clients' reports, for one service in a cell or in the fleet.
// It does no I/O and reads no clock.
package trial

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A slice is read when nearly all of its reports are in. That is so long after its end, and after its longest hold.
	cellReports, fleetReports, longestHold = 300 * time.Millisecond, 1300 * time.Millisecond, 3 * time.Second
	// A new schedule takes so long to reach the clients.
	cellNews, fleetNews = 20 * time.Millisecond, 100 * time.Millisecond
	// The fleet's coin does the routine work for all.
	fleetRoutine = 0.01
	// After a longer pause, or a step of the clock, the slices between are not read.
	longestPause = 25
	// When leastRise more of the requests are in cells that test, the fleet waits for giveWayFor slices, at most once in giveWayEvery.
	leastRise, giveWayFor, giveWayEvery = 0.03, 10, 30
	// The fleet counts the cells that test once they have mostTesting of the requests. One cell of two is not most.
	mostTesting = 0.6
	// A plan that is cheap at the gates may be dear to something that has none.
	leastCostMs = 1
)

// Runner is not safe for concurrent use.
type Runner struct {
	trial         *harm.Trial
	inbox         meter.Slices
	reports, news time.Duration
	// holdMs is the longest that requests have lately been held.
	holdMs float64
	// next is the first slice that has not been read.
	next int64
	// losses are by slice.
	losses map[int64][]harm.Loss
	// testing is the share of recent requests whose cells were testing.
	testing float64
	// gaveWay is the slice at which the fleet last began to wait for cells.
	gaveWay int64
	terms   *pb.Trial
	plans   map[string]*followed
	rival   harm.Rival
	// promises is nil in a cell.
	promises promises
}

// ForCell returns a dispatcher's.
func ForCell(seed uint64) *Runner {
	return newRunner(harm.Config{Seed: seed | 2, Breaker: true}, cellReports, cellNews)
}

// ForFleet returns the leader's.
func ForFleet(seed uint64) *Runner {
	r := newRunner(harm.Config{Seed: seed | 2, Routine: fleetRoutine}, fleetReports, fleetNews)
	r.promises = promises{}
	return r
}

func newRunner(cfg harm.Config, reports, news time.Duration) *Runner {
	r := &Runner{trial: harm.New(cfg), reports: reports, news: news, plans: map[string]*followed{}, losses: map[int64][]harm.Loss{}}
	r.publish()
	return r
}

// Hear takes a report, which may be nil.
func (r *Runner) Hear(report *pb.ClientReport) {
	r.inbox.Merge(report.GetSlices())
	for _, s := range report.GetSlices() {
		r.holdMs = max(r.holdMs, float64(min(s.CutoffMs, longestHold.Milliseconds())))
	}
}

// Advance reads the slices that are due. losses are the latest readings. It reports whether there are new terms.
func (r *Runner) Advance(unixMs int64, losses []harm.Loss) (changed bool) {
	now, _ := harm.SliceAt(unixMs)
	open, _ := harm.SliceAt(unixMs - r.reports.Milliseconds() - int64(r.holdMs))
	if open < r.next-longestPause || open > r.next+longestPause {
		r.next = open
		clear(r.losses)
	}
	// A reading is of the last half second or so, and so goes with the slice before.
	if len(losses) > 0 && now > r.next {
		r.losses[now-1] = losses
	}
	arrives, _ := harm.SliceAt(unixMs + r.news.Milliseconds() - harm.Washout.Milliseconds())
	for ; r.next < open; r.next++ {
		changed = r.trial.Observe(r.read(r.next), arrives+1) || changed
		r.holdMs *= 0.98
	}
	if changed = changed || r.trial.Testing() != r.terms.Testing; changed {
		r.publish()
	}
	return changed
}

// read leaves out the cells that are testing, unless most are. One cell's harm is for that cell to cut.
// If there is only one cell, the fleet's trial has nothing to add.
func (r *Runner) read(slice int64) harm.Reading {
	s, all := r.inbox.Take(slice)
	r.promises.observe(r.trial.Schedule(), all)
	if all.Requests > 0 {
		rise := 1 - float64(s.Requests)/float64(all.Requests) - r.testing
		r.testing += 0.3 * rise
		r.giveWay(slice, rise)
	}
	if r.testing > mostTesting {
		s = all
	}
	reading := harm.Reading{Slice: slice, Losses: r.lossesOf(slice), Alone: all.Requests > 0 && all.Cell == 0}
	delete(r.losses, slice)
	for _, p := range s.Plans {
		if r.counts(p) {
			reading.Plans = append(reading.Plans, harm.Use{Plan: p.Plan, Version: "@" + p.Version, Wanted: max(p.CostMs, leastCostMs) * float64(p.Wanted) / float64(s.Requests), Apart: p.Apart, Allowed: p.Allowed / float64(p.Wanted)})
		}
	}
	if r.promises != nil && all.Cell > meter.SeveralCells {
		return reading
	}
	for _, e := range s.Endpoints {
		// Probes can cut a plan on one endpoint, and at the leader they act on failures sooner than a coin could.
		if r.promises != nil || isSmall(e, s) {
			e.Failed = 0
		}
		reading.Endpoints = append(reading.Endpoints, harm.Endpoint{Name: e.Name, Times: meter.TimesOf(e.Times), Failed: float64(e.Failed), Sizes: e.Sizes, LogSizes: e.LogSizes})
	}
	return reading
}

// giveWay keeps the fleet from testing for what a few cells have just begun to test themselves. Their first slow
// requests were counted before they said so. If the others are as before, the doubt passes meanwhile.
func (r *Runner) giveWay(slice int64, rise float64) {
	if r.promises == nil {
		return
	}
	if since := slice - r.gaveWay; rise > leastRise && (since > giveWayEvery || since < 0) {
		r.gaveWay = slice
	}
	if r.trial.SetRival(r.rival); slice-r.gaveWay < giveWayFor && r.testing <= mostTesting {
		r.trial.SetRival(harm.RivalTesting)
	}
}

// lossesOf takes each peak from the later readings too, since a pause shows in them only after it has ended.
func (r *Runner) lossesOf(slice int64) []harm.Loss {
	all := slices.Clone(r.losses[slice])
	for i := range all {
		for _, l := range slices.Concat(r.losses[slice], r.losses[slice+1], r.losses[slice+2]) {
			if l.Name == all[i].Name {
				all[i].Peak = max(all[i].Peak, l.Share)
			}
		}
	}
	return all
}

func (r *Runner) publish() {
	s := r.trial.Schedule()
	r.terms = &pb.Trial{Seed: s.Seed, Testing: r.trial.Testing()}
	for _, p := range s.Phases {
		phase := &pb.TrialPhase{From: p.From, Length: p.Length, Off: p.Off, Apart: p.Apart}
		for _, l := range p.Plans {
			phase.Plans = append(phase.Plans, &pb.TrialLevel{Plan: l.Plan, Share: l.Share, Idle: l.Idle})
		}
		r.terms.Phases = append(r.terms.Phases, phase)
	}
}

// SetRival is [harm.Trial.SetRival].
func (r *Runner) SetRival(rival harm.Rival) {
	r.rival = rival
	r.trial.SetRival(rival)
}

// Terms returns the same pointer until they change.
func (r *Runner) Terms() *pb.Trial { return r.terms }

// Save returns what a successor needs.
func (r *Runner) Save() (all []*pb.TrialCut) {
	for _, c := range r.trial.Levels() {
		all = append(all, &pb.TrialCut{
			Plan: c.Plan, Version: c.Version, Level: c.Level, Harmful: c.Harmful, Floor: c.Floor, Strikes: uint32(c.Strikes), Rest: c.Rest, Climb: c.Climb, Evidence: c.Evidence,
		})
	}
	return all
}

// Restore takes what a predecessor's Save returned.
func (r *Runner) Restore(saved []*pb.TrialCut) {
	var all []harm.Cut
	for _, c := range saved {
		all = append(all, harm.Cut{
			Plan: c.Plan, Version: c.Version, Level: c.Level, Harmful: c.Harmful, Floor: c.Floor, Strikes: int(c.Strikes), Rest: c.Rest, Climb: c.Climb, Evidence: c.Evidence,
		})
	}
	r.trial.Restore(all)
	r.publish()
}

// Convicted describes the cuts for operators. Each is for every endpoint.
func (r *Runner) Convicted() (all []*pb.CutStatus) {
	for _, c := range r.trial.Levels() {
		if c.Strikes == 0 {
			continue
		}
		s := &pb.CutStatus{Plan: c.Plan, State: "growing", Evidence: c.Evidence, Share: c.Level}
		if c.Rest > 0 {
			s.State, s.NextTryS = "resting", math.Ceil(c.Rest*harm.Slice.Seconds())
		}
		all = append(all, s)
	}
	return all
}
