package quorum

import (
	"slices"
	"testing"
	"time"
)

// lastTwoCopies returns a stopped group whose third disk is empty, and whose others each have a bit flipped in one table, at these offsets.
func lastTwoCopies(t *testing.T, log *lines, offsets ...int) *cluster {
	c := startCluster(t, 3, log.collect)
	for range 3 {
		c.write(20)
		c.writeLarge()
	}
	c.write(20)
	c.heal()
	for _, h := range c.hosts[:2] {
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
	t.Parallel()
	c := lastTwoCopies(t, new(lines), 4<<10, 22<<10)
	start(c.hosts...)
	c.eventually("all are sound", c.reportedWhole)
	c.verify()
}

func TestDatabasesThatAreDamagedInTheSamePlaceMakeNoSoundOne(t *testing.T) {
	t.Parallel()
	var log lines
	c := lastTwoCopies(t, &log, 13<<10, 13<<10)
	start(c.hosts...)
	c.eventually("a splice is given up", func() bool { return log.has("both databases are damaged at") })
	if log.has("replaced the damaged") || slices.ContainsFunc(c.hosts[:2], func(h *host) bool { return h.node().damage.Load() == nil && h.state() == "follower" }) {
		t.Errorf("a database passes for sound:\n%v", c)
	}
}
