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
