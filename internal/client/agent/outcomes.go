package agent

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// recorder takes batches of outcomes to the ledger through the client's relay. It cannot tell a duplicate from a first record.
//
// A batch is the sender's to repeat for as long as that waits for the answer. If it hangs up first, the batch
// is the agent's, which tries until it ends. So a process can exit without waiting for the ledger.
type recorder struct {
	*Agent
	record  func(ctx context.Context, token, name string, outcome float64) error
	logging rate.Sometimes
}

func (a *Agent) outcomeHandler(record func(context.Context, string, string, float64) error) http.HandlerFunc {
	handler := ledgerclient.OutcomeHandler(&recorder{Agent: a, record: record, logging: rate.Sometimes{Interval: time.Second}})
	return func(w http.ResponseWriter, r *http.Request) {
		a.busy.Add(1)
		defer a.busy.Add(-1)
		handler.ServeHTTP(w, r)
	}
}

func (r *recorder) Append(sender context.Context, entries []*pb.LedgerEntry) ([]pb.EntryStatus, error) {
	ctx, cancel := context.WithCancel(peer.ReturnForeign(r.ctx))
	var statuses []pb.EntryStatus
	var err error
	done := make(chan struct{})
	r.busy.Add(1)
	go func() {
		defer r.busy.Add(-1)
		defer close(done)
		defer cancel()
		if statuses, err = r.recordAll(ctx, entries); err != nil {
			r.logging.Do(func() {
				r.log.Error("the ledger has not taken a batch of outcomes", "outcomes", len(entries), "error", err)
			})
		}
	}()
	select {
	case <-done:
	case <-sender.Done():
		if errors.Is(sender.Err(), context.Canceled) {
			return nil, sender.Err()
		}
		cancel()
		<-done
	}
	return statuses, err
}

func (r *recorder) recordAll(ctx context.Context, entries []*pb.LedgerEntry) ([]pb.EntryStatus, error) {
	statuses := make([]pb.EntryStatus, len(entries))
	var records errgroup.Group
	for i, e := range entries {
		records.Go(func() (err error) {
			if statuses[i] = pb.EntryStatus_ENTRY_STATUS_MALFORMED; e.GetToken() != "" {
				name, outcome := ledgerclient.OutcomeOf(e)
				statuses[i], err = statusOf(r.record(ctx, e.GetToken(), name, outcome))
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
