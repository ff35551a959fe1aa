package store

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble's Open panics if its last listing fails while compactions run, so no error of a listing may reach it.
func TestAFailedListingStopsTheDatabaseAndNotItsOpening(t *testing.T) {
	disk := vfs.NewMem()
	s := must(open(disk))
	for range 8 {
		must(0, errors.Join(grow(s), s.Flush(t.Context())))
	}
	want := keys(s)
	must(0, s.Close())
	for failAt := int64(1); ; failAt++ {
		var listings atomic.Int64
		flaky := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpList && strings.Contains(op.Path, livePrefix) && listings.Add(1) == failAt {
				return syscall.EIO
			}
			return nil
		}))
		if failAt == 1 {
			g := newGuard(flaky, slog.Default())
			if _, err := g.List(livePrefix); err != nil || !errors.Is(g.err(), syscall.EIO) {
				t.Fatalf("pebble was told %v, and the guard %v", err, g.err())
			}
			listings.Store(0)
		}
		s, err := open(flaky)
		if listings.Load() < failAt {
			defer must(s, err).Close()
			if got := keys(s); got != want {
				t.Errorf("%d keys of %d are left", got, want)
			}
			return
		}
		if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
			t.Fatalf("listing %d failed, and Open returned %v", failAt, err)
		}
	}
}

func TestRepairsDoNotLengthenTheFoldersName(t *testing.T) {
	cfg := Config{FS: vfs.NewMem(), Dir: "/state"}
	must(0, cfg.FS.MkdirAll("/state/db-0000000000000007++", 0o700))
	for range 300 {
		old := must(cfg.liveDir())
		must(0, errors.Join(cfg.FS.MkdirAll("/spare", 0o700), cfg.Replace("/spare")))
		if live := must(cfg.liveDir()); live == old || len(live) > 64 || live >= "/state/db-0000000000000008" {
			t.Fatalf("%s was replaced by %s", old, live)
		}
	}
}

// Time in a bubble passes only while nothing computes.
func TestADatabaseWhoseDiskHasFailedWaitsToBeClosedWithoutSpinning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failing errorfs.Toggle
		failing.Injector = errorfs.ErrInjected.If(errorfs.Writes)
		var tries atomic.Int64
		s := must(openTuned(errorfs.Wrap(vfs.NewMem(), &failing), func(o *pebble.Options) {
			o.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
				tries.Add(1)
				return pebble.SpanPolicy{}, nil, nil
			}
		}))
		failing.On()
		if grow(s) == nil {
			t.Error("a failed disk took a write")
		}
		time.Sleep(time.Second)
		if n := tries.Load(); n < 2 || n > 300 {
			t.Errorf("it tried to write a table %d times in a second", n)
		}
		must(0, s.Close())
	})
}
