package front

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// These are the ways in which one call has spoiled others, or has fared worse than it would directly.

func postOf(path string, size int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, size, strings.Repeat("x", size))
}

func awaitNoCallers(t *testing.T, f *Front) {
	t.Helper()
	eventually(t, "the end of every caller's connection", func() bool {
		for range f.visitors.Range {
			return false
		}
		return true
	})
}

func TestNoBackendConnectionCarriesTwoCallersRequests(t *testing.T) {
	_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
		for in, first := bufio.NewReader(server), ""; ; {
			r, err := http.ReadRequest(in)
			if err != nil {
				return
			}
			if first == "" {
				first = r.Host
			} else if r.Host != first {
				t.Errorf("%s %s of connection %s followed a request of %s", r.Method, r.URL, r.Host, first)
			}
			_, _ = io.WriteString(server, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
		}
	}), holding(t, 3*settleTime, stuck))
	var callers sync.WaitGroup
	for seed := range uint64(4) {
		callers.Go(func() {
			rnd := rand.New(rand.NewPCG(seed, 0))
			for conn := range 10 {
				for w, closed := caller(t, addr), false; !closed; {
					time.Sleep(time.Duration(rnd.IntN(3)) * settleTime)
					start, wish := []string{"POST /predict", "POST /order", "GET /", "HEAD /"}[rnd.IntN(4)], []string{"close", "keep-alive"}[min(rnd.IntN(5), 1)]
					closed, _, _ = w.send(fmt.Sprintf("%s HTTP/1.1\r\nHost: %d.%d\r\nConnection: %s\r\n\r\n", start, seed, conn, wish)).answer(t)
				}
			}
		})
	}
	callers.Wait()
}

// The backend reads no body, and answers HEAD with one. Neither can do harm directly, since the caller closes.
func TestWhatOneCallerLeavesOnAConnectionReachesNoOther(t *testing.T) {
	const hidden = "GET /hidden HTTP/1.1\r\nHost: a\r\n\r\n"
	for _, spoiler := range []string{"HEAD / HTTP/1.1\r\nHost: a\r\n\r\n", fmt.Sprintf("POST /predict HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(hidden), hidden)} {
		_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
			for in := bufio.NewReader(server); ; {
				r, err := http.ReadRequest(in)
				if err != nil {
					return
				}
				fmt.Fprintf(server, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", len(r.URL.Path))
				if r.Method == http.MethodHead {
					_, _ = in.Peek(1) // It is as late as it can be.
				}
				_, _ = io.WriteString(server, r.URL.Path)
				_, _ = in.Peek(in.Buffered() + 1)
			}
		}), ebbtest.Baseline(t))
		w := caller(t, addr)
		for range 5 {
			w.send("GET /own HTTP/1.1\r\nHost: a\r\n\r\n").wantKept(t, "/own")
			time.Sleep(2 * settleTime)
			must(io.ReadAll(caller(t, addr).send(closing(spoiler)).caller))
			time.Sleep(2 * settleTime)
		}
	}
}

func TestAnAnswerThatEndsWithARequestedCloseEnds(t *testing.T) {
	_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
		r, err := http.ReadRequest(bufio.NewReader(server))
		if _, _ = io.WriteString(server, "HTTP/1.1 200 OK\r\n\r\nlight"); err == nil && !r.Close {
			_, _ = io.Copy(io.Discard, server)
		}
	}), ebbtest.Baseline(t))
	for _, request := range []string{closing(emptyPost), closing(order), strings.Replace(emptyPost, "1.1", "1.0", 1)} {
		if _, _, body := caller(t, addr).send(request).answer(t); body != "light" {
			t.Errorf("%q got %q", request, body)
		}
	}
}

// The race detector sees the fault at once. Without it, a crash takes thousands of requests.
func TestEbbsTrailersMayArriveWhileTheAnswerIsRead(t *testing.T) {
	const start = "POST /predict HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
	_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
		for in := bufio.NewReader(server); ; {
			r, err := http.ReadRequest(in)
			if err != nil {
				return
			}
			_, _ = io.WriteString(server, lightAnswer)
			_, _ = io.Copy(io.Discard, r.Body)
		}
	}), ebbtest.Baseline(t))
	w := caller(t, addr)
	for i := range 300 {
		w.send(start)
		time.Sleep(time.Duration(i) * time.Microsecond)
		w.send("0\r\nEbb-User: u\r\nEbb-Segment: s\r\n\r\n").wantKept(t, "light")
	}
}

func TestAPlansAnswerOverGRPCsDefaultLimitIsNotServed(t *testing.T) {
	_, backend := serveGRPC(t, lightGRPC)
	for size, want := range map[int]int{3 << 20: 3 << 20, 4 << 20: len("light:")} {
		_, addr := startFront(t, backend, ebbtest.Enhanced(t, "heavy", stage(func(_ context.Context, _ string, _, out proto.Message) error {
			out.(*message).Value = make([]byte, size)
			return nil
		})))
		var got message
		if err := dial(t, addr).Invoke(t.Context(), predict, new(message), &got, grpc.MaxCallRecvMsgSize(4<<20)); err != nil || len(got.Value) != want {
			t.Errorf("for %d bytes came %d: %v", size, len(got.Value), err)
		}
	}
}

func TestCallsThatWaitForAStalledBackendKeepNoBodiesOnceTheirCallersHaveLeft(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // A pool takes two to empty.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	// The second is more than the sockets take, so its caller's close never reaches the front.
	// The last is cut short by its caller.
	for _, c := range []struct{ size, unsent, calls int }{{500_000, 0, 24}, {15 << 20, 0, 4}, {500_000, 1, 24}} {
		backend := listen()
		_, addr := startFront(t, backend.Addr().String(), ebbtest.Baseline(t))
		before := heap()
		post := postOf("/predict", c.size)
		for range c.calls {
			w := caller(t, addr)
			_ = w.caller.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			w.send(post[:len(post)-c.unsent])
			time.Sleep(5 * time.Millisecond)
			w.caller.Close()
		}
		eventually(t, "the freeing of the bodies", func() bool { return heap() < before+3<<20 })
		backend.Close()
	}
}

func TestNoHeadIsTooLargeForNginxUnlessBaselinesOwnIs(t *testing.T) {
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		for _, c := range []struct {
			baseline, plan int
			want           string
		}{{0, 3 << 10, "heavy:"}, {0, 5 << 10, "light:"}, {3960, 3960, "light:"}, {3600, 3600, "heavy:"}, {3800, 0, "light:"}, {4100, 3960, "heavy:"}, {6 << 10, 5 << 10, "heavy:"}} {
			_, addr := startFront(t, serveHTTP(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Why", strings.Repeat("a", c.baseline))
				_, _ = io.WriteString(w, "light:")
			}), ebbtest.Enhanced(t, "heavy", stage(func(ctx context.Context, method string, in, out proto.Message) error {
				proto.Merge(out, &pb.TunnelResponse{Headers: []*pb.TunnelHeader{{Name: "Why", Value: []byte(strings.Repeat("a", c.plan))}}})
				return heavy(ctx, method, in, out)
			})))
			h, got := post(t, client, addr+"/predict", nil)
			if size := len("HTTP/1.1 200 OK\r\n\r\n") + sizeOf(h, textPerField); got != c.want || size > 4<<10 && c.baseline < 4<<10 {
				t.Errorf("for %+v came %q, with a head of %d bytes", c, got, size)
			}
			if got == "heavy:" && (h.Get(labelHeader) != "enhanced" || h.Get(planHeader) == "") {
				t.Errorf("for %+v the plan's answer lacks a label", c)
			}
		}
	})
}

// This test is expected to fail: see journal/bugs/bug-large-heads-lose-labels-and-tokens.md.
func TestAHeadJustUnderNginxsLimitIsLabelled(t *testing.T) {
	w := connect(t, ebbtest.Baseline(t), emptyPost)
	w.expect(t, emptyPost)
	fmt.Fprintf(w.server, "HTTP/1.1 200 OK\r\nWhy: %s\r\nContent-Length: 0\r\n\r\n", strings.Repeat("a", 4040))
	_, h, _ := w.answer(t)
	knownbug.Shows(t, h.Get(labelHeader) == "", "the label would fail the request behind nginx, which the front cannot see")
}
