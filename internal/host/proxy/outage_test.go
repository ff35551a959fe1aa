package proxy

import (
	"context"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// untilAWait is a context that ends as soon as something waits on it.
type untilAWait struct {
	context.Context
	cancel context.CancelFunc
}

func (c untilAWait) Done() <-chan struct{} {
	c.cancel()
	return c.Context.Done()
}

// isReadyAfterALongOutage has a first warm-up hang, and then no lease for longer than its failure stands.
func isReadyAfterALongOutage(t *testing.T, adjust func(*Config)) bool {
	p, h := hangingProxy(t, 0, adjust)
	defer close(h.answer)
	w := p.watcher
	w.alive, w.spoil = true, func() {}
	if w.warmUp(t.Context()); p.Ready() {
		t.Fatal("its warm-up has hung, and it is ready at once")
	}
	p.cfg.Gate.Relays, w.failed = []string{"127.0.0.1:1"}, w.failed.Add(-2*failureStands)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_ = p.warmUp(untilAWait{ctx, cancel})
	return p.Ready()
}

func TestAReplicaWhoseWarmUpHungStaysUnreadyThroughALongOutage(t *testing.T) {
	if isReadyAfterALongOutage(t, func(*Config) {}) {
		t.Error("it is ready")
	}
}

// This test is expected to fail: see journal/bugs/bug-long-outage-makes-hung-replica-ready.md.
func TestASharedBackendWhoseWarmUpHungStaysUnreadyThroughALongOutage(t *testing.T) {
	ready := isReadyAfterALongOutage(t, func(cfg *Config) { cfg.Baseline = "127.0.0.1:0" })
	knownbug.Shows(t, ready, "with no lease, no call may ask whether the model has loaded since")
}
