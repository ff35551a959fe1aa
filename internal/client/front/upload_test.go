package front

import (
	"io"
	"testing"

	"github.com/lanternfeed/ebb/ebbtest"
)

func TestACallerMayAwaitTheAnswerBeforeItSendsItsBody(t *testing.T) {
	for _, path := range []string{"/predict", "/order"} {
		head := "POST " + path + " HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\n"
		w := connect(t, ebbtest.Baseline(t), head)
		w.expect(t, head)
		_, _ = io.WriteString(w.server, lightAnswer)
		w.wantKept(t, "light")
		w.send("body").expect(t, "body")
	}
}
