package front

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/value/token"
)

func TestTheLongestTokenTakesNoHeadPastNginxsLimit(t *testing.T) {
	v := verdict{labels: labelsOf(ebb.Result[*answer]{Label: ebb.Baseline, Reason: "late", Plan: strings.Repeat("p", token.MaxName), Token: strings.Repeat("t", token.MaxLen)})}
	for own := 3000; own < 4000; own++ {
		head := http.Header{"Why": {strings.Repeat("a", own)}}
		v.addLabels(head)
		if size := len("HTTP/1.1 200 OK\r\n\r\n") + sizeOf(head, textPerField); size > maxHeadText {
			t.Fatalf("a header of %d bytes gives a head of %d", own, size)
		}
		if own == 3000 && head.Get(tokenHeader) == "" {
			t.Fatal("a token that fits was left out")
		}
	}
}

func TestAHeadHasItsTokenInBothArmsOrInNeither(t *testing.T) {
	for _, c := range []struct{ name, token, keptUpTo int }{{5, 156, 3750}, {token.MaxName, token.MaxLen, 3150}} {
		on, plan := new(route), strings.Repeat("p", c.name)
		holdout := labelsOf(ebb.Result[*answer]{Label: ebb.Baseline, Reason: "holdout", Token: strings.Repeat("t", c.token-10)})
		treated := labelsOf(ebb.Result[*answer]{Label: ebb.Baseline, Reason: "late", Plan: plan, Token: strings.Repeat("t", c.token)})
		on.noteLabels(treated)
		on.noteLabels(holdout)
		for own := 3000; own < 4080; own++ {
			hasToken := func(labels []label) bool {
				head := http.Header{"Why": {strings.Repeat("a", own)}}
				verdict{labels: labels, space: on.labelSpace()}.addLabels(head)
				return head.Get(tokenHeader) != ""
			}
			replaced := !on.labelSpace().isTight(http.Header{"Why": {strings.Repeat("a", own)}}, maxFieldBytes)
			if hasToken(holdout) != replaced || hasToken(treated) != replaced || own <= c.keptUpTo && !replaced {
				t.Fatalf("for %+v and a header of %d bytes: tokens %v and %v, and it may be replaced: %v", c, own, hasToken(holdout), hasToken(treated), replaced)
			}
		}
	}
}
