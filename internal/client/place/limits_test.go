package place

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

func TestAnOrderListsShardsUpToTheLimits(t *testing.T) {
	const most, longest = lanewire.MaxShards, 128
	for _, c := range []struct {
		count, length int
		taken         bool
	}{{most, longest, true}, {most + 1, 1, false}, {most, longest + 1, false}} {
		o := Order{Shards: slices.Repeat([]string{strings.Repeat("s", c.length)}, c.count)}
		if err := o.Check(); (err == nil) != c.taken {
			t.Errorf("%d names of %d bytes: %v", c.count, c.length, err)
		}
	}
}
