package ledger

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/quorum"
)

func TestRecordsThatAPilotsOldDiskTookAloneReachItsGroup(t *testing.T) {
	t.Parallel()
	c, before, grown, alone := newCluster(t, 1), newSource(1), newSource(2), newSource(3)
	c.send(before.entries(100, time.Now()))
	oldDisk := c.hosts[0].image()
	for i := 1; i < 3; i++ {
		c.addHost()
		c.start(i)
		must(0, quorum.Admin{Group: "ledger", Addrs: c.addrs}.Replace(patient(t), "", c.addrs[i]))
	}
	c.awaitVoters()
	c.send(grown.entries(100, time.Now()))

	c.powerOff(c.all()...)
	c.hosts[0].disk = oldDisk
	c.adjust = append(c.adjust, func(cfg *Config) {
		if cfg.Quorum.Addr == c.addrs[0] {
			cfg.Quorum.Peers = nil
		}
	})
	c.start(0)
	c.send(alone.entries(500, time.Now()))
	c.powerOff(0) // Only its log has the last of them.
	c.start(1, 2, 0)
	eventually(t, "it has given its records", func() bool {
		return strings.Contains(c.hosts[0].node.Group().Status().Detail, "and has given the group")
	})
	maps.Copy(before.want, grown.want)
	maps.Copy(before.want, alone.want)
	for _, i := range []int{1, 2} {
		if got := c.read(i); !maps.Equal(got, before.want) {
			t.Errorf("node %d has %d assignments of %d, or other outcomes", i, len(got), len(before.want))
		}
	}
}
