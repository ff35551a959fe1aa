package controller

import (
	"strings"
	"testing"
	"unicode/utf8"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAStopIsNeverRefusedOverWhoOrWhy(t *testing.T) {
	for kind, refused := range map[ebbv1.ChangeKind]bool{ebbv1.ChangeKind_CHANGE_KIND_STOP: false, ebbv1.ChangeKind_CHANGE_KIND_RESUME: true} {
		req := &ebbv1.ChangeRequest{Id: 1, Kind: kind, Who: strings.Repeat("on\ncall", 100), Why: strings.Repeat("€", 1000)}
		if err := checkChange(req); (err != nil) != refused || !utf8.ValidString(req.GetWhy()) || !strings.HasPrefix(req.GetWhy(), "€€") {
			t.Errorf("%v: %v, with a reason of %d bytes", kind, err, len(req.GetWhy()))
		}
	}
}
