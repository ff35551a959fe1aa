package front

import (
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/ebbtest"
)

func TestAPageThatRebindsItsNameGetsBaseline(t *testing.T) {
	backend := serveHTTP(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "light") })
	_, addr := startFront(t, backend, ebbtest.Enhanced(t, "heavy", heavy), func(f *Front) {
		f.Routes = must(ParseRoutes([]string{"/predict plan=heavy pool=model", "GET /predict plan=heavy pool=model"}))
	})
	for head, rebound := range map[string]bool{
		"POST /predict HTTP/1.1\r\nHost: page.example:7430\r\nOrigin: http://page.example:7430": true,
		"GET /predict HTTP/1.1\r\nHost: page.example:7430":                                      true,
		"POST /predict HTTP/1.1\r\nHost: model.internal":                                        false,
		"POST /predict HTTP/1.1\r\nHost: localhost:7430\r\nOrigin: http://localhost:7430":       false,
		"GET /predict HTTP/1.1\r\nHost: [::1]:7430":                                             false,
	} {
		w := wire{caller: must(net.Dial("tcp", addr))}
		_, _ = io.WriteString(w.caller, head+"\r\n\r\n")
		if _, h, body := w.answer(t); (body == "light") != rebound || strings.Contains(h.Get(errorHeader), "rebinding") != rebound {
			t.Errorf("%q: %v %q", head, h, body)
		}
		w.caller.Close()
	}
}

func TestARefusalSaysThatTheBackendClosesBehindIt(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of a close that is unread")
	}
	const refused = "HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n"
	backend := listen()
	defer backend.Close()
	_, addr := startFront(t, backend.Addr().String(), ebbtest.Baseline(t), func(f *Front) { f.abrupt.within = patience })
	for i := range habit + 1 {
		known := i == habit
		w := wire{caller: must(net.Dial("tcp", addr))}
		_, _ = io.WriteString(w.caller, emptyPost)
		w.server = must(backend.Accept())
		w.expect(t, emptyPost)
		if _, _ = io.WriteString(w.server, refused); known {
			time.AfterFunc(2*endWait, func() { w.server.Close() })
		}
		if closing, h, _ := w.answer(t); closing != known {
			t.Errorf("known to close: %v, and the answer has %v", known, h)
		}
		w.server.Close()
		_, _ = io.ReadAll(w.caller)
		w.caller.Close()
	}
}
