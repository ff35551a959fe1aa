package statusview_test

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/ops/statusview"
)

func TestBytesThatAreNotTextAreQuoted(t *testing.T) {
	if got, want := statusview.Printable("\x9b2J\xffx"), `"\x9b2J\xffx"`; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
