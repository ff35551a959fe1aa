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
)

// errUnprobed is a probe that says nothing of the backend's health.
var errUnprobed = errors.New("the backend was not probed")

// finding is what came of one turn of the prober.
type finding struct {
	skipped bool
	// err is why the backend must get no extra work. It may be alive, and so fit for baseline, all the same.
	err             error
	timedOut, alive bool
	// The next turn is after rest, or after leastRest if a call fails.
	rest, leastRest time.Duration
}

// prober fits probes to what they cost the backend, and to how long its calls take. It is not safe for concurrent use.
type prober struct {
	*Proxy
	// sick is whether the last probe that was answered failed, and passed whether any has not.
	sick, passed bool
	took         time.Duration // the last probe
}

func (p *prober) probe(ctx context.Context) finding {
	skipped := finding{skipped: true, rest: probeEvery, leastRest: probeGap}
	// A check that has outlasted its limit gets twice as long, so one that is merely slow passes in the end.
	patience := max(min(2*max(p.took, p.slowest.get(), p.slowestOfBaseline()), p.cfg.Timeout), leastPatience)
	ticket, hasRoom := p.headroom.Probe(time.Now())
	defer time.AfterFunc(slotLag, func() { ticket.End(time.Now(), ration.Unknown) })
	well := p.passed && !p.sick
	// With no headroom, a probe could get baseline refused. Its answers then show well enough that the backend lives.
	if !hasRoom && well && (time.Since(p.headroom.LastServed()) < patience || 2*p.baseline.calls.Open() > p.cfg.Gate.Slots && p.isAnswering(patience)) {
		return skipped
	}
	full := !hasRoom && p.baseline.calls.Open() >= p.cfg.Gate.Slots
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := p.backend.probe(ctx)
	if errors.Is(err, errUnprobed) || full && well && err != nil && outcomeOf(err) != ration.Unknown {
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
		found.timedOut, found.alive = true, well && p.isAnswering(patience)
	default:
		p.sick = true
	}
	return found
}

func (p *Proxy) slowestOfBaseline() time.Duration {
	if p.baseline == nil {
		return 0
	}
	return p.baseline.slowest.get()
}

// isAnswering reports whether baseline has had an answer in the last span, or has its first calls in progress, which may take up to the timeout.
func (p *Proxy) isAnswering(span time.Duration) bool {
	b := p.baseline
	return b != nil && (b.calls.AnsweredWithin(span) || b.slowest.get() == 0 && b.calls.Working() > 0)
}
