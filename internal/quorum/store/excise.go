package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Survey returns the durable position of the live database, and whether it has keys in any of the ranges.
// It needs no room. No Store may be open.
func (c Config) Survey(ranges []pebble.KeyRange) (index uint64, found bool, err error) {
	live, err := c.liveDir()
	if err == nil {
		err = prepare(c.FS, live)
	}
	if err != nil {
		return 0, false, err
	}
	db, err := c.openDamaged(live)
	if err != nil {
		return 0, false, err
	}
	defer func() { err = errors.Join(err, db.DB.Close()) }()
	iter, err := db.DB.NewIter(nil)
	if err != nil {
		return 0, false, err
	}
	found = slices.ContainsFunc(ranges, func(r pebble.KeyRange) bool { return iter.SeekGE(r.Start) && bytes.Compare(iter.Key(), r.End) < 0 })
	applied, err := db.applied()
	return applied.GetIndex(), found, errors.Join(err, iter.Close())
}

// Excise deletes ranges of keys from the live database, in order, and writes no table. No Store may be open.
func (c Config) Excise(ctx context.Context, ranges []pebble.KeyRange) error {
	live, err := c.liveDir()
	if err != nil {
		return err
	}
	c.noCompactions = true
	db, err := c.openDatabase(live)
	if err != nil {
		return err
	}
	for i := 0; i < len(ranges) && err == nil; i++ {
		err = errors.Join(db.DB.Excise(ctx, ranges[i]), db.guard.err())
	}
	return errors.Join(err, db.shut())
}
