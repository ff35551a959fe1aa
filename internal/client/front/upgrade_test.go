package front

import (
	"io"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/ebbtest"
)

const askUpgrade = "GET /ws HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\n\r\n"

func TestAnotherProtocolsFirstBytesWaitForNoLine(t *testing.T) {
	for ask, grant := range map[string]string{
		askUpgrade: "HTTP/1.1 101 OK\r\n\r\n",
		"CONNECT a:1 HTTP/1.1\r\nHost: a:1\r\n\r\n": "HTTP/1.1 200 OK\r\n\r\n",
	} {
		for _, early := range []string{"", "early"} {
			w := connect(t, ebbtest.Baseline(t), ask+early)
			w.expect(t, ask)
			_, _ = io.WriteString(w.server, grant)
			_, _ = io.ReadFull(w.caller, make([]byte, len(grant)))
			_, _ = io.WriteString(w.caller, "A")
			w.expect(t, early+"A")
		}
	}
}

func TestARequestBehindADeclinedUpgradeIsStillRead(t *testing.T) {
	w := connect(t, ebbtest.Baseline(t), askUpgrade+strings.Replace(emptyPost, "Host", "Ebb-User: u\r\nHost", 1))
	w.expect(t, askUpgrade)
	_, _ = io.WriteString(w.server, lightAnswer)
	w.expect(t, emptyPost)
}
