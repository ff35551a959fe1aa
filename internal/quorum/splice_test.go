package quorum

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// lastTwoCopies returns a stopped group whose third disk is empty, and whose others each have a bit flipped in one table, at these offsets.
func lastTwoCopies(t *testing.T, log *lines, offsets ...int) *cluster {
	return lastTwoCopiesAfter(t, log, func(*cluster) {}, offsets...)
}

// lastTwoCopiesAfter calls between once the first database is written, and before the second is.
func lastTwoCopiesAfter(t *testing.T, log *lines, between func(*cluster), offsets ...int) *cluster {
	c := startCluster(t, 3, log.collect)
	for range 3 {
		c.write(20)
		c.writeLarge()
	}
	c.write(20)
	c.heal()
	for i, h := range c.hosts[:2] {
		if i > 0 {
			between(c)
		}
		h.shed()
		c.eventually("the database is compacted", func() bool { return h.node().Compact(c.ctx(), []byte{0}, []byte("z")) == nil })
	}
	c.write(5) // which only the logs hold
	kill(c.hosts...)
	for i, at := range offsets {
		c.hosts[i].flip(c.hosts[i].newestFile("/node/state", ".sst"), at, 1)
	}
	c.hosts[2].wipe()
	c.adjust = func(cfg *Config) {
		log.collect(cfg)
		cfg.tick = time.Millisecond
	}
	return c
}

func TestTwoDamagedDatabasesMendEachOther(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := lastTwoCopies(t, new(lines), 4<<10, 22<<10)
		start(c.hosts...)
		c.eventually("all are sound", c.reportedWhole)
		c.verify()
	})
}

func TestDatabasesThatAreDamagedInTheSamePlaceMakeNoSoundOne(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		var log lines
		c := lastTwoCopies(t, &log, 13<<10, 13<<10)
		start(c.hosts...)
		c.eventually("a splice is given up", func() bool { return log.has("both databases are damaged at") })
		if log.has("replaced the damaged") || slices.ContainsFunc(c.hosts[:2], func(h *host) bool { return h.node().damage.Load() == nil && h.state() == "follower" }) {
			t.Errorf("a database passes for sound:\n%v", c)
		}
	})
}

// thoroughList reads all of its database to load.
type thoroughList struct{ list }

func (l *thoroughList) Load(db pebble.Reader) error {
	iter := must(db.NewIter(listKeys))
	for iter.First(); iter.Valid(); {
		iter.Next()
	}
	return errors.Join(iter.Close(), l.list.Load(db))
}

func TestDatabasesThatDoNotLoadMendEachOther(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := lastTwoCopies(t, new(lines), 4<<10, 22<<10)
		c.adjust = func(cfg *Config) { cfg.StateMachine, cfg.tick = new(thoroughList), time.Millisecond }
		start(c.hosts...)
		c.eventually("all are sound", c.reportedWhole)
		c.verify()
	})
}

// countingList gets each of its values to load.
type countingList struct{ list }

func (l *countingList) Load(db pebble.Reader) error {
	err := l.list.Load(db)
	for place := uint64(1); place <= l.length && err == nil; place++ {
		var closer io.Closer
		if _, closer, err = db.Get(binary.BigEndian.AppendUint64([]byte("l"), place)); err == nil {
			err = closer.Close()
		}
	}
	return err
}

// twoCopiesApart is lastTwoCopies with the first database behind the second.
func twoCopiesApart(t *testing.T, log *lines) *cluster {
	return lastTwoCopiesAfter(t, log, func(c *cluster) { c.write(3); c.heal() }, 4<<10, 22<<10)
}

func TestADatabaseThatDoesNotLoadIsBroughtToAnothersPosition(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := twoCopiesApart(t, new(lines))
		c.adjust = func(cfg *Config) {
			cfg.StateMachine, cfg.tick = new(countingList), time.Millisecond
			cfg.WrittenOnce = func(key []byte) bool { return key[0] == 'l' }
		}
		start(c.hosts...)
		c.eventually("all are sound", c.reportedWhole)
		c.verify()
	})
}

func TestAnOlderDatabaseThatDoesNotLoadMendsWhatHasNotChanged(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c := twoCopiesApart(t, new(lines))
		c.adjust = func(cfg *Config) {
			cfg.StateMachine, cfg.tick = new(countingList), time.Millisecond
			cfg.Unchanged = func(db pebble.Reader, _ func(func([]byte)) error) ([]pebble.KeyRange, error) {
				var older list
				err := older.Load(db)
				return []pebble.KeyRange{{Start: []byte("l"), End: binary.BigEndian.AppendUint64([]byte("l"), older.length+1)}}, err
			}
		}
		start(c.hosts...)
		c.eventually("all are sound", c.reportedWhole)
		c.verify()
	})
}

// This test is expected to fail. It shows a limit that docs/replication.md states.
func TestDatabasesApartMendKeysThatMayChange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := twoCopiesApart(t, new(lines))
		c.adjust = func(cfg *Config) { cfg.StateMachine = new(countingList) }
		start(c.hosts...)
		n := c.hosts[0].node()
		c.eventually("it hears the other", func() bool { return n.peers.heard()[c.hosts[1].addr].GetCluster() != 0 })
		knownbug.Shows(t, !n.mend(true), "the newer database cannot say what the older held")
	})
}
