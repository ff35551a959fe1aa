package agent

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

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
