package rig

import (
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// A hot shard's host, on a core that carried its machine's packets, fell behind until requests timed out.
func TestHostsAreKeptOffTheCoresThatCarryPackets(t *testing.T) {
	const table = `      CPU0   CPU1  CPU2  CPU3  CPU4  CPU5   CPU6   CPU7
 35:     0      1     0     0     0     0      0      0  PCI-MSIX 0-edge  virtio1-config
 38:     0      0     0  1101     0     0      0      0  PCI-MSIX 1-edge  virtio2-input.0
 41:     0      0     0     0     0     0  20126      0  PCI-MSIX 1-edge  virtio3-rx
 42:     0      0     0     0     0     0      0  20142  PCI-MSIX 2-edge  virtio3-tx
LOC: 95749  95667  6003  6450  8692  9754   5026   7130  Local timer interrupts
ERR:     0
`
	p := laidOut(t, load(t, "bottleneck-shift"), scenario.Shape{Hosts: 25}, false, 1)
	hosts := p.seats[15:20]
	if _, err := assignCores(hosts, mostInterruptedFirst(coresUpTo(8), table), 1, false); err != nil {
		t.Fatal(err)
	}
	var used []int
	for _, s := range hosts {
		used = append(used, s.cores...)
	}
	if slices.Sort(used); !slices.Equal(used, []int{0, 1, 2, 4, 5}) {
		t.Errorf("five hosts have cores %v", used)
	}
	if got := mostInterruptedFirst(coresUpTo(8), ""); !slices.Equal(got, coresUpTo(8)) {
		t.Errorf("with no table, the order is %v", got)
	}
}
