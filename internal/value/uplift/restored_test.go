package uplift_test

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/value/uplift"
)

func TestOnlyRecordsFromAfterARestoreAcquitAPlan(t *testing.T) {
	t.Parallel()
	for _, gain := range []float64{1, -1} {
		s := newStream(1, false, 1)
		acquitted := func() (ofHarm, ofGuardrail bool) {
			var saved uplift.Estimator
			if data, err := s.MarshalBinary(); err != nil || saved.UnmarshalBinary(data) != nil {
				t.Fatal("it cannot be saved")
			}
			verdicts := saved.Clone().Guardrails(map[string]float64{"p": 0.1})
			return !find(t, saved.Clone(), "s", "p").Unproven, len(verdicts) > 0 && verdicts[0].Kept
		}
		s.run(60)
		if ofHarm, ofGuardrail := acquitted(); !ofHarm || !ofGuardrail {
			t.Fatal("the backup proves no gain")
		}
		s.Restored()
		if ofHarm, ofGuardrail := acquitted(); ofHarm || ofGuardrail {
			t.Errorf("the backup alone acquits it of harm: %v, and of a broken guardrail: %v", ofHarm, ofGuardrail)
		}
		s.gain = gain
		s.run(30)
		if ofHarm, ofGuardrail := acquitted(); ofHarm != (gain > 0) || ofGuardrail != (gain > 0) {
			t.Errorf("a gain of %g acquits it of harm: %v, and of a broken guardrail: %v", gain, ofHarm, ofGuardrail)
		}
	}
}
