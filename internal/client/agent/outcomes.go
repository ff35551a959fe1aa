package agent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lanternfeed/ebb/internal/control/peer"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// recorder takes batches of outcomes to the ledger through the client's relay. It knows a duplicate only within a batch.
//
// A batch is its sender's to repeat until it is answered.
type recorder struct {
	*Agent
	record  func(ctx context.Context, token, name string, outcome float64) error
	room    *semaphore.Weighted // for the records that the client lets wait at once; batches take it in turn
	logging rate.Sometimes
}

func (a *Agent) outcomeHandler(record func(context.Context, string, string, float64) error) http.HandlerFunc {
	handler := ledgerclient.OutcomeHandler(&recorder{Agent: a, record: record, room: semaphore.NewWeighted(peer.MaxPending), logging: rate.Sometimes{Interval: time.Second}})
	return func(w http.ResponseWriter, r *http.Request) {
		a.busy.Add(1)
		defer a.busy.Add(-1)
		if r.Header.Get("Ebb-Session") == "" {
			a.lastPost.Store(new(time.Now()))
		}
		if err := a.Cluster.Accept(r.Header.Get("Ebb-Cluster")); err != nil && a.Cluster.Known() {
			ledgerclient.Defer(w, err)
			return
		}
		handler.ServeHTTP(w, r)
	}
}

// Append goes on with a batch whose sender hangs up, as one that exits does, until the agent ends.
// That sender's spool may end with its container. Only a batch that finds room in time is kept so.
func (r *recorder) Append(sender context.Context, entries []*pb.LedgerEntry) ([]pb.EntryStatus, error) {
	roomBy, _ := sender.Deadline()
	outcomes, statuses, done := byOutcome(entries), make([]pb.EntryStatus, len(entries)), make(chan error, 1)
	if err := r.awaitRoom(roomBy, len(outcomes)); err != nil {
		return nil, r.logged(entries, err)
	}
	ctx, cancel := context.WithCancel(peer.ReturnForeign(r.ctx))
	r.busy.Add(1)
	go func() {
		defer cancel()
		err := r.logged(entries, r.recordAll(ctx, entries, outcomes, statuses))
		r.busy.Add(-1) // A batch that has been answered holds up no drain.
		done <- err
	}()
	select {
	case err := <-done:
		return statuses, err
	case <-sender.Done():
	}
	if errors.Is(sender.Err(), context.Canceled) {
		return nil, sender.Err()
	}
	cancel()
	return statuses, <-done
}

func (r *recorder) awaitRoom(deadline time.Time, records int) error {
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	if err := r.room.Acquire(ctx, int64(records)); err != nil {
		return fmt.Errorf("earlier batches still await the ledger: %w", err)
	}
	return nil
}

func (r *recorder) logged(entries []*pb.LedgerEntry, err error) error {
	if err != nil {
		r.logging.Do(func() {
			r.log.Error("the ledger has not taken a batch of outcomes", "outcomes", len(entries), "error", err)
		})
	}
	return err
}

// byOutcome returns the places of each outcome's values.
func byOutcome(entries []*pb.LedgerEntry) [][]int {
	type outcome struct{ token, name string }
	places := make(map[outcome][]int, len(entries))
	for i, e := range entries {
		name, _ := ledgerclient.OutcomeOf(e)
		key := outcome{e.GetToken(), name}
		places[key] = append(places[key], i)
	}
	return slices.Collect(maps.Values(places))
}

// recordAll sets the statuses, and gives back the batch's room.
func (r *recorder) recordAll(ctx context.Context, entries []*pb.LedgerEntry, outcomes [][]int, statuses []pb.EntryStatus) error {
	var records errgroup.Group
	for _, same := range outcomes {
		records.Go(func() error {
			defer r.room.Release(1)
			return r.recordFirst(ctx, entries, same, statuses)
		})
	}
	return records.Wait()
}

// recordFirst sets the statuses of the entries at some places, which are values of one outcome. The first that the ledger takes stands.
func (r *recorder) recordFirst(ctx context.Context, entries []*pb.LedgerEntry, places []int, statuses []pb.EntryStatus) (err error) {
	var status pb.EntryStatus
	for n, i := range places {
		switch e := entries[i]; {
		case e.GetToken() == "":
			status = pb.EntryStatus_ENTRY_STATUS_MALFORMED
		case n == 0 || status == pb.EntryStatus_ENTRY_STATUS_BAD_OUTCOME:
			name, value := ledgerclient.OutcomeOf(e)
			if status, err = statusOf(r.record(ctx, e.GetToken(), name, value)); err != nil {
				return err
			}
		case status == pb.EntryStatus_ENTRY_STATUS_RECORDED:
			status = pb.EntryStatus_ENTRY_STATUS_DUPLICATE
		}
		statuses[i] = status
	}
	return nil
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
