package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// ViewWreck calls read with a database that is too damaged to Open, and the last entry that it says it has applied, or 0.
func ViewWreck(cfg Config, read func(db pebble.Reader, applied uint64) error) error {
	dir, err := cfg.liveDir()
	if err != nil {
		return err
	}
	db, err := cfg.openDamaged(dir)
	if err != nil {
		return err
	}
	applied, _ := db.applied()
	return errors.Join(read(db.DB, applied.GetIndex()), db.DB.Close())
}
