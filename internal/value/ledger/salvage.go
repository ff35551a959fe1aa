package ledger

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// salvageRetry outlasts an election.
const salvageRetry = 5 * time.Second

// salvage restores every record in db into the group, which drops those that it has or has pruned.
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
	send := func(part *ebbv1.ScanPart) error {
		if part.GetBlock() == nil {
			return nil
		}
		if err := rows.Decode(part.GetBlock()); err != nil {
			return err
		}
		return group.RestoreRows(ctx, &rows)
	}
	return (&scanner{db: db, store: store, request: new(ebbv1.ScanRequest), send: send}).run(ctx)
}
