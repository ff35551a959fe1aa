package proxy

import (
	"context"
	"errors"
	"time"

	"github.com/lanternfeed/ebb/internal/host/ration"
)

const (
	// A health check may take a worker, or run the model. So one that passes is followed by a rest of
	// restFactor times its length, from probeEvery to rarestProbe.
	probeEvery, rarestProbe, restFactor = 250 * time.Millisecond, time.Minute, 100
	// A failed call brings the next probe forward, to a rest of probeGap, or of a tenth of the usual one.
	probeGap = 10 * time.Millisecond
	// leastPatience is the shortest time limit of a probe.
	leastPatience = 2 * time.Second
	// checkWait is how long a caller waits for its probe, which may be in baseline's queue. The kubelet allows a second.
	checkWait = 500 * time.Millisecond
)

// errUnprobed is a probe that says nothing of the backend's health.
var errUnprobed = errors.New("the backend was not probed")

// finding is what came of one turn of the prober.
type finding struct {
	skipped bool
	// err is why the backend must get no extra work. It may be alive, and so fit for baseline, all the same.
	err             error
	timedOut, alive bool
	// The next turn is after rest, after leastRest if a call fails, or when a caller asks.
	rest, leastRest time.Duration
}

// prober fits probes to what they cost the backend, and to how long its calls take. It is not safe for concurrent use.
type prober struct {
	*Proxy
	// sick is whether the last probe that was answered failed, and passed whether any has not.
	sick, passed bool
	took         time.Duration // the last probe
}

// probeTicket lets in a probe for a caller of Check, who would have made it without Ebb. Where there is baseline,
// any other is a part of extra work: it is made only for that, and keeps to the same headroom.
func (p *Proxy) probeTicket() (_ ration.Ticket, ok bool) {
	switch {
	case p.watcher.isAsked():
		return p.headroom.Check(time.Now()), true
	case p.isShared() && p.extra.Load() == 0 && !p.watcher.isInDoubt():
		return ration.Ticket{}, false
	}
	return p.headroom.Probe(time.Now())
}

func (p *prober) probe(ctx context.Context) finding {
	skipped := finding{skipped: true, rest: probeEvery, leastRest: probeGap}
	ticket, ok := p.probeTicket()
	if !ok {
		return skipped
	}
	defer time.AfterFunc(slotLag, func() { ticket.End(time.Now(), ration.Unknown) })
	p.watcher.doubt.Store(false)
	well := p.passed && !p.sick
	patience, crowded, began := p.patience(well), p.isFilledByExtraWork(), time.Now()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := p.backend.probe(ctx)
	if errors.Is(err, errUnprobed) {
		return skipped
	}
	before := p.took
	p.took = time.Since(began)
	found := finding{err: err, rest: max(p.took, probeEvery), leastRest: max(p.took, probeGap)}
	switch {
	case err == nil:
		p.sick, p.passed, found.alive = false, true, true
		cost := min(p.took, before) // One slow probe says more of the moment than of the check.
		found.rest = min(max(restFactor*cost, probeEvery), rarestProbe)
		found.leastRest = min(max(restFactor/10*cost, probeGap), rarestProbe)
	case p.took >= patience: // It may be waiting in baseline's queue.
		found.timedOut, found.alive = true, well && p.baseline != nil && p.baseline.calls.AnsweredWithin(patience)
	case crowded && outcomeOf(err) != ration.Unknown: // Extra work stops, so it cannot be why the next is refused.
		found.alive = well
	default:
		p.sick = true
	}
	return found
}

// patience is a probe's time limit. A check that has outlasted it gets twice as long, so one that is merely slow passes in the end.
func (p *prober) patience(well bool) time.Duration {
	slowest := max(p.took, p.slowest.get())
	if b := p.baseline; b != nil {
		slowest = max(slowest, b.slowest.get())
		if well && b.slowest.get() == 0 && b.calls.Working() > 0 { // It may wait behind baseline's first calls, of any length.
			slowest = p.cfg.Timeout
		}
	}
	return max(min(2*slowest, p.cfg.Timeout), leastPatience)
}

// isFilledByExtraWork reports whether extra work has a slot of a backend that has no other free.
func (p *Proxy) isFilledByExtraWork() bool {
	extra := int(p.extra.Load())
	return p.baseline != nil && extra > 0 && extra+p.baseline.calls.Open() >= p.cfg.Gate.Slots
}
