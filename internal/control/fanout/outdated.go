package fanout

import (
	"errors"
	"maps"
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The gap between a relay's refusals of one outdated client doubles from the first to the
// longest. Between them it stays connected, so that its records flow and a fleet of them
// does not keep dialling. It logs nothing within 30 s of its last warning, which after
// the relay's upgrade is the one about the restart.
const (
	firstWarningGap   = 35 * time.Second
	longestWarningGap = 30 * time.Minute
)

// warning is when an outdated client is next refused, on the relay's clock of time awake.
type warning struct{ next, gap time.Duration }

var (
	errOutdatedGate   = errors.New("this gate is older than the relay, so it gets no extra work and its server runs baseline only; upgrade the gate")
	errOutdatedClient = errors.New("this client is older than the relay, so it serves baseline only, though Record still works; upgrade the SDK")
)

// warnOutdated refuses an outdated client that serves requests, because a refusal is all
// that it will log. Such a client gets a lease with no terms and no gates, which allows
// no extra work. Its reports are dropped, as its requests are no demand that can be met.
func (r *Relay) warnOutdated(p *Peer, report *ebbv1.ClientReport) error {
	w, warned := r.warnings[p.place]
	if report.GetRequests() == 0 || r.awake < w.next || !warned && len(r.warnings) >= r.cfg.MaxPeers {
		return nil
	}
	gap := min(max(2*w.gap, firstWarningGap), longestWarningGap)
	r.warnings[p.place] = warning{next: r.awake + gap, gap: gap}
	return errOutdatedClient
}

func (r *Relay) forgetWarnings() {
	maps.DeleteFunc(r.warnings, func(_ uint64, w warning) bool { return r.awake-w.next > longestWarningGap })
}
