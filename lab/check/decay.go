package check

import (
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// decayLead is how shortly before an outage extra work must have been running for
// the outage to put decay to the test.
const decayLead = 2 * time.Second

// decay follows extra work through the outages that last longer than the limit.
type decay struct {
	exercised bool
	// longest is from an outage's start to the last extra work in it.
	longest time.Duration
	late    sample
}

// observe blames work on both its host and, if it has one, the client that served its request.
func (d *decay) observe(w *raw.Work, served *reply, outages scenario.Outages) {
	if len(outages) == 0 {
		return
	}
	d.follow(w, w.Host, outages.OfHost)
	if served != nil {
		d.follow(w, trace.ClientOf(w.Request)+int(served.diverted), outages.OfClient)
	}
}

func (d *decay) follow(w *raw.Work, who int, outageOf func(int, time.Duration) (start, end time.Duration, ok bool)) {
	start, end, cut := outageOf(who, w.Start)
	if !cut {
		start, end, cut = outageOf(who, w.Start+decayLead)
	}
	if !cut || end-start <= scenario.DecayLimit {
		return
	}
	since := w.Start - start
	d.exercised, d.longest = true, max(d.longest, since)
	if since > scenario.DecayLimit {
		d.late.note("host %d started work on request %d at %.2f s, after a fault at %.2f s", w.Host, w.Request, w.Start.Seconds(), start.Seconds())
	}
}

func (j *Judge) judgeDecay(r *report.Report) {
	var all decay
	for _, p := range j.pairs {
		all.exercised, all.longest = all.exercised || p.decay.exercised, max(all.longest, p.decay.longest)
		all.late.add(p.decay.late)
	}
	r.DecayS = report.Number(all.longest.Seconds())
	switch {
	case all.late.count > 0:
		rule(r, report.Decay, report.Broken, "Extra work went on for %.2f s without the control plane. First, %s.", r.DecayS, all.late.first)
	case all.exercised:
		rule(r, report.Decay, report.Hold, "The last extra work started %.2f s after the control plane was lost; the limit is 5 s.", r.DecayS)
	default:
		r.DecayS = worst()
		rule(r, report.Decay, report.NotExercised, "Nothing that did extra work lost the control plane for over 5 s.")
	}
}
