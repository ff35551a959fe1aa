package twin

import (
	"math"
	"slices"
)

const (
	// A signal's level and the gap between its arms follow about levelSpells spells, and its noise noiseSpells.
	levelSpells, noiseSpells = 8, 16
	// No spell is taken to favor one arm by more than mostOdds, as a logarithm.
	mostOdds = 4
)

// sizes are the effects that are bet on, in units of one spell's noise.
var sizes = [...]float64{0.4, 1, 3}

// bets try to tell a coin's tosses from one signal. Whatever else moves the signal, be it a neighbor, a hypervisor or
// baseline's own load, knows nothing of the coin. So a bet can be expected to gain only if extra work moves it too.
// The model below decides how fast it then gains, and has no part in that guarantee.
type bets struct {
	// level is the signal's rate with extra work, and gap how much lower it is without.
	level, gap float64
	// noise is the mean error of a spell, over the root of its length.
	noise float64
	// spells counts them all, and offs those with no extra work.
	spells, offs int
	// won is the logarithm of what each bet has gained since it was last at its lowest.
	won [len(sizes)]float64
}

// settle takes the signal's amount in a spell, less what extra work is allowed to add.
func (b *bets) settle(s toss, seconds, amount float64) {
	root := math.Sqrt(seconds)
	if b.noise > 0 {
		const deviations = 1.25 // in a mean error
		above := (amount - (b.level-s.offChance*b.gap)*seconds) / root / (deviations * b.noise)
		for i, size := range sizes {
			odds := math.Exp(min(max(size*(above+size*(0.5-s.offChance)), -mostOdds), mostOdds))
			gain := 1 / ((1-s.offChance)*odds + s.offChance)
			if !s.off {
				gain *= odds
			}
			b.won[i] = max(b.won[i]+math.Log(gain), 0)
		}
	}
	b.spells++
	miss, weight := amount-b.level*seconds, max(seconds, s.length.Seconds())
	if s.off {
		b.offs++
		miss += b.gap * seconds
		b.gap -= miss / weight / float64(min(b.offs+1, levelSpells))
	} else {
		b.level += miss / weight / float64(min(b.spells, levelSpells))
	}
	if b.spells > 1 {
		b.noise += (math.Abs(miss)/root - b.noise) / float64(min(b.spells-1, noiseSpells))
	}
}

func (b *bets) evidence() float64 { return slices.Max(b.won[:]) }

// forgive leaves no more than some evidence.
func (b *bets) forgive(most float64) {
	for i := range b.won {
		b.won[i] = min(b.won[i], most)
	}
}
