package served

import (
	"strings"
	"testing"
)

func TestAVersionIsTakenUpToTheLimit(t *testing.T) {
	for _, n := range []int{MaxLength, MaxLength + 1} {
		if err := Check(strings.Repeat("v", n)); (err == nil) != (n <= MaxLength) {
			t.Errorf("%d bytes: %v", n, err)
		}
	}
}
