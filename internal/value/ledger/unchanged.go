package ledger

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// unchangedBlocks is quorum.Config.Unchanged. Only thinning and prunes change a sealed block, and those are most of a database.
func unchangedBlocks(db pebble.Reader, eachProposal func(func([]byte)) error) (ranges []pebble.KeyRange, err error) {
	var m meta
	if err := get(db, tableMeta.key(), decode(&m)); err != nil {
		return nil, err
	}
	ends, mayChangeAny := []uint64{m.Blocks}, false
	err = eachProposal(func(data []byte) {
		if len(data) < proposalHead {
			mayChangeAny = true
			return
		}
		switch c, number, body := command(data[0]), be.Uint64(data[1:]), data[proposalHead:]; {
		case c == commandThin:
			ends = append(ends, min(number, m.Blocks))
		case c == commandPrune && number == 0 && (isIndexStep(body) || isTallyStep(body) || isShedStep(body)):
		case c == commandPrune || c > commandForget:
			mayChangeAny = true
		}
	})
	if mayChangeAny {
		return nil, errors.New("a prune came between the two databases")
	}
	slices.Sort(ends)
	var from uint64
	for _, end := range ends {
		if from < end {
			ranges = append(ranges, pebble.KeyRange{Start: tableBlocks.key(from), End: tableBlocks.key(end)})
		}
		from = end + 1
	}
	return ranges, err
}
