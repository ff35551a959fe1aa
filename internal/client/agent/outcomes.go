package agent

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// recorder takes batches of outcomes to the ledger through the client's relay. It cannot tell a duplicate from a first record.
type recorder struct {
	record func(ctx context.Context, token string, outcome float64) error
}

func (r *recorder) Append(ctx context.Context, entries []*pb.LedgerEntry) ([]pb.EntryStatus, error) {
	ctx = peer.ReturnForeign(ctx)
	statuses := make([]pb.EntryStatus, len(entries))
	var records errgroup.Group
	for i, e := range entries {
		records.Go(func() (err error) {
			if statuses[i] = pb.EntryStatus_ENTRY_STATUS_MALFORMED; e.GetToken() != "" {
				statuses[i], err = statusOf(r.record(ctx, e.GetToken(), e.GetOutcome()))
			}
			return err
		})
	}
	return statuses, records.Wait()
}

// statusOf undoes ledgerclient.Refusal. Any other error is one after which the batch should be sent again.
func statusOf(err error) (pb.EntryStatus, error) {
	if err == nil {
		return pb.EntryStatus_ENTRY_STATUS_RECORDED, nil
	}
	for number := range pb.EntryStatus_name {
		if errors.Is(err, ledgerclient.Refusal(pb.EntryStatus(number))) {
			return pb.EntryStatus(number), nil
		}
	}
	return 0, err
}
