package peer

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// acknowledgeAll plays a ledger that answers every waiting call at once.
func acknowledgeAll(o *outbox) {
	r := &ebbv1.RecordResults{}
	o.mu.Lock()
	for id := range o.pending {
		r.Ids, r.Statuses = append(r.Ids, id), append(r.Statuses, ebbv1.EntryStatus_ENTRY_STATUS_RECORDED)
	}
	o.mu.Unlock()
	o.results(r)
}

func TestABacklogAnsweredAtOnceWakesInTurnsAndFailsNoCall(t *testing.T) {
	const calls, outage = 10_000, 3 * time.Second
	for name, c := range map[string]struct {
		deadline time.Duration
		atOnce   int
	}{
		"patient callers":            {time.Minute, calls / 45},
		"deadlines before the turns": {outage + time.Millisecond, calls},
	} {
		synctest.Test(t, func(t *testing.T) {
			o := &outbox{}
			o.init()
			ctx, cancel := context.WithTimeout(t.Context(), c.deadline)
			defer cancel()
			var callers sync.WaitGroup
			var mu sync.Mutex
			acknowledged := map[time.Time]int{}
			for range calls {
				callers.Go(func() {
					if o.record(ctx, &ebbv1.LedgerEntry{}) == nil {
						mu.Lock()
						defer mu.Unlock()
						acknowledged[time.Now()]++
					}
				})
			}
			time.Sleep(outage)
			acknowledgeAll(o)
			if pending, _ := o.stats(); pending != 0 {
				t.Errorf("%s: %d answered calls still count toward the limit", name, pending)
			}
			callers.Wait()
			total, most := 0, 0
			for _, n := range acknowledged {
				total, most = total+n, max(most, n)
			}
			if total != calls || most > c.atOnce {
				t.Errorf("%s: %d acknowledged, up to %d at once", name, total, most)
			}
		})
	}
}

// tokenCounter is a connection that counts the records sent on it.
type tokenCounter struct {
	net.Conn
	seen *atomic.Int64
}

func (c tokenCounter) Write(frame []byte) (int, error) {
	c.seen.Add(int64(strings.Count(string(frame), "a token")))
	return len(frame), nil
}

func TestAReconnectionResendsAtOnceAndACallerLearnsWhyItFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 3000
		o := &outbox{}
		o.init()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second+time.Millisecond)
		defer cancel()
		errs := make(chan error, calls)
		for range calls {
			go func() { errs <- o.record(ctx, &ebbv1.LedgerEntry{Token: "a token"}) }()
		}
		time.Sleep(2 * time.Second)
		var sent atomic.Int64
		o.attach(link.New(tokenCounter{seen: &sent}, peerwire.MaxFrame))
		if synctest.Wait(); sent.Load() != calls {
			t.Errorf("%d of %d records were sent on the new connection", sent.Load(), calls)
		}
		refusal := &ebbv1.RecordResults{Error: "nearly full"}
		for id := range uint64(calls) {
			refusal.Ids = append(refusal.Ids, id+1)
		}
		o.results(refusal)
		for range calls {
			if err := <-errs; err == nil || !strings.Contains(err.Error(), refusal.Error) {
				t.Fatalf("Record: %v", err)
			}
		}
	})
}

func TestAFullOutboxOfLongTokensFitsANewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &outbox{}
		o.init()
		defer o.close(ErrClosed)
		long := "a token" + strings.Repeat(".", token.MaxLen-len("a token"))
		for range MaxPending {
			go func() { _ = o.record(t.Context(), &ebbv1.LedgerEntry{Token: long}) }()
		}
		for range maxAssigned {
			o.assigned.add(long)
		}
		synctest.Wait()
		var sent atomic.Int64
		o.attach(link.New(tokenCounter{seen: &sent}, peerwire.MaxFrame))
		o.flush()
		if size := sent.Load() * token.MaxLen; sent.Load() <= maxAssigned || size > transport.MaxBacklog {
			t.Errorf("%d bytes of tokens were sent at once; a connection holds %d", size, transport.MaxBacklog)
		}
		time.Sleep(1500 * time.Millisecond)
		if records := sent.Load() - maxAssigned; records != MaxPending {
			t.Errorf("%d of %d records were sent in 1.5 s", records, MaxPending)
		}
	})
}
