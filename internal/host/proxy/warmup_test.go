package proxy

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"
)

func TestAHungWarmUpCountsAgainstAStopUntilItEnds(t *testing.T) {
	p, h := hangingProxy(t, 2)
	if err := p.warmUp(t.Context()); !errors.Is(err, errHung) || !p.isWarming() {
		t.Errorf("%v, and it counts: %t", err, p.isWarming())
	}
	close(h.answer)
	eventually(t, "the count to fall", func() bool { return !p.isWarming() })
}

func TestAWarmUpThatCannotBeginHoldsUpNoStop(t *testing.T) {
	for name, block := range map[string]func(*Proxy){
		"the backend is down": func(*Proxy) {},
		"the switch is off": func(p *Proxy) {
			p.watcher.probe = finds(nil)
			p.gate.SetOff(true)
		},
	} {
		p, _ := hangingProxy(t, 2, func(cfg *Config) { cfg.Gate.Relays = []string{"127.0.0.1:1"} })
		block(p)
		p.watcher.examine(t.Context())
		eventually(t, "idleness when "+name, func() bool { return !p.isWarming() })
	}
}

func TestAProxyWithInheritedCallsJoinsThoughItsBackendIsDown(t *testing.T) {
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	p, _ := hangingProxy(t, 2, func(cfg *Config) { cfg.Gate.Relays, cfg.Warmup.Count = []string{relay.Addr().String()}, 0 })
	p.inherited.Store(true)
	ended, end := context.WithCancel(t.Context())
	end()
	p.joinWithdrawn(ended)
	_ = relay.(*net.TCPListener).SetDeadline(time.Now().Add(20 * time.Second))
	conn, err := relay.Accept()
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}

func TestAProxyWithNoLeaseIsReadyWithoutAWarmUp(t *testing.T) {
	for _, keepFree := range []int{0, 2} {
		p, h := hangingProxy(t, keepFree, func(cfg *Config) { cfg.Gate.Relays = []string{"127.0.0.1:1"} })
		close(h.answer)
		p.watcher.probe = finds(nil)
		p.watcher.examine(t.Context())
		if eventually(t, "readiness", p.Ready); len(h.calls) > 0 {
			t.Error("it warmed up, though extra work may have been stopped")
		}
	}
}

func TestAnExcuseDoesNotOutweighAFailedWarmUp(t *testing.T) {
	for _, steps := range []string{
		"fail unready excuse unready wait excuse ready fail unready excuse unready pass ready fail ready",
		"excuse ready fail ready fail excuse ready",
		"hang unready excuse ready",
		"hang-up unready excuse unready",
	} {
		p, _ := hangingProxy(t, 2)
		w := p.watcher
		w.alive = true
		for i, step := range strings.Fields(steps) {
			switch step {
			case "excuse":
				w.excuse(false)
			case "wait":
				w.failed = w.failed.Add(-2 * failureStands)
			case "ready", "unready":
				if p.Ready() != (step == "ready") {
					t.Errorf("%s: not %s at step %d", steps, step, i)
				}
			default:
				w.spoil = func() {}
				w.warm = func(context.Context) error {
					return map[string]error{"fail": errors.New("503"), "hang": errHeld, "hang-up": errHung}[step]
				}
				w.warmUp(t.Context())
			}
		}
	}
}

func TestAHungReplicaIsUnreadyAgainAfterALongOutage(t *testing.T) {
	p, h := hangingProxy(t, 3)
	defer close(h.answer)
	w := p.watcher
	w.alive, w.failed, w.spoil = true, time.Now().Add(-2*failureStands), func() {}
	if w.excuse(false); !p.Ready() {
		t.Fatal("the outage keeps baseline away")
	}
	if w.warmUp(t.Context()); p.Ready() {
		t.Fatal("a warm-up has hung, and the replica is ready")
	}
	w.failed = w.failed.Add(-2 * failureStands)
	once, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _ = p.warmUp(once); p.Ready() {
		t.Error("it is ready a minute later, though the call still hangs")
	}
}

func TestAWarmUpThatNeverGotASlotHoldsUpNoStop(t *testing.T) {
	p, _ := hangingProxy(t, 2, func(cfg *Config) { cfg.Baseline = "127.0.0.1:0" })
	for range p.cfg.Gate.Slots {
		p.headroom.Extra(time.Now(), 0)
	}
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if err := p.warmUp(brief); err == nil || p.isWarming() {
		t.Errorf("%v, and it counts: %t", err, p.isWarming())
	}
}
