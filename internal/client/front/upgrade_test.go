package front

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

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

func TestBytesAheadOfAnUpgradesAnswerWaitForNothing(t *testing.T) {
	const grant, later = "HTTP/1.1 101 OK\r\n\r\n", " HTTP/1.1\r\n"
	for _, ask := range []string{askUpgrade, "CONNECT a:1 HTTP/1.1\r\nHost: a:1\r\n\r\n"} {
		for _, early := range []string{"\x16hello", "hello", "SSH-2.0-x\r\n"} {
			w := connect(t, ebbtest.Baseline(t), ask+early)
			w.expect(t, ask+early)
			_, _ = io.WriteString(w.server, grant)
			_, _ = io.ReadFull(w.caller, make([]byte, len(grant)))
			_, _ = io.WriteString(w.caller, later)
			w.expect(t, later)
		}
	}
}

func hasty(f *Front) { f.grantWithin = time.Millisecond }

func TestARequestAheadOfAnUpgradesAnswerReachesABackendThatWaitsForIt(t *testing.T) {
	for _, ask := range []string{askUpgrade, "CONNECT a:1 HTTP/1.1\r\nHost: a:1\r\n\r\n"} {
		const grant = "HTTP/1.1 101 OK\r\n\r\n"
		w := connect(t, ebbtest.Baseline(t), ask+plainGet, hasty)
		w.expect(t, ask+plainGet)
		_, _ = io.WriteString(w.server, grant+lightAnswer)
		w.server.Close()
		if got, err := io.ReadAll(w.caller); string(got) != grant+lightAnswer {
			t.Errorf("the caller got %q: %v", got, err)
		}
	}
}

func TestARequestAheadOfAnUpgradesAnswerWaitsASecondByDefault(t *testing.T) {
	t.Parallel()
	asShipped := func(f *Front) { f.grantWithin = New(f.Config).grantWithin }
	began := time.Now()
	w := connect(t, ebbtest.Baseline(t), askUpgrade+plainGet, asShipped)
	w.expect(t, askUpgrade+plainGet)
	if waited := time.Since(began); waited < time.Second || w.front.grantWithin != time.Second {
		t.Errorf("it came after %v, with a wait of %v", waited, w.front.grantWithin)
	}
}

func TestARequestThatWentAheadOfASlowRefusalIsAnsweredAndForgesNothing(t *testing.T) {
	w := connect(t, ebbtest.Baseline(t), askUpgrade+plainGet, hasty)
	w.expect(t, askUpgrade+plainGet)
	for range 2 {
		_, _ = io.WriteString(w.server, lightAnswer)
		w.wantKept(t, "light")
	}
	w.send(strings.Replace(emptyPost, "Host", "Ebb-Extra: 1\r\nHost", 1))
	if got, _ := io.ReadAll(w.server); len(got) > 0 {
		t.Errorf("the backend got %q", got)
	}
}

func TestNoPatienceLetsOneOfEbbsHeadersAheadOfAnUpgradesAnswer(t *testing.T) {
	behind := strings.Replace(emptyPost, "Host", "Ebb-Extra: 1\r\nHost", 1)
	for _, cut := range []int{0, strings.Index(behind, "Ebb"), strings.Index(behind, ": 1")} {
		w := connect(t, ebbtest.Baseline(t), askUpgrade+behind[:cut], hasty)
		w.expect(t, askUpgrade+behind[:cut])
		w.send(behind[cut:])
		time.Sleep(10 * time.Millisecond) // for bytes that must not come
		_, _ = io.WriteString(w.server, lightAnswer)
		if got, _ := io.ReadAll(w.server); len(got) > 0 {
			t.Errorf("after %q the backend got %q", behind[:cut], got)
		}
	}
}

func TestADeclinedUpgradeEndsItsConnectionSoThatNoRequestGoesUnread(t *testing.T) {
	w := connect(t, ebbtest.Baseline(t), strings.Replace(askUpgrade, "Host", "Ebb-User: u\r\nHost", 1))
	w.expect(t, askUpgrade)
	_, _ = io.WriteString(w.server, lightAnswer)
	if closing, h, body := w.answer(t); !closing || body != "light" {
		t.Errorf("%v %q, and it says close: %v", h, body, closing)
	}
}

func TestAnOfferOfHTTP2CostsNoPlan(t *testing.T) {
	const offer = "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAEAAEAA\r\nHost"
	w := connect(t, ebbtest.Enhanced(t, "heavy", heavy), strings.Replace(emptyPost, "Host", offer, 1))
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	w.wantKept(t, "heavy:")
}

func TestARequestBehindAnUpgradeIsSentOnlyAsPartOfTheNewProtocol(t *testing.T) {
	const grant = "HTTP/1.1 101 OK\r\n\r\n"
	behind := strings.Replace(emptyPost, "Host", "Ebb-User: u\r\nHost", 1)
	for _, answer := range []string{grant, lightAnswer} {
		w := connect(t, ebbtest.Baseline(t), askUpgrade+behind)
		_ = w.caller.(*net.TCPConn).CloseWrite()
		w.expect(t, askUpgrade)
		_, _ = io.WriteString(w.server, answer)
		// Its first few bytes may go before it is known for a request.
		if got, _ := io.ReadAll(w.server); answer == grant && string(got) != behind || answer != grant && !strings.HasPrefix("POST /predict", string(got)) {
			t.Errorf("after %q the backend got %q", answer, got)
		}
	}
}

func TestNoHeaderBehindADeclinedUpgradeIsSentWhereverItsRequestIsCut(t *testing.T) {
	behind := strings.Replace(emptyPost, "Host", "eBb-User: u\r\nHost", 1)
	firstLine, _, _ := strings.Cut(behind, "\n")
	for cut := range len(behind) {
		w := connect(t, ebbtest.Baseline(t), askUpgrade+behind[:cut])
		w.expect(t, askUpgrade)
		time.Sleep(2 * time.Millisecond) // Usually the front has read each piece by then. Either order is fair.
		_ = w.send(behind[cut:]).caller.(*net.TCPConn).CloseWrite()
		time.Sleep(2 * time.Millisecond)
		_, _ = io.WriteString(w.server, lightAnswer)
		if got, _ := io.ReadAll(w.server); !strings.HasPrefix(firstLine, string(got)) {
			t.Errorf("cut after %q, the backend got %q", behind[:cut], got)
		}
	}
}

func TestAnInterimAnswerGrantsNoUpgrade(t *testing.T) {
	ask := strings.Replace(askUpgrade, "GET /ws", "POST /predict", 1)
	for _, interim := range []string{"HTTP/1.1 100 Continue\r\n\r\n", "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"} {
		w := connect(t, ebbtest.Baseline(t), ask)
		w.expect(t, ask)
		_, _ = io.WriteString(w.server, interim)
		if got := must(io.ReadAll(io.LimitReader(w.caller, int64(len(interim))))); string(got) != interim {
			t.Errorf("the caller got %q", got)
		}
		_, _ = io.WriteString(w.server, lightAnswer)
		if closing, h, _ := w.answer(t); !closing || h.Get(labelHeader) != "baseline" || h.Get(errorHeader) == "" {
			t.Errorf("%v, and it says close: %v", h, closing)
		}
		_ = w.send(strings.Replace(emptyPost, "Host", "Ebb-User: u\r\nHost", 1)).caller.(*net.TCPConn).CloseWrite()
		if got, _ := io.ReadAll(w.server); len(got) > 0 {
			t.Errorf("after %q the backend got %q", interim, got)
		}
	}
}

func TestAnOfferOfTLSCostsNoPlan(t *testing.T) {
	w := connect(t, ebbtest.Enhanced(t, "heavy", heavy), strings.Replace(emptyPost, "Host", "Connection: Upgrade\r\nUpgrade: TLS/1.2\r\nHost", 1))
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	w.wantKept(t, "heavy:")
}

func TestTheBodyOfARequestForAnUpgradeWaitsForNothing(t *testing.T) {
	for _, body := range []string{"Content-Length: 9\r\nUpgrade: a\r\n\r\n HTTP/1.1", "Transfer-Encoding: chunked\r\nUpgrade: a\r\n\r\n9\r\n HTTP/1.1\r\n0\r\n\r\n"} {
		request := "POST / HTTP/1.1\r\nHost: a\r\n" + body
		connect(t, nil, request).expect(t, request)
	}
}
