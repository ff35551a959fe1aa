package quorum

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
)

// cachedCopier returns a copier whose lenders are those in up, and a way to store a table from one.
func cachedCopier(t *testing.T, up *[]string) (c *copier, arrive func(lender string, bytes int)) {
	fs := vfs.NewMem()
	n := &Node{cfg: Config{FS: fs, Dir: "/node", tick: defaultTick}, closing: t.Context()}
	n.peers = newPeers(n.closing, &n.cfg, &n.loops)
	c = &copier{node: n, cacheDir: snapshotCacheDir, lenders: func(statuses) []string { return slices.Clone(*up) }}
	return c, func(lender string, bytes int) {
		dir := fs.PathJoin(n.cfg.path(snapshotCacheDir), lender)
		must(0, errors.Join(raftlog.MakeDir(fs, dir), raftlog.WriteFile(fs, fs.PathJoin(dir, "stamp"), make([]byte, bytes))))
	}
}

func TestACopyGoesBackOnlyToALenderThatHasSentMore(t *testing.T) {
	for sentByStandIn, want := range map[int][]string{99: {"stand-in", "first"}, 100: {"stand-in"}} {
		synctest.Test(t, func(t *testing.T) {
			up, tried := []string{"stand-in"}, []string{}
			c, arrive := cachedCopier(t, &up)
			arrive("first", 100)
			copied := c.tryEach(func(lender string) error {
				tried = append(tried, lender)
				arrive("stand-in", sentByStandIn)
				if time.Sleep(defaultTick); c.outranked(lender) {
					t.Fatalf("%s is outranked, though no better lender answers", lender)
				}
				up = []string{"first", "stand-in"}
				if time.Sleep(defaultTick); c.outranked(lender) {
					return errBetterLender
				}
				return nil
			})
			if !copied || !slices.Equal(tried, want) {
				t.Errorf("after %d bytes from the stand-in, it tried %v, want %v", sentByStandIn, tried, want)
			}
		})
	}
}

func TestALenderThatKeepsFailingInterruptsACopyEverMoreSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ticksForATable, mostFailures = 1000, 10 // Each failure doubles the time without a look.
		up, failures := []string{"sound", "failing"}, 0
		c, arrive := cachedCopier(t, &up)
		arrive("failing", 100)
		copied := c.tryEach(func(lender string) error {
			if lender == "failing" {
				if failures++; failures > mostFailures {
					t.Fatal("the sound lender gets no time for a whole table")
				}
				return ErrNotReady
			}
			for range ticksForATable {
				if time.Sleep(defaultTick); c.outranked(lender) {
					return errBetterLender
				}
			}
			return nil
		})
		if !copied || failures < 2 {
			t.Errorf("copied %v, after %d tries of the lender that had sent more", copied, failures)
		}
	})
}
