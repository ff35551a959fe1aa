package lease

import "github.com/lanternfeed/ebb/internal/base/mono"

// Allowance is what the leader allows one gate or relay.
type Allowance struct {
	Share         float64
	Stopped       bool
	StoppedPlans  []string
	StoppedZones  []string
	Opportunistic bool
	Slices        map[string]float64
	// Brief is the part of each of a relay's slices that lasts only BriefFor.
	Brief map[string]float64
	// ExtendOnly marks the allowance of a leader whose predecessor's leases may
	// still run. The gate keeps what it holds, up to Slices, and gains nothing.
	ExtendOnly bool
	// Horizon, unless it is zero, lets a gate under ExtendOnly keep lapsed slices
	// too, if their grant is not before it. Nobody else has been given those.
	Horizon Version
}

// Holding is a gate's or a relay's side of a lease. The zero value holds nothing.
type Holding struct {
	Holder
	grant     Grant
	brief     map[string]float64
	briefEnds mono.Time
}

// Accept is Holder.Accept for an offer that comes with an allowance.
//
// The gate itself enforces ExtendOnly, because the slice that it presented may
// have shrunk or expired since, and the predecessor given the rest to another.
func (h *Holding) Accept(now mono.Time, o Offer, a Allowance) bool {
	var held map[string]float64
	if last := h.Version(); h.Left(now) > 0 || a.Horizon != (Version{}) && !last.Before(a.Horizon) && last.Before(o.Version) {
		held = h.Extendable(now)
	}
	if !h.Holder.Accept(now, o) {
		return false
	}
	slices := a.Slices
	if a.ExtendOnly {
		slices = make(map[string]float64, len(a.Slices))
		for name, rate := range a.Slices {
			slices[name] = min(rate, held[name])
		}
	}
	h.grant = Grant{Expires: h.Expires(), Share: a.Share, Stopped: a.Stopped, StoppedPlans: a.StoppedPlans, StoppedZones: a.StoppedZones, Opportunistic: a.Opportunistic, Slices: slices}
	h.brief, h.briefEnds = a.Brief, h.sent[o.Request%remembered].Add(BriefFor)
	return true
}

// Grant is the last grant accepted, which may have expired.
func (h *Holding) Grant() Grant { return h.grant }

// Held returns the unexpired slices.
func (h *Holding) Held(now mono.Time) map[string]float64 {
	if h.Left(now) == 0 {
		return nil
	} else if now >= h.briefEnds {
		return less(h.grant.Slices, h.brief)
	}
	return h.grant.Slices
}

// Extendable returns the slices that a new leader could extend, which may have expired.
func (h *Holding) Extendable(now mono.Time) map[string]float64 {
	if now.Sub(h.briefEnds) < briefGrace {
		return h.grant.Slices
	}
	return less(h.grant.Slices, h.brief)
}

// Slice returns one unexpired slice, with or without its brief part.
func (h *Holding) Slice(now mono.Time, name string, withBrief bool) float64 {
	switch {
	case h.Left(now) == 0:
		return 0
	case withBrief && now < h.briefEnds:
		return h.grant.Slices[name]
	}
	return h.grant.Slices[name] - h.brief[name]
}
