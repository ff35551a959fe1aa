package e2e_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/peer"
)

func TestAGateAnnouncesAChangeOfItsCores(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	if slowtest.RanApart(t) { // It changes GOMAXPROCS.
		return
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	c, _ := startCluster(t)
	relays := []string{c.server.RelayAddr()}
	g, err := gate.New(gate.Config{Pool: "store", NoInterceptors: true, Relays: relays, Logger: silent})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	if g.Stats().Cores < 2 {
		t.Skip("this process's own quota is too low")
	}
	var announced atomic.Int64
	defer peer.StartClient(peer.ClientConfig{Relays: relays, Chooser: choose.NewChooser(1), Meter: meter.NewClient(1), Logger: silent, OnGates: func(gates []peer.Gate) {
		if i := slices.IndexFunc(gates, func(listed peer.Gate) bool { return listed.Addr == g.Addr() }); i >= 0 {
			announced.Store(int64(gates[i].Cores))
		}
	}}).Close()
	for _, cores := range []int{2, 1} {
		runtime.GOMAXPROCS(cores)
		for end := time.Now().Add(time.Minute); announced.Load() != int64(cores); time.Sleep(5 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("clients are told of %d cores, and the gate has %d", announced.Load(), cores)
			}
		}
	}
}
