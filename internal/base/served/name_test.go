package served

import (
	"errors"
	"testing"
)

func TestANameClaimsAVersionOnlyForThePoolsThatStatedIt(t *testing.T) {
	for _, c := range [][3]string{{"", "", ""}, {"v1", "v1", "v1"}, {"", "v1", "b=v1"}, {"v1", "v2", "a=v1+b=v2"}, {"v2", "v1", "a=v2+b=v1"}} {
		var l Log
		if err := errors.Join(l.Note("b", c[1], nil), l.Note("a", c[0], nil)); err != nil || l.Name() != c[2] {
			t.Errorf("%q: got %q, %v", c, l.Name(), err)
		}
	}
}
