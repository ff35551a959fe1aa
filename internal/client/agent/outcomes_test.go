package agent

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/wire/identity"
)

func post(ctx context.Context, to http.Handler, outcomes ...string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	to.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(`{"outcomes": [`+strings.Join(outcomes, ",")+`]}`)))
	return w
}

func TestABatchIsTheAgentsOnlyIfItsSenderHangsUp(t *testing.T) {
	const outage = 20 * time.Second
	for _, hangsUp := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var log strings.Builder
			a, recorded := New(nil, slog.New(slog.NewTextHandler(&log, nil))), false
			defer a.Close()
			sender, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			if hangsUp {
				hangUp()
			}
			a.outcomeHandler(func(ctx context.Context, _, _ string, _ float64) error {
				recorded = wait.Sleep(ctx, outage)
				return ctx.Err()
			})(httptest.NewRecorder(), httptest.NewRequestWithContext(sender, http.MethodPost, "/", strings.NewReader(`{"outcomes": [{"token": "x", "outcome": 1}]}`)))
			if a.Drain(t.Context()); recorded != hangsUp || recorded != (log.Len() == 0) {
				t.Errorf("hangs up: %v, recorded: %v, log: %q", hangsUp, recorded, &log)
			}
		})
	}
}

func TestOnlyTheFirstGoodValueOfAnOutcomeInABatchIsRecorded(t *testing.T) {
	a := New(nil, slog.Default())
	defer a.Close()
	var sum atomic.Int64
	handler := a.outcomeHandler(func(_ context.Context, _, _ string, value float64) error {
		if value < 0 {
			return ledgerclient.ErrBadOutcome
		}
		sum.Add(int64(value))
		return nil
	})
	w := post(t.Context(), handler, `{"token": "a", "outcome": 1}`, `{"token": "a", "outcome": 2}`, `{"token": "b", "outcome": 10}`,
		`{"token": "a", "name": "clicks", "value": -1}`, `{"token": "a", "name": "clicks", "value": 100}`, `{"token": "a", "name": "clicks", "value": 200}`)
	if sum.Load() != 111 || !strings.HasPrefix(w.Body.String(), `{"recorded":3,"duplicates":2,"refused":[{"index":3,`) {
		t.Errorf("the recorded values add up to %d, and the answer is %s", sum.Load(), w.Body)
	}
}

func TestFullBatchesTakeTurnsAndNoneIsRefused(t *testing.T) {
	full := make([]string, 10_000)
	for i := range full {
		full[i] = fmt.Sprintf(`{"token": "%d", "outcome": 1}`, i)
	}
	synctest.Test(t, func(t *testing.T) {
		a := New(nil, slog.Default())
		defer a.Close()
		var pending atomic.Int64
		handler := a.outcomeHandler(func(context.Context, string, string, float64) error {
			defer pending.Add(-1)
			if pending.Add(1) > peer.MaxPending {
				return peer.ErrBacklog
			}
			time.Sleep(100 * time.Millisecond)
			return nil
		})
		var senders sync.WaitGroup
		for range 3 {
			senders.Go(func() {
				if w := post(t.Context(), handler, full...); w.Code != http.StatusOK {
					t.Errorf("a batch gets %d: %s", w.Code, w.Body)
				}
			})
		}
		senders.Wait()
	})
}

func TestAnOutcomeThatItsSenderRepeatsIsNotCountedAsDropped(t *testing.T) {
	noRelay := httptest.NewServer(http.NotFoundHandler())
	defer noRelay.Close()
	sdk := must(ebb.New(ebb.Config{Relays: []string{noRelay.Listener.Addr().String()}}))
	defer sdk.Close()
	a := New(sdk, slog.Default())
	defer a.Close()
	handler := a.outcomeHandler(func(ctx context.Context, signed, name string, value float64) error {
		timeIsUp, cancel := context.WithTimeout(ctx, 0)
		defer cancel()
		return sdk.RecordNamed(timeIsUp, signed, name, value)
	})
	signed := token.NewSigner(make([]byte, 32)).Issue(token.Assignment{Issued: time.Now().Unix(), SampleRate: 1}, "u")
	for dropped, tok := range []string{signed, "refused for good"} {
		if w := post(t.Context(), handler, fmt.Sprintf(`{"token": %q, "outcome": 1}`, tok)); sdk.Stats().DroppedRecords != uint64(dropped) {
			t.Errorf("the answer is %s, and %d count as dropped", w.Body, sdk.Stats().DroppedRecords)
		}
	}
}

func postWith(a *Agent, header, value string) (status int) {
	return post(context.Background(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set(header, value)
		a.outcomeHandler(func(context.Context, string, string, float64) error { return nil })(w, r)
	}), `{"token": "x", "outcome": 1}`).Code
}

func TestADrainGivesAllItsTimeToASenderWithNoSession(t *testing.T) {
	for session, want := range map[string]time.Duration{"": 25 * time.Second, "1": 0} {
		synctest.Test(t, func(t *testing.T) {
			a, began := New(nil, slog.Default()), time.Now()
			defer a.Close()
			postWith(a, "Ebb-Session", session)
			limit, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			if a.Drain(limit); time.Since(began) != want {
				t.Errorf("with the session %q it took %v", session, time.Since(began))
			}
		})
	}
}

func TestOutcomesForAnotherClusterAreRefused(t *testing.T) {
	const own, other = "c1-1111111111111111-l1-1111111111111111", "c1-2222222222222222-l1-2222222222222222"
	a := New(nil, slog.Default())
	defer a.Close()
	a.Cluster = must(identity.Parse(own))
	for stated, want := range map[string]int{"": http.StatusOK, own: http.StatusOK, other: http.StatusServiceUnavailable} {
		if got := postWith(a, "Ebb-Cluster", stated); got != want {
			t.Errorf("a batch for %q gets %d", stated, got)
		}
	}
}
