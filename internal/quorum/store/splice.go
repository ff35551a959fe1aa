package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// spliceBatch is how much Splice writes between flushes.
const spliceBatch = 32 << 20

// Unchanged returns, in order, ranges of keys in which an older database holds just what it would at a later position.
type Unchanged func(older pebble.Reader, at, later *pb.QuorumApplied) ([]pebble.KeyRange, error)

// Splice makes a sound database in dir out of the live one and the one in other. It works if each key can be read from
// one of them, though an older one counts only where it is unchanged. No Store may be open.
func (c Config) Splice(ctx context.Context, other, dir string, unchanged Unchanged) (err error) {
	live, err := c.liveDir()
	if err != nil {
		return err
	}
	var sources [2]*database
	for i, path := range []string{live, other} {
		if sources[i], err = c.openDamaged(path); err != nil {
			return err
		}
		defer sources[i].DB.Close()
	}
	own, ownErr := sources[0].applied()
	theirs, theirErr := sources[1].applied()
	if err := errors.Join(ownErr, theirErr, c.FS.RemoveAll(dir), c.checkRoom(other, raftlog.FolderBytes(c.FS, other), 0)); err != nil {
		return err
	}
	newer, older, shared := sources[0], sources[1], []pebble.KeyRange{{Start: []byte{0}}}
	switch {
	case own.Index == theirs.Index && own.Term == theirs.Term:
	case own.Index > theirs.Index:
		shared, err = unchanged(older.DB, theirs, own)
	default:
		newer, older = older, newer
		shared, err = unchanged(older.DB, own, theirs)
	}
	if err != nil {
		return err
	}
	db, err := c.openDatabase(dir)
	if err != nil {
		return err
	}
	return errors.Join(db.fill(ctx, newer, older, shared), db.shut())
}

// OpenBeside is Open for a damaged database. While it loads, Get takes the keys that are
// shared from the database in other, if that can give them.
func OpenBeside(cfg Config, other string, shared func(key []byte) bool) (*Store, error) {
	lender, err := cfg.openDamaged(other)
	if err != nil {
		return nil, err
	}
	defer lender.DB.Close()
	load := cfg.Load
	cfg.noCompactions = true // One might meet the damage.
	cfg.Load = func(db pebble.Reader) error { return load(borrower{db, lender.DB, shared}) }
	return Open(cfg)
}

type borrower struct {
	pebble.Reader
	lender pebble.Reader
	shared func(key []byte) bool
}

// Get asks the lender first, since damage that its own database meets closes that.
func (b borrower) Get(key []byte) ([]byte, io.Closer, error) {
	if b.shared != nil && b.shared(key) {
		if value, closer, err := b.lender.Get(key); err == nil {
			return value, closer, nil
		}
	}
	return b.Reader.Get(key)
}

// openDamaged opens a database for reading, where damage fails only the read that meets it.
func (c Config) openDamaged(dir string) (*database, error) {
	d, options := &database{dir: dir, guard: newGuard(c.FS, c.Logger)}, c.options()
	d.guard.protect(options)
	options.DisableConsistencyCheck = true // A table that is short or missing is damage like any other.
	options.ReadOnly, options.EventListener = true, &pebble.EventListener{
		BackgroundError: func(error) {}, DataCorruption: func(pebble.DataCorruptionInfo) {},
	}
	var err error
	if d.DB, err = pebble.Open(dir, options); err != nil {
		return nil, cmp.Or(d.guard.err(), err)
	}
	if err := d.guard.err(); err != nil {
		return nil, errors.Join(err, d.DB.Close())
	}
	return d, nil
}

// fill copies own, with the other's help in the shared ranges. Only the last may have no end.
func (d *database) fill(ctx context.Context, own, other *database, shared []pebble.KeyRange) error {
	from := []byte{0}
	for _, keys := range shared {
		if err := d.fillRange(ctx, from, keys.Start, own); err != nil {
			return err
		}
		if err := d.fillRange(ctx, keys.Start, keys.End, own, other); err != nil || keys.End == nil {
			return err
		}
		from = keys.End
	}
	return d.fillRange(ctx, from, nil, own)
}

// fillRange copies from one source until that fails, and then goes on from the next.
func (d *database) fillRange(ctx context.Context, start, end []byte, sources ...*database) error {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return nil
	}
	batch := d.DB.NewBatch()
	defer batch.Close()
	save := func() error {
		defer batch.Reset()
		return errors.Join(batch.Commit(pebble.NoSync), d.flush(ctx))
	}
	next, bound := bytes.Clone(start), end
	for turn, stuck := 0, 0; ; turn++ {
		iter, err := sources[turn%len(sources)].DB.NewIter(&pebble.IterOptions{UpperBound: bound})
		if err != nil {
			return err
		}
		for ok := iter.SeekGE(bytes.Clone(next)); ok; ok = iter.Next() {
			value, unread := iter.ValueAndErr()
			if unread != nil {
				break // The iterator keeps the error.
			}
			if err = batch.Set(iter.Key(), value, nil); err == nil && batch.Len() >= spliceBatch {
				err = save()
			}
			if err != nil {
				return errors.Join(err, iter.Close())
			}
			next = append(append(next[:0], iter.Key()...), 0)
			stuck = 0
		}
		damage := iter.Close()
		switch stuck++; {
		case damage == nil && bytes.Equal(bound, end):
			return save()
		case damage == nil:
			next, bound, stuck = bound, end, 0
		case len(sources) == 1:
			return fmt.Errorf("the newer database is damaged at %q, which may have changed since the older: %w", next, damage)
		case stuck == len(sources):
			// A read opens the next table of every level, so the damage that stops one source may be far ahead.
			nearer := nextTable(sources, next, bound)
			if bytes.Equal(nearer, bound) {
				return fmt.Errorf("both databases are damaged at %q: %w", next, damage)
			}
			bound, stuck = nearer, 0
		}
	}
}

// nextTable returns the first key after start at which a source's table begins, or end if none does before that.
func nextTable(sources []*database, start, end []byte) []byte {
	for _, source := range sources {
		for _, level := range source.DB.DebugCurrentVersion().Levels { // SSTables fails if a file is missing.
			for table := range level.All() {
				if first := table.Smallest().UserKey; bytes.Compare(first, start) > 0 && (end == nil || bytes.Compare(first, end) < 0) {
					end = first
				}
			}
		}
	}
	return bytes.Clone(end)
}
