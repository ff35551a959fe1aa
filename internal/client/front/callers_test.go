package front

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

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
