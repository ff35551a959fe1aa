package rig

import (
	"cmp"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// interruptTable is read once, so that both halves of a pair use the same cores.
// Without it, cores stay in the order of their numbers.
var interruptTable = sync.OnceValue(func() string {
	table, _ := os.ReadFile("/proc/interrupts")
	return string(table)
})

// mostInterruptedFirst orders cores by how often devices have interrupted them, going by
// the text of /proc/interrupts. A machine's packets are handled on those cores, and a host
// there pays for its neighbors' extra traffic: see journal/the-kernels-own-threads.md.
func mostInterruptedFirst(cores []int, table string) []int {
	header, rows, _ := strings.Cut(table, "\n")
	columns, counts := strings.Fields(header), map[string]uint64{}
	for row := range strings.Lines(rows) {
		name, rest, _ := strings.Cut(strings.TrimSpace(row), ":")
		if _, err := strconv.Atoi(name); err != nil { // Only devices' interrupts have numbers.
			continue
		}
		fields := strings.Fields(rest)
		for i := range min(len(columns), len(fields)) {
			n, _ := strconv.ParseUint(fields[i], 10, 64)
			counts[columns[i]] += n
		}
	}
	count := func(core int) uint64 { return counts["CPU"+strconv.Itoa(core)] }
	return slices.SortedStableFunc(slices.Values(cores), func(a, b int) int { return cmp.Compare(count(b), count(a)) })
}
