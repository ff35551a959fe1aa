package store

import (
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// ViewWreck calls read with a database that is too damaged to Open, and the last entry that it says it has applied, or 0.
// If nothing says which tables make up the database, every read of it fails.
func ViewWreck(cfg Config, read func(db pebble.Reader, applied uint64) error) error {
	dir, err := cfg.liveDir()
	if err != nil {
		return err
	}
	db, err := cfg.openDamaged(dir)
	if err != nil {
		return errors.Join(read(unreadable{err}, 0), err)
	}
	applied, _ := db.applied()
	return errors.Join(read(db.DB, applied.GetIndex()), db.DB.Close())
}

type unreadable struct{ cause error }

func (u unreadable) Get([]byte) ([]byte, io.Closer, error) { return nil, nil, u.cause }

func (u unreadable) NewIter(*pebble.IterOptions) (*pebble.Iterator, error) { return nil, u.cause }

func (u unreadable) NewIterWithContext(context.Context, *pebble.IterOptions) (*pebble.Iterator, error) {
	return nil, u.cause
}

func (unreadable) Close() error { return nil }
