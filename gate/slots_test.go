package gate

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
)

func TestAdmitWaitsForTheSlotThatExtraWorkHas(t *testing.T) {
	g, err := New(Config{Pool: "p", NoInterceptors: true, Slots: 2, KeepFree: 1, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	var returned atomic.Bool
	started := make(chan struct{})
	g.HandleOpaque(func(context.Context, string, []byte) ([]byte, error) {
		for close(started); g.load.InFlight() < 2; {
			time.Sleep(time.Millisecond)
		}
		returned.Store(true)
		return nil, nil
	})
	g.granted(lease.Grant{Expires: mono.Now().Add(time.Hour), Share: 1})
	connect(t, g).start(1)
	<-started
	defer g.Admit(t.Context()).End()
	defer g.Admit(t.Context()).End()
	if !returned.Load() {
		t.Error("three calls were in a server of two slots")
	}
}
