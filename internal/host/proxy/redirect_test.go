package proxy

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternfeed/ebb/transport"
)

func TestARedirectToTheBackendsOwnAddressStaysBehindTheProxy(t *testing.T) {
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", r.Header.Get("To"))
		w.WriteHeader(http.StatusTemporaryRedirect)
	}))
	defer backend.Close()
	b := newHTTPBackend(transport.Config{}, backend.Listener.Addr().String(), "")
	for to, want := range map[string]string{
		backend.URL + "/v2/a%2Fb?c": "/v2/a%2Fb?c",
		backend.URL + "//host/a":    backend.URL + "//host/a",
		backend.URL + "0/a":         backend.URL + "0/a",
	} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/predict", nil)
		r.Header.Set("To", to)
		if got, err := b.exchange(r); err != nil || got.header.Get("Location") != want {
			t.Errorf("a redirect to %s: got %v and %v, want %s", to, got.header, err, want)
		}
	}
}
