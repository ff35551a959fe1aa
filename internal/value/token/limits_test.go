package token

import (
	"strings"
	"testing"
)

func TestAnOutcomesNameIsTakenUpToTheLimit(t *testing.T) {
	if longest := strings.Repeat("n", MaxOutcomeName); !IsOutcomeName(longest) || IsOutcomeName(longest+"n") {
		t.Errorf("the limit is not %d bytes", MaxOutcomeName)
	}
}
