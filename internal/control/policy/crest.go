package policy

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// crest is the most requests a second of the last crestMemory. It keeps the readings that no later one has passed.
type crest []crestReading

type crestReading struct {
	at   mono.Time
	rate float64
}

func (c *crest) note(now mono.Time, rate float64) {
	*c = append(slices.DeleteFunc(*c, func(r crestReading) bool { return r.rate <= rate || now.Sub(r.at) > crestMemory }), crestReading{now, rate})
}

// lull is the latest rate as a share of the crest, less what chance adds to the greatest of many readings.
func (c crest) lull() float64 {
	if len(c) == 0 || c[len(c)-1].rate == 0 {
		return 1
	}
	latest, most := c[len(c)-1].rate, c[0].rate
	return latest / max(most-crestChance*math.Sqrt(most), most/2, latest)
}
