package ledgerclient

import (
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestATokenThatIsTooLongForAnOldLedgerIsSentAgain(t *testing.T) {
	name := strings.Repeat("n", token.MaxName)
	long := token.NewSigner([]byte("key")).Issue(token.Assignment{Segment: name, Plan: name, Version: name, SampleRate: 1}, "user")
	for signed, again := range map[string]bool{long: true, "nonsense": false} {
		if refusal := Refusal(Understood(Entry(signed, "", 1), ebbv1.EntryStatus_ENTRY_STATUS_MALFORMED)); MayPass(refusal) != again {
			t.Errorf("a token of %d characters gets %v", len(signed), refusal)
		}
	}
}
