package services

import (
	"fmt"
	"testing"

	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/policy"
	"github.com/lanternfeed/ebb/internal/ops/config"
)

// BenchmarkDividing has 150 services share one full pool of 1,000 sites.
func BenchmarkDividing(b *testing.B) {
	key := policy.Shared{Pool: "model"}
	var users []*service
	for n := range 150 {
		uses := map[cells.Site]policy.Use{}
		for i := range 1000 {
			uses[cells.Site{Shard: fmt.Sprint(i)}] = policy.Use{Wants: float64(n) / 1000, Size: 0.001}
		}
		users = append(users, &service{
			config:  &config.Config{Services: []config.Service{{}}},
			out:     policy.Output{Uses: map[policy.Shared]map[cells.Site]policy.Use{key: uses}},
			portion: policy.Portion{Of: map[policy.Shared]float64{}, Sites: map[policy.Shared]map[cells.Site]float64{}},
		})
	}
	for b.Loop() {
		divideSites(0, key, users)
	}
}
