package policy

import "testing"

func TestASentenceShowsTheUnnamedSegment(t *testing.T) {
	if got := (cause{"value", "", "Harm in segment %s."}).sentence(); got != `Harm in segment "".` {
		t.Error(got)
	}
}
