package peer

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	trial       = 2 * time.Minute
	ledgerTakes = 20 * time.Millisecond
)

// playedRelay answers each write of records after ledgerTakes, and has the client renew twice a second.
type playedRelay struct {
	net.Conn
	outbox          outbox
	failing         atomic.Bool
	writes, records atomic.Int64
}

func playRelay(ctx context.Context) *playedRelay {
	r := &playedRelay{}
	r.outbox.init()
	r.outbox.attach(link.New(r, peerwire.MaxFrame))
	go func() {
		for wait.Sleep(ctx, 500*time.Millisecond) {
			r.outbox.flush()
		}
	}()
	return r
}

func (r *playedRelay) Write(frames []byte) (int, error) {
	r.writes.Add(1)
	results := &ebbv1.RecordResults{}
	for rest := frames; len(rest) > 0; {
		var batch ebbv1.RecordBatch
		end := 5 + binary.LittleEndian.Uint32(rest)
		if err := proto.Unmarshal(rest[5:end], &batch); err != nil {
			return 0, err
		}
		results.Ids, rest = append(results.Ids, batch.Ids...), rest[end:]
	}
	for range results.Ids {
		results.Statuses = append(results.Statuses, ebbv1.EntryStatus_ENTRY_STATUS_RECORDED)
	}
	if r.records.Add(int64(len(results.Ids))); r.failing.Load() {
		results.Error = "no leader"
	}
	time.AfterFunc(ledgerTakes, func() { r.outbox.results(results) })
	return len(frames), nil
}

func TestCallersThatComeByThemselvesShareWritesAndKeepTheirDeadlines(t *testing.T) {
	slowtest.Sweep(t)
	for _, c := range []struct {
		rate, writesEach float64
		timeout          time.Duration
	}{{6, 0.5, time.Minute}, {18, 0.15, time.Minute}, {200, 0.08, time.Minute}, {200, 1, 25 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			r, rng := playRelay(t.Context()), rand.New(rand.NewPCG(1, 1))
			var callers sync.WaitGroup
			for began := time.Now(); time.Since(began) < trial; time.Sleep(time.Duration(rng.ExpFloat64() / c.rate * float64(time.Second))) {
				callers.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), c.timeout)
					defer cancel()
					called := time.Now()
					if err := r.outbox.record(ctx, &ebbv1.LedgerEntry{}); err != nil || time.Since(called) > maxHold+ledgerTakes {
						t.Errorf("%+v: a call took %v: %v", c, time.Since(called), err)
					}
				})
			}
			callers.Wait()
			if each := float64(r.writes.Load()) / float64(r.records.Load()); each > c.writesEach {
				t.Errorf("%+v: %.2f writes for each record", c, each)
			}
		})
	}
}

func TestWorkersThatRecordInTurnAreNotThrottled(t *testing.T) {
	slowtest.Sweep(t)
	for _, workers := range []int{1, 2, 8, 15, 16, 20, 64} {
		for _, think := range []time.Duration{0, 30 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				r := playRelay(t.Context())
				var callers sync.WaitGroup
				for range workers {
					callers.Go(func() {
						for began := time.Now(); time.Since(began) < trial/10; time.Sleep(think) {
							_ = r.outbox.record(t.Context(), &ebbv1.LedgerEntry{})
						}
					})
				}
				callers.Wait()
				unheld := float64(workers) * float64(trial/10) / float64(ledgerTakes+think)
				if share := float64(r.records.Load()) / unheld; share < 0.75 || workers == 1 && share < 1 {
					t.Errorf("%d workers that pause %v made %.2f of the records that they could", workers, think, share)
				}
			})
		}
	}
}

func TestFailedRecordsAreResentTogetherUntilTheyAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, outage = 1600, time.Minute
		r := playRelay(t.Context())
		r.failing.Store(true)
		errs := make(chan error)
		for range calls {
			go func() { errs <- r.outbox.record(t.Context(), &ebbv1.LedgerEntry{}) }()
		}
		time.Sleep(outage)
		if writes, tries := r.writes.Load(), r.records.Load()/calls; writes > int64(calls/fullBatch+outage/resendEvery) || tries < 15 || tries > 30 {
			t.Errorf("%d writes for %d tries of each record", writes, tries)
		}
		r.failing.Store(false)
		time.Sleep(maxRetry + 2*resendEvery)
		if pending, _ := r.outbox.stats(); pending > 0 {
			t.Errorf("%d records have not been sent again", pending)
		}
		for range calls {
			if err := <-errs; err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestASingleCallerIsNotHeldForLongAfterAnOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := playRelay(t.Context())
		var callers sync.WaitGroup
		for range 3 {
			callers.Go(func() { _ = r.outbox.record(t.Context(), &ebbv1.LedgerEntry{}) })
		}
		callers.Wait()
		for i := range 20 {
			time.Sleep(1100 * time.Millisecond)
			called := time.Now()
			if _ = r.outbox.record(t.Context(), &ebbv1.LedgerEntry{}); i >= maxAlone && time.Since(called) > ledgerTakes {
				t.Fatalf("call %d took %v", i, time.Since(called))
			}
		}
	})
}

func TestASendersBatchWaitsForNoRenewal(t *testing.T) {
	for _, size := range []int{3, fullBatch + 1, 1000} {
		synctest.Test(t, func(t *testing.T) {
			r := playRelay(t.Context())
			for range 10 {
				var calls sync.WaitGroup
				began := time.Now()
				for range size {
					calls.Go(func() { _ = r.outbox.record(ReturnForeign(t.Context()), &ebbv1.LedgerEntry{}) })
				}
				if calls.Wait(); time.Since(began) > 2*ledgerTakes {
					t.Fatalf("a batch of %d took %v", size, time.Since(began))
				}
			}
			if writes := r.writes.Load(); writes > int64(10*(size/fullBatch+2)) {
				t.Errorf("ten batches of %d took %d writes", size, writes)
			}
		})
	}
}
