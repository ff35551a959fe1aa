package front

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/ebbtest"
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
	var other share // keeps the drain going until the caller has come
	caller, server := connect(t, nil, http2.ClientPreface, func(f *Front) {
		other.of = &f.load
		other.add(1)
		startDrain(t, f, time.Hour, time.Millisecond)
	}).greet(t)
	caller.ask(server, 1, "/other")
	other.close()
	server.headers(1, true, ":status", "200")
	caller.until("GOAWAY 0")
}
