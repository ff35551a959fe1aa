package controller

import (
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/control/directory"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestRelaysAttachUpToTheLimit(t *testing.T) {
	b := &switchboard{greeting: func() *ebbv1.FromController { return &ebbv1.FromController{} }, directory: directory.New(0), relays: map[*relay]struct{}{}}
	for i := range MaxRelays + 1 {
		if _, _, err := b.attach(&relay{out: make(chan *ebbv1.FromController, 1)}); (err == nil) != (i < MaxRelays) {
			t.Fatalf("relay %d: %v", i+1, err)
		}
	}
}

func TestOnlyAStopMayPassTheLimitsOnAuthorAndReason(t *testing.T) {
	for _, kind := range []ebbv1.ChangeKind{ebbv1.ChangeKind_CHANGE_KIND_RESUME, ebbv1.ChangeKind_CHANGE_KIND_STOP} {
		for _, over := range []struct{ who, why int }{{0, 0}, {1, 0}, {0, 1}} {
			req := &ebbv1.ChangeRequest{Id: 1, Kind: kind, Who: strings.Repeat("a", maxWho+over.who), Why: strings.Repeat("b", maxWhy+over.why)}
			err := checkChange(req)
			if taken := over.who+over.why == 0 || kind == ebbv1.ChangeKind_CHANGE_KIND_STOP; taken != (err == nil) || taken && len(req.Who+req.Why) != maxWho+maxWhy {
				t.Errorf("%v, %+v over: %v, and %d and %d bytes are kept", kind, over, err, len(req.Who), len(req.Why))
			}
		}
	}
}
