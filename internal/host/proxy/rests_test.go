package proxy

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/host/ration"
)

// callAsExtra makes a call in a slot of extra work.
func (s shared) callAsExtra(t *testing.T, path string) {
	if err := s.guard(t.Context(), 0, func(ctx context.Context) error { return s.backend.warm(ctx, Warmup{Target: path}) }); err != nil {
		t.Error(err)
	}
}

// stalling answers /stall only once goOn has been called, and /events never ends.
func stalling(t *testing.T, adjust ...func(*Config)) (s shared, goOn func()) {
	over, goOn := context.WithCancel(t.Context())
	return startSharedWith(t, 1000*time.Hour, Warmup{}, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/stall":
			<-over.Done()
		case "/events":
			_, _ = io.WriteString(w, ".")
			_ = http.NewResponseController(w).Flush()
			<-t.Context().Done()
		}
	}, adjust...), goOn
}

func TestExtraWorkIsSoonBackAfterOneStallOfTheBackend(t *testing.T) {
	t.Parallel()
	const piledUp = 100
	s, goOn := stalling(t)
	calm := func(path string, calls int) (slowest time.Duration) {
		for range calls {
			began := time.Now()
			if err := s.get(path); err != nil {
				t.Error(err)
			}
			slowest = max(slowest, time.Since(began))
		}
		return slowest
	}
	slowest := calm("/", ration.CallsPerWait)
	var stalled sync.WaitGroup
	stalled.Go(func() { s.callAsExtra(t, "/stall") })
	eventually(t, "extra work", func() bool { return s.extra.Load() == 1 })
	for range piledUp {
		stalled.Go(func() { calm("/stall", 1) })
	}
	eventually(t, "the pile", func() bool { return s.baseline.calls.Working() == piledUp })
	time.Sleep(2 * slowest)
	goOn()
	stalled.Wait()
	eventually(t, "the pile's end", func() bool { return s.baseline.calls.Open() == 0 })
	eventually(t, "a withdrawal", func() bool { return s.Gate().Stats().Reclaiming })
	if calm("/", 3*ration.CallsPerWait); s.baseline.crowding.Excessive(time.Now()) {
		t.Fatal("extra work rests for each call of the pile")
	}
	eventually(t, "the return", func() bool { return !s.Gate().Stats().Reclaiming })
}

func TestIdleStreamsKeepNoCallBehindExtraWorkInABackendWithRoom(t *testing.T) {
	t.Parallel()
	s, goOn := stalling(t, mayRefuse)
	for range 7 {
		resp, err := http.Get("http://" + s.BaselineAddr() + "/events")
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
	}
	eventually(t, "the streams to go idle", func() bool { return s.baseline.calls.Working() == 0 })
	var calls sync.WaitGroup
	defer calls.Wait()
	defer goOn()
	calls.Go(func() { s.callAsExtra(t, "/stall") })
	eventually(t, "extra work in the eighth slot", func() bool { return s.extra.Load() == 1 })
	answered := make(chan error, 1)
	calls.Go(func() { answered <- s.get("/") })
	eventually(t, "baseline's answer", func() bool { return len(answered) == 1 })
	if err := <-answered; err != nil {
		t.Error(err)
	}
	if s.takesExtraWork() {
		t.Error("a call behind streams of another route is taken for proof of a queue")
	}
}
