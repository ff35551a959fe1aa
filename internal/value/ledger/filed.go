package ledger

import (
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// The outcomes that a tally's guesses hold are filed by ID, so that a new verdict costs only their reading.

const (
	// drawerIDs are filed under one prefix. They are whole blocks of IDs.
	drawerIDs = 4 * token.IDsInBlock
	// entryRows fit in an entry, whatever their names.
	entryRows = 512
	// So many blocks' worth of outcomes are filed together, to make fewer and fuller entries.
	unfiledBlocks = 4
)

type drawer struct{ hour, source, number uint64 }

func drawerOf(hour int64, id token.ID) drawer {
	return drawer{uint64(hour), id.Source, (id.Seq - 1) / drawerIDs}
}

// filing is what one of the leader's rounds does to the filed outcomes.
type filing struct {
	grain   grain
	waiting block.Block
	// deleted go into the log after the tallies.
	deleted edits
	// propose, if set, files outcomes during the round. An hour's may not fit in memory.
	propose func([][]byte) error
}

// add does nothing to a nil filing, which is that of a report.
func (f *filing) add(r *uplift.Record) error {
	if f == nil {
		return nil
	}
	if f.waiting.Add(r); len(f.waiting.Rows) < unfiledBlocks*standardLayout.blockRows || f.propose == nil {
		return nil
	}
	return f.propose(f.take())
}

// take returns the edits that file the waiting outcomes.
func (f *filing) take() (added edits) {
	var entry block.Block
	var in drawer
	end := func() {
		if len(entry.Rows) > 0 {
			value := entry.AppendTo(nil)
			added.set(tableFiled.key(in.hour, in.source, in.number, ledgerclient.UpdateChecksum(0, value)), value)
			entry.Reset()
		}
	}
	f.waiting.Sort()
	_ = f.waiting.Each(func(r *uplift.Record) error {
		if own := drawerOf(f.grain.number(r.Issued), r.ID); own != in || len(entry.Rows) == entryRows {
			end()
			in = own
		}
		entry.Add(r)
		return nil
	})
	end()
	f.waiting.Reset()
	return added
}

// eachFiled visits the outcomes of an hour that are filed with an ID, some perhaps twice. An entry goes once none of its outcomes is needed.
func (t *tallier) eachFiled(hour int64, id token.ID, visit func(*uplift.Record) (needed bool)) error {
	in := drawerOf(hour, id)
	var read int
	err := eachBetween(t.db, tableFiled.key(in.hour, in.source, in.number), tableFiled.key(in.hour, in.source, in.number+1), func(key, value []byte) error {
		if err := t.rows.Decode(value); err != nil {
			return err
		}
		var needed bool
		_ = t.rows.Each(func(r *uplift.Record) error {
			needed = visit(r) || needed
			return nil
		})
		if read += len(t.rows.Rows); !needed && t.filing != nil {
			t.filing.deleted.set(key, nil)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return t.progress(read)
}
