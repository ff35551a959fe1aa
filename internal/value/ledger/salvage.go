package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

// salvageRetry outlasts an election.
const salvageRetry = 5 * time.Second

// salvage restores every record that it can read in db into the group, which drops those that it has or has pruned.
func (c *Config) salvage(ctx context.Context, db pebble.Reader, voters []string) error {
	store, err := loadStore(db, c.layout)
	if err != nil {
		return err
	}
	group, err := ledgerclient.New(ledgerclient.Config{Addrs: voters, Transport: c.Quorum.Transport, RetryFor: salvageRetry})
	if err != nil {
		return err
	}
	defer group.Close()
	var rows block.Block
	var failed, unread error
	for number := range store.meta.Blocks { // By number, since an iterator would end at the first damage.
		switch err := get(db, tableBlocks.key(number), rows.Decode); {
		case errors.Is(err, pebble.ErrNotFound): // It was pruned.
		case errors.As(err, new(*fs.PathError)) && !errors.Is(err, fs.ErrNotExist): // A disk's error may pass.
			failed = fmt.Errorf("it has given all that it can read, but not block %d: %w", number, err)
		case err != nil:
			unread = fmt.Errorf("%w: block %d: %w", quorum.ErrPartlySalvaged, number, err)
		default:
			if err := group.RestoreRows(ctx, &rows); err != nil {
				return err
			}
		}
	}
	return cmp.Or(group.RestoreRows(ctx, &store.open), failed, unread)
}
