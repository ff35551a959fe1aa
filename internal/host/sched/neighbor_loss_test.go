package sched

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// This test is expected to fail: journal/bugs/bug-stolen-time-tests.md. A gate cannot tell such a loss from one that its extra work has doubled.
func TestALossThatExtraWorkAddsNothingToCostsLittle(t *testing.T) {
	var s starvation
	for range 300 {
		s.observe(s.at.Add(time.Second), 0.05)
	}
	knownbug.Shows(t, s.share() < 0.5, fmt.Sprintf("after five minutes of the same loss, the share is %v", s.share()))
}
