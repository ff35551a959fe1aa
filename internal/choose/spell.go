package choose

import (
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
)

// A spell is a short time in which no client starts extra work. Requests that begin
// in it and beside it show what extra work costs baseline, wherever that cost arises.
//
// These are in lengths of the spell, from its start. Work that began earlier has ended
// by quietFrom, and requests that begin after quietTo meet the work that follows.
// SpellFlank is how far the requests that they are compared with reach to either side.
const (
	quietFrom, quietTo = 0.25, 0.875
	spellMargin        = 0.25
	SpellFlank         = 1.5

	// QuietSpan and ActiveSpan are how long each kind of request is counted for.
	QuietSpan  = quietTo - quietFrom
	ActiveSpan = 2 * (SpellFlank - spellMargin)
)

// Spell is the quiet spell that a request's baseline is evidence for. The zero value is none.
type Spell struct {
	// StartMs names the spell.
	StartMs int64
	// Quiet says that the request began in the spell, not beside it.
	Quiet bool
}

// clockMs reads the lease's clock, in Unix milliseconds.
func (v *view) clockMs(now mono.Time) int64 {
	return v.unixMs + int64(now.Sub(v.unixAt)/time.Millisecond)
}

// spellAt places a request among the spells of the terms, and says whether it must do without extra work.
func (v *view) spellAt(now mono.Time) (s Spell, barred bool) {
	for _, spell := range v.terms.terms.Spells {
		switch at := float64(v.clockMs(now)-spell.StartMs) / float64(spell.LengthMs); {
		case at >= quietFrom && at < quietTo:
			return Spell{spell.StartMs, true}, true
		case at >= -spellMargin && at < 1+spellMargin:
			return Spell{}, at >= 0 && at < 1
		case at >= -SpellFlank && at < 1+SpellFlank:
			return Spell{spell.StartMs, false}, false
		}
	}
	return Spell{}, false
}
