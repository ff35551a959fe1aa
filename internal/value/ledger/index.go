package ledger

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"
)

// Blocks are in order of arrival. Two indexes hold some of their contents again: by ID in filed.go, and by time of issue in runs.go.
// A reader knows which entries it needs, and reads the blocks if one is missing.
// So any entry may be written twice, deleted or lost.

// indexStep starts the body of a proposal that edits the indexes. Like a tallyStep, it has the form of a prune that deletes nothing.
const indexStep = 'I'

func isIndexStep(cursor []byte) bool { return len(cursor) > 0 && cursor[0] == indexStep }

// edits are proposals that set and delete entries.
type edits [][]byte

// set deletes the entry if the value is empty, and with a run its parts. A value has at most pieceBytes.
func (e *edits) set(key, value []byte) {
	if len(*e) == 0 || len((*e)[len(*e)-1])+len(value) > pieceBytes/4 {
		*e = append(*e, commandPrune.with(0, []byte{indexStep}))
	}
	last := &(*e)[len(*e)-1]
	*last = protowire.AppendBytes(protowire.AppendBytes(*last, key), value)
}

var errBadEdit = errors.New("an edit of an index in the log is damaged")

func applyEdits(batch *pebble.Batch, body []byte) (err error) {
	for len(body) > 0 && err == nil {
		var key, value []byte
		switch body, err = cutSections(body, &key, &value); {
		case err != nil || len(key) < len(tableRuns.key(0)) || !tableFiled.holds(key) && !tableSeconds.holds(key) && !tableRuns.holds(key):
			err = errBadEdit
		case len(value) == 0 && tableRuns.holds(key):
			err = deleteRun(batch, be.Uint64(key[1:]))
		case len(value) == 0:
			err = batch.Delete(key, nil)
		default:
			err = batch.Set(key, value, nil)
		}
	}
	return err
}
