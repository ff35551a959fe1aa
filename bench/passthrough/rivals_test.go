package passthrough

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/host/conduit/difftest"
)

var differ = flag.Bool("differ", false, "play the differential cases, which the rivals fail")

func (d design) before(t testing.TB, backend string, h2 bool) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d(l, backend, h2))
	return l.Addr().String()
}

func TestWhetherTheEndsCanTell(t *testing.T) {
	if !*differ {
		t.Skip("needs -differ")
	}
	for name, d := range designs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			difftest.Run(t, func(t *testing.T, backend string, h2 bool) string { return d.before(t, backend, h2) })
		})
	}
}

// BenchmarkEcho times one request of 1 KiB at a time, with caller, proxy and backend in this process.
func BenchmarkEcho(b *testing.B) {
	for version, h2 := range []bool{false, true} {
		backend := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			_, _ = w.Write(body)
		}))
		protocols := new(http.Protocols)
		protocols.SetHTTP1(!h2)
		protocols.SetUnencryptedHTTP2(h2)
		backend.Config.Protocols = protocols
		backend.Start()
		defer backend.Close()
		for _, name := range append(slices.Sorted(maps.Keys(designs)), "direct") {
			b.Run(fmt.Sprint("http", version+1, "/", name), func(b *testing.B) {
				addr, body := backend.Listener.Addr().String(), make([]byte, 1024)
				if d := designs[name]; d != nil {
					addr = d.before(b, addr, h2)
				}
				client := &http.Client{Transport: &http.Transport{Protocols: protocols}}
				defer client.CloseIdleConnections()
				b.ReportAllocs()
				for b.Loop() {
					resp, err := client.Post("http://"+addr, "", bytes.NewReader(body))
					if err != nil {
						b.Fatal(err)
					}
					n, err := io.Copy(io.Discard, resp.Body)
					if _ = resp.Body.Close(); int(n) != len(body) {
						b.Fatal(n, err)
					}
				}
			})
		}
	}
}
