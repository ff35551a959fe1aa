package lease

import "github.com/lanternfeed/ebb/internal/base/mono"

// Allowance is what the leader allows one gate.
type Allowance struct {
	Share         float64
	Stopped       bool
	Opportunistic bool
	Slices        map[string]float64
	// ExtendOnly marks the allowance of a leader whose predecessor's leases may
	// still run. The gate keeps what it holds, up to Slices, and gains nothing.
	ExtendOnly bool
	// Horizon, unless it is zero, lets a gate under ExtendOnly keep lapsed slices
	// too, if their grant is not before it. Nobody else has been given those.
	Horizon Version
}

// Holding is a gate's side of a lease. The zero value holds nothing.
type Holding struct {
	Holder
	grant Grant
}

// Accept is Holder.Accept for an offer that comes with an allowance.
//
// The gate itself enforces ExtendOnly, because the slice that it presented may
// have shrunk or expired since, and the predecessor given the rest to another.
func (h *Holding) Accept(now mono.Time, o Offer, a Allowance) bool {
	held := h.Held(now)
	if last := h.Version(); a.Horizon != (Version{}) && !last.Before(a.Horizon) && last.Before(o.Version) {
		held = h.grant.Slices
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
	h.grant = Grant{Expires: h.Expires(), Share: a.Share, Stopped: a.Stopped, Opportunistic: a.Opportunistic, Slices: slices}
	return true
}

// Grant is the last grant accepted, which may have expired.
func (h *Holding) Grant() Grant { return h.grant }

// Held returns the unexpired slices.
func (h *Holding) Held(now mono.Time) map[string]float64 {
	if h.Left(now) == 0 {
		return nil
	}
	return h.grant.Slices
}
