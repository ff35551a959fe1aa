package services

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// This test is expected to fail. It asks for what version 0.5 did: journal/changed-tests-of-0.6.md.
func TestAVerdictLeavesLittleHarm(t *testing.T) {
	w := limitedWorld(t)
	w.failOver()
	w.setClock()
	w.run(5 * time.Second)
	w.run(5 * time.Second)
	attempts := w.tenants[0].attempts
	knownbug.MayShow(t, attempts > 30, fmt.Sprintf("%.0f attempts a second slow baseline by %.1f%%", attempts, attempts/10))
}
