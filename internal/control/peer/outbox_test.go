package peer

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/renew"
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
	slowtest.Sweep(t)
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
	slowtest.Sweep(t)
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

// answeringConn plays a healthy ledger, which answers each batch after 30 ms.
type answeringConn struct {
	net.Conn
	outbox *outbox
}

func (c answeringConn) Write(frames []byte) (int, error) {
	r := &ebbv1.RecordResults{}
	for in := link.New(readOnly{r: bytes.NewReader(frames)}, peerwire.MaxFrame); ; {
		_, body, err := in.Receive()
		if err != nil {
			time.AfterFunc(30*time.Millisecond, func() { c.outbox.results(r) })
			return len(frames), nil
		}
		var batch ebbv1.RecordBatch
		if err := proto.Unmarshal(body, &batch); err != nil {
			return 0, err
		}
		for _, id := range batch.GetIds() {
			r.Ids, r.Statuses = append(r.Ids, id), append(r.Statuses, ebbv1.EntryStatus_ENTRY_STATUS_RECORDED)
		}
	}
}

type readOnly struct {
	net.Conn
	r *bytes.Reader
}

func (c readOnly) Read(p []byte) (int, error) { return c.r.Read(p) }

func TestLongTokensAreResentAsFastAsTheLedgerAnswers(t *testing.T) {
	slowtest.Sweep(t)
	synctest.Test(t, func(t *testing.T) {
		o := &outbox{}
		o.init()
		defer o.close(ErrClosed)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		long := strings.Repeat(".", token.MaxLen)
		var callers sync.WaitGroup
		var failed atomic.Int64
		for range MaxPending {
			callers.Go(func() {
				if o.record(ctx, &ebbv1.LedgerEntry{Token: long}) != nil {
					failed.Add(1)
				}
			})
		}
		time.Sleep(800 * time.Millisecond)
		o.attach(link.New(answeringConn{outbox: o}, peerwire.MaxFrame))
		if callers.Wait(); failed.Load() > 0 {
			t.Errorf("%d calls failed, with 0.2 s of a healthy ledger left", failed.Load())
		}
	})
}

func TestCallersThatGiveUpQuicklyAndRetryWakeInTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 2000
		o := &outbox{}
		o.init()
		var woken atomic.Int64
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() {
				for err := errNoAnswer; err != nil; {
					ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
					err = o.record(ctx, &ebbv1.LedgerEntry{})
					cancel()
				}
				woken.Add(1)
			})
		}
		time.Sleep(1500 * time.Millisecond)
		acknowledgeAll(o)
		time.Sleep(paceEvery + time.Millisecond)
		if n := woken.Load(); n > calls/45 {
			t.Errorf("%d callers woke in the first turn", n)
		}
		callers.Wait()
		time.Sleep(caughtUpAfter) // for the turns of those who have left
	})
}

func TestARecordIsAwaitedUntilItsConnectionAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &outbox{}
		o.init()
		defer o.close(ErrClosed)
		go func() { _ = o.record(t.Context(), &ebbv1.LedgerEntry{}) }()
		time.Sleep(time.Second)
		if !o.awaits(time.Second) || o.awaits(2*time.Second) {
			t.Error("a record of one second is not awaited as such")
		}
		if o.results(&ebbv1.RecordResults{Ids: []uint64{1}, Error: "no leader"}); o.awaits(0) {
			t.Error("a record that the relay has failed is awaited")
		}
		if o.attach(link.New(tokenCounter{seen: new(atomic.Int64)}, peerwire.MaxFrame)); !o.awaits(0) {
			t.Error("it is not awaited on the next connection")
		}
	})
}

func TestAClientRenewsEarlyRatherThanRunOutOfRoomForTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := StartClient(ClientConfig{Meter: meter.NewClient(1)})
		s := &c.session
		s.route = renew.NewRoute(1, 1)
		if err := s.attach(link.New(tokenCounter{seen: new(atomic.Int64)}, peerwire.MaxFrame)); err != nil {
			t.Fatal(err)
		}
		defer s.detach()
		for i := range 4 * maxAssigned {
			if !c.Assigned("a token") {
				t.Fatalf("no room for token %d", i)
			}
			if i%1000 == 0 {
				synctest.Wait()
				s.mu.Lock()
				s.route.Heard(mono.Now(), time.Hour)
				s.stepLocked()
				s.mu.Unlock()
			}
		}
		synctest.Wait()
	})
}

func TestCallsThatGiveUpBesideAHealthyLedgerPaceNoLaterOne(t *testing.T) {
	for name, answered := range map[string][]bool{"one that is lost": {false}, "several that are answered": {true, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			o := &outbox{}
			o.init()
			defer o.close(ErrClosed)
			for i, isAnswered := range answered {
				ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
				_ = o.record(ctx, &ebbv1.LedgerEntry{})
				if cancel(); isAnswered {
					o.results(&ebbv1.RecordResults{Ids: []uint64{uint64(i + 1)}, Statuses: []ebbv1.EntryStatus{ebbv1.EntryStatus_ENTRY_STATUS_RECORDED}})
				}
				time.Sleep(3 * time.Second)
			}
			var woken atomic.Bool
			go func() { woken.Store(o.record(t.Context(), &ebbv1.LedgerEntry{}) == nil) }()
			synctest.Wait()
			acknowledgeAll(o)
			if synctest.Wait(); !woken.Load() {
				t.Errorf("after %s, a call waits for its turn", name)
			}
			time.Sleep(paceEvery)
		})
	}
}

func TestAForeignTokenEndsOnlyACallThatAskedForThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &outbox{}
		o.init()
		defer o.close(ErrClosed)
		errs := make(chan error, 2)
		for _, ctx := range []context.Context{t.Context(), ReturnForeign(t.Context())} {
			go func() { errs <- o.record(ctx, &ebbv1.LedgerEntry{}) }()
		}
		synctest.Wait()
		o.results(&ebbv1.RecordResults{Ids: []uint64{1, 2}, Error: token.ErrForeign.Error()})
		if time.Sleep(time.Second); len(errs) != 1 || !errors.Is(<-errs, token.ErrForeign) {
			t.Error("want one call ended, with ErrForeign")
		}
	})
}
