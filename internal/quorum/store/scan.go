package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// scanRest is how many times as long as it has read that Scan rests.
const scanRest = 9

// Scan reads every table, at a tenth of the speed that it could, and returns ErrDamaged if one is not sound.
func (s *Store) Scan(ctx context.Context) error { return s.scan(ctx, scanRest) }

// Check is Scan at full speed.
func (s *Store) Check(ctx context.Context) error { return s.scan(ctx, 0) }

func (s *Store) scan(ctx context.Context, rest time.Duration) error {
	db := s.live.Load()
	return db.use(ctx, func(ctx context.Context) error {
		paths, err := db.tables()
		if err != nil {
			return err
		}
		for _, path := range paths {
			began := time.Now()
			if err := s.cfg.checkTable(ctx, path); err != nil {
				// A compaction may have deleted it.
				if live, listing := db.tables(); listing != nil || slices.Contains(live, path) {
					return blameFiles(err)
				}
			}
			if !wait.Sleep(ctx, rest*time.Since(began)) {
				return context.Cause(ctx)
			}
		}
		return nil
	})
}

// tables returns the paths of the tables that are in use.
func (d *database) tables() (paths []string, err error) {
	levels, err := d.DB.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, d.guard.PathJoin(d.dir, table.BackingSSTNum.String()+tableSuffix))
	}
	return paths, err
}

// checkTable verifies the checksums that were made when the table was written.
func (c Config) checkTable(ctx context.Context, path string) error {
	file, err := openChecked(c.FS, path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := c.options()
	options.EnsureDefaults()
	table, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return fmt.Errorf("%s: %w", path, errors.Join(err, readable.Close()))
	}
	if err := errors.Join(table.ValidateBlockChecksums(), table.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
