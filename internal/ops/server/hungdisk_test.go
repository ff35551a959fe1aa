package server_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStopBindsWhileAHungDiskKeepsItFromBeingSaved(t *testing.T) {
	t.Parallel()
	var hang sync.RWMutex
	s := pilot(t, plain)
	s.Close()
	s.cfg.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			hang.RLock()
			defer hang.RUnlock()
		}
		return nil
	}))
	s.restart(t)
	g, operator := startGate(t, plain, "ranker", s.RelayAddr()), dial(t, plain, s.Addr())
	await(t, "the gate works", g.working)

	hang.Lock()
	mend := sync.OnceFunc(hang.Unlock)
	defer mend()
	await(t, "status says that the stop binds unsaved", func() bool {
		brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if _, err := operator.Stop(brief, by); err == nil {
			t.Fatal("a stop was saved on a hung disk")
		}
		return strings.Contains(must(operator.Status(within(t)))(t).GetPolicy().String(), "yet to write")
	})
	await(t, "the gate stops", func() bool { return g.held().Stopped })

	mend()
	must(operator.Resume(within(t), by))(t)
	await(t, "the gate works again", g.working)
}
