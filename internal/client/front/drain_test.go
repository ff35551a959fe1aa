package front

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/host/busy"
)

// startDrain returns once a drain has begun, which lasts until the test ends at most.
func startDrain(t *testing.T, f *Front, limit, quiet time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	var drain sync.WaitGroup
	drain.Go(func() { defer cancel(); f.Drain(ctx, quiet) })
	t.Cleanup(drain.Wait)
	<-f.draining.Done()
}

func TestADrainSendsAwayACallerThatCameDuringIt(t *testing.T) {
	t.Parallel()
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		f, addr := startFront(t, serveHTTP(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.RemoteAddr) }), ebbtest.Baseline(t))
		const limit = 400 * time.Millisecond
		began := time.Now()
		startDrain(t, f, limit, time.Hour)
		_, first := post(t, client, addr+"/predict", nil)
		for conn := first; conn == first; _, conn = post(t, client, addr+"/predict", nil) {
			if time.Sleep(5 * time.Millisecond); time.Since(began) > patience {
				t.Fatal("the caller was never sent away")
			}
		}
		if stayed := time.Since(began); stayed < limit/2 {
			t.Errorf("a caller that may have nowhere else to go was sent away after %v", stayed)
		}
	})
}

func TestAQuietDrainSendsAwayAnIdleCallerThatCameDuringIt(t *testing.T) {
	t.Parallel()
	var other busy.Share // keeps the drain going until the caller has come
	caller, server := connect(t, nil, http2.ClientPreface, func(f *Front) {
		other.Of = &f.load
		other.Add(1)
		startDrain(t, f, time.Hour, time.Millisecond)
	}).greet(t)
	caller.ask(server, 1, "/other")
	other.Close()
	server.headers(1, true, ":status", "200")
	caller.until("GOAWAY 0")
}

// replyToPing reports whether the next frame is a ping, and replies if so.
func (s side) replyToPing() bool {
	ping, ok := must(s.in.next()).(*http2.PingFrame)
	if ok {
		_ = s.WritePing(true, ping.Data)
		s.flush()
	}
	return ok
}

// httpx reads only while it has a call open, and fails that call at a GOAWAY that does not refuse it.
func TestADrainFailsNoCallOfACallerThatReadsNothingWhileIdle(t *testing.T) {
	t.Parallel()
	w, caller, server := connectHTTP2(t, nil)
	caller.ask(server, 1, "/other")
	server.headers(1, true, ":status", "200")
	caller.until("HEADERS 1 end")
	pingDue := time.Now().Add(busyFor)
	w.front.drain()
	if !caller.replyToPing() { // It was still reading its answer.
		t.Fatal("an idle caller was not asked whether it reads")
	}
	if time.Now().Before(pingDue) {
		t.Error("the front did not wait for an answer to send the GOAWAY behind")
	}
	caller.headers(3, true, ":method", http.MethodGet, ":path", "/")
	caller.settle(server)
	if time.Since(pingDue) >= leaveWithin {
		return // The call may have been refused, which httpx repeats.
	}
	server.headers(3, true, ":status", "200")
	if seen := caller.until("HEADERS 3 end"); slices.Contains(seen, "GOAWAY 0") {
		t.Error("the GOAWAY came ahead of the answer")
	}
	caller.until("GOAWAY 0")
}

func TestAnIdleCallerThatRepliesToThePingIsWarnedInTime(t *testing.T) {
	t.Parallel()
	w, caller, server := connectHTTP2(t, nil)
	pingDue := time.Now().Add(busyFor)
	w.front.drain()
	if replied := caller.replyToPing() && caller.replyToPing(); !replied && time.Since(pingDue) < leaveWithin { //nolint:staticcheck // Each call reads a frame.
		t.Fatal("the caller was not pinged twice")
	}
	caller.until("GOAWAY 0")
	caller.headers(1, true, ":method", http.MethodGet, ":path", "/")
	if seen := caller.settle(server); !slices.Contains(seen, "HEADERS 1 end") && time.Since(pingDue) < leaveWithin {
		t.Errorf("the backend got %q, want the call that crossed the warning and no reply to a ping", seen)
	}
}

func TestADrainWaitsForASilentCallersNextCall(t *testing.T) {
	t.Parallel()
	w := connect(t, nil, http2.ClientPreface, func(f *Front) { f.silentFor = time.Hour; f.lull.Store(int64(time.Hour)) })
	caller, server := w.greet(t)
	w.front.drain()
	caller.until("PING 0")
	limit, cancel := context.WithTimeout(t.Context(), 2*leaveWithin)
	defer cancel()
	if w.front.Drain(limit, time.Millisecond); limit.Err() == nil {
		t.Error("the drain ended while the caller could still call")
	}
	caller.ask(server, 1, "/other")
	server.headers(1, true, ":status", "200")
	caller.until("GOAWAY 0")
	w.front.Drain(t.Context(), time.Millisecond)
}

// lastWrite keeps the size of its last write.
type lastWrite struct {
	net.Conn
	size int
}

func (w *lastWrite) Write(p []byte) (int, error) { w.size = len(p); return len(p), nil }

func TestAGoAwayIsWrittenWithTheLastByteOfTheAnswer(t *testing.T) {
	var to lastWrite
	h := &http2Pair{urgency: atOnce, backendGreeted: true, served: math.MaxInt32, sentAway: make(chan struct{})}
	h.toCaller = newFrameWriter(&to, &h.mu)
	_ = h.toCaller.WriteData(1, true, make([]byte, maxFrame-12))
	h.sendAway()
	const goAwaySize = 17
	if h.toCaller.flush(); to.size != 1+goAwaySize {
		t.Errorf("the last write has %d bytes, which TLS may split", to.size)
	}
}
