package binning_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/value/feature"
)

func TestEndpointsHaveFeaturesUpToTheLimit(t *testing.T) {
	const limit = 16 // as docs/features.md says
	l := newLeader(1)
	for range 600 {
		l.now = l.now.Add(100 * time.Millisecond)
		for endpoint := range limit + 1 {
			l.Survey(l.now, strconv.Itoa(endpoint), []feature.Feature{feature.Number("age", l.random.Float64())})
		}
	}
	if got := len(l.Terms(func(string) bool { return true })); got != limit {
		t.Errorf("%d endpoints have features, want %d", got, limit)
	}
}
