package choose

import (
	"math/bits"

	"github.com/lanternfeed/ebb/internal/value/token"
)

// sharing is a few live plans that one token can name, and that can therefore have the same requests as their controls.
type sharing struct {
	plans uint16
	names string
}

func (c *Compiled) compileSharing() {
	group := &sharing{}
	for set := c.live; set != 0 && c.terms.SharesControls; set &= set - 1 {
		i := bits.TrailingZeros16(set)
		p := &c.plans[i]
		if _, fits := token.AddSharing(group.names, p.Name, p.Version); !fits || bits.OnesCount16(group.plans) == token.MaxSharing {
			group = &sharing{}
		}
		group.names, _ = token.AddSharing(group.names, p.Name, p.Version) // A plan that does not fit stays alone.
		group.plans, p.sharing = group.plans|1<<i, group
	}
}

// contested reports whether several of the plans may win. Otherwise sharing gains too little to be worth a longer token.
func (s *sharing) contested(rivals uint16) bool {
	return s != nil && bits.OnesCount16(s.plans&rivals) > 1
}

// state takes the chance that each plan is attempted, and that the request becomes its control.
func (s *sharing) state(attempts, controls *planChances, candidate int, treated bool) (shared token.Shared) {
	var control float64
	for set := s.plans; set != 0; set &= set - 1 {
		control += controls[bits.TrailingZeros16(set)]
	}
	switch {
	case control < 1e-9:
	case treated:
		shared.Odds[0] = float32(attempts[candidate] / control)
	default:
		shared.Plans = s.names
		for i, set := 0, s.plans; set != 0; i, set = i+1, set&(set-1) {
			shared.Odds[i] = float32(attempts[bits.TrailingZeros16(set)] / control)
		}
	}
	return shared
}
