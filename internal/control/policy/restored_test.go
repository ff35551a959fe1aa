package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// This is expected to fail: journal/bugs/bug-restored-bias-lifts-provisional-withdrawal.md.
func TestLopsidedOutcomesInABackupEndNoLaterWithdrawal(t *testing.T) {
	backup, random := uplift.New(false), rand.New(rand.NewPCG(1, 1))
	for now := time.Duration(0); now < 30*time.Second; now += time.Second / 400 {
		a := token.Assignment{Segment: "rich", Plan: "big", Probability: 0.5, SampleRate: 1, Issued: int64(now / time.Second), Treated: random.IntN(2) == 0}
		a.Delivered = a.Treated
		backup.Observe(now, &uplift.Record{Assignment: a, First: true})
		if !a.Treated || random.IntN(2) == 0 { // Half of the enhanced replies' outcomes are lost.
			backup.Observe(now, &uplift.Record{Assignment: a, HasOutcome: true, Outcome: random.Float64()})
		}
	}
	w, harm := withModels(t, twoModels), bigIn("rich", -2, -1)
	harm.Suspect = true
	if w.hear(harm); !w.withdrawn("rich") {
		t.Fatal("the plan is not withdrawn")
	}
	backup.Restored()
	w.hear(backup.Estimates().Estimates...)
	knownbug.Shows(t, !w.withdrawn("rich"), "the backup alone brings the plan back")
}
