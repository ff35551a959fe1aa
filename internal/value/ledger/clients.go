package ledger

import (
	"encoding/binary"
	"maps"
	"slices"
)

// maxClients bounds those that a tally lists, at about 10 bytes each.
const maxClients = 1 << 16

// clients counts assignments and outcomes by the source of their IDs. Sources are random, so two clusters have none in common.
type clients map[uint64]uint64

func (c *clients) add(source, facts uint64) {
	if *c == nil {
		*c = clients{}
	}
	if facts > 0 && len(*c) < maxClients {
		(*c)[source] += facts
	}
}

func (c clients) facts() (sum uint64) {
	for _, facts := range c {
		sum += facts
	}
	return sum
}

func (c clients) encode() (data []byte) {
	for _, source := range slices.Sorted(maps.Keys(c)) {
		data = binary.AppendUvarint(be.AppendUint64(data, source), c[source])
	}
	return data
}

// merge adds what encode wrote.
func (c *clients) merge(data []byte) error {
	for len(data) > 0 {
		facts, n := binary.Uvarint(data[min(8, len(data)):])
		if n <= 0 {
			return errShortTally
		}
		c.add(be.Uint64(data), facts)
		data = data[8+n:]
	}
	return nil
}
