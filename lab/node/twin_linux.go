package node

import (
	"context"
	"log/slog"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/proxy"
	"github.com/lanternfeed/ebb/internal/host/twin"
)

// findEvery is how often a twin looks for the baseline that it is to stand beside.
const findEvery = 100 * time.Millisecond

// runTwin is `ebb twin --beside :PORT`, with its defaults. It begins again if baseline's process is replaced, as its supervisor would have it.
func (n *node) runTwin() error {
	link, command, err := n.linkCopy()
	if err != nil {
		return err
	}
	gate := n.gateConfig()
	gate.Logger, gate.Interceptors = slog.Default(), []grpc.UnaryServerInterceptor{n.countPayload}
	cfg := twin.Config{Proxy: proxy.Config{Gate: *gate, Backend: "grpc://" + n.Addr, Timeout: proxyTimeout}, Command: command, Output: os.Stderr}
	collectAfter(hostGarbage)

	var current atomic.Pointer[twin.Twin]
	asked := n.follow(func(was, now *Condition) {
		link.tell()
		switch t := current.Load(); {
		case t == nil || now.Reclaimed == was.Reclaimed:
		case now.Reclaimed:
			t.Reclaim()
		default:
			t.Resume()
		}
	})
	n.report(Report{Ready: true}) // In the idle class, it may wait long for a core.
	for cfg.Beside = n.findBaseline(asked); cfg.Beside != 0; cfg.Beside = n.findBaseline(asked) {
		t, err := twin.New(cfg)
		if err == nil {
			current.Store(t)
			err = t.Run(asked)
			_ = t.Close() // It only leaves the pool.
		}
		// A baseline that has just been killed may take a moment to be gone.
		if wait.Sleep(asked, findEvery) && unix.Kill(cfg.Beside, 0) == nil {
			return err
		}
	}
	return nil
}

// findBaseline returns zero if ctx ends first.
func (n *node) findBaseline(ctx context.Context) (pid int) {
	_, digits, _ := net.SplitHostPort(n.Hosts[n.Host].Baseline)
	port, _ := strconv.Atoi(digits) // The lab made the address.
	for ctx.Err() == nil {
		if pid = twin.Listener(port); pid != 0 {
			break
		}
		wait.Sleep(ctx, findEvery)
	}
	return pid
}
