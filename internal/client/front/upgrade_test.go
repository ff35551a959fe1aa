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

func TestBytesAheadOfAnUpgradesAnswerWaitForNothing(t *testing.T) {
	const grant, later = "HTTP/1.1 101 OK\r\n\r\n", " HTTP/1.1\r\n"
	for _, ask := range []string{askUpgrade, "CONNECT a:1 HTTP/1.1\r\nHost: a:1\r\n\r\n"} {
		for _, early := range []string{"\x16hello", "hello", "SSH-2.0-x\r\n", "saw GET / HTTP/1.1\nEnd", emptyPost, emptyPost + "hello"} {
			w := connect(t, ebbtest.Baseline(t), ask+early)
			w.expect(t, ask+early)
			_, _ = io.WriteString(w.server, grant)
			_, _ = io.ReadFull(w.caller, make([]byte, len(grant)))
			_, _ = io.WriteString(w.caller, later)
			w.expect(t, later)
		}
	}
}

func TestARequestBehindAnUpgradeLosesEbbsLinesWhereverItIsCut(t *testing.T) {
	pieces := []string{"POST /predict HTTP/1.1\r\nHost: a\r\n", "eBb-User: u\r\n", "Etag: 1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n", "Ebb-Size: 1\r\n", "\r\n"}
	sent, want := askUpgrade+strings.Join(pieces, ""), askUpgrade+pieces[0]+pieces[2]+pieces[4]
	for cut := range len(sent) {
		var got strings.Builder
		h := &http1{pair: &pair{Front: New(Config{})}, exchanges: make(chan *exchange, 2), heads: hold}
		h.inHand.of = &h.load
		h.requests = newTap(io.MultiReader(strings.NewReader(sent[:cut]), strings.NewReader(sent[cut:])), &got)
		for h.passRequest() {
		}
		if len(h.exchanges) != 2 || got.String() != want {
			t.Fatalf("cut after %q, the backend got %q", sent[:cut], got.String())
		}
	}
}
