package relay

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// inbox is a client's connection, which keeps the results sent to it.
type inbox struct {
	net.Conn
	results chan *ebbv1.RecordResults
}

func newInbox() (*link.Conn, <-chan *ebbv1.RecordResults) {
	in := inbox{results: make(chan *ebbv1.RecordResults, 8)}
	return link.New(in, peerwire.MaxFrame), in.results
}

func (in inbox) Write(frame []byte) (int, error) {
	r := &ebbv1.RecordResults{}
	err := proto.Unmarshal(frame[5:], r)
	in.results <- r
	return len(frame), err
}

func batchOf(ids bool, tokens ...string) *ebbv1.RecordBatch {
	b := &ebbv1.RecordBatch{}
	for i, tok := range tokens {
		if b.Entries = append(b.Entries, &ebbv1.LedgerEntry{Token: tok}); ids {
			b.Ids = append(b.Ids, uint64(i))
		}
	}
	return b
}

// byName is a ledger that gives each entry the status that its token names.
type byName struct{}

func (byName) Append(_ context.Context, entries []*ebbv1.LedgerEntry) (statuses []ebbv1.EntryStatus, _ error) {
	for _, e := range entries {
		statuses = append(statuses, ebbv1.EntryStatus(ebbv1.EntryStatus_value["ENTRY_STATUS_"+e.GetToken()]))
	}
	return statuses, nil
}

func add(t *testing.T, b *batcher, from *link.Conn, batch *ebbv1.RecordBatch) {
	t.Helper()
	if err := b.add(from, batch); err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, b *batcher) {
	var running sync.WaitGroup
	running.Go(func() { b.run(t.Context()) })
	t.Cleanup(running.Wait)
}

func TestEachClientGetsTheStatusesOfItsOwnRecords(t *testing.T) {
	b := newBatcher(byName{})
	first, firstGot := newInbox()
	second, secondGot := newInbox()
	add(t, b, first, batchOf(false, "RECORDED", "RECORDED"))
	add(t, b, second, batchOf(true, "FORGED", "RECORDED"))
	add(t, b, first, batchOf(true, "PAST_HORIZON"))
	run(t, b)
	for got, want := range map[*ebbv1.RecordResults]*ebbv1.RecordResults{
		<-firstGot:  {Ids: []uint64{0}, Statuses: []ebbv1.EntryStatus{ebbv1.EntryStatus_ENTRY_STATUS_PAST_HORIZON}},
		<-secondGot: {Ids: []uint64{0, 1}, Statuses: []ebbv1.EntryStatus{ebbv1.EntryStatus_ENTRY_STATUS_FORGED, ebbv1.EntryStatus_ENTRY_STATUS_RECORDED}},
	} {
		if !proto.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestQueueIsBoundedAndNoticesGiveWayToOutcomes(t *testing.T) {
	b := newBatcher(noLedger{})
	conn, got := newInbox()
	thousand := make([]string, 1000)
	for range MaxQueued / 1000 {
		add(t, b, conn, batchOf(false, thousand...))
	}
	for range MaxQueued/2000 + 1 {
		add(t, b, conn, batchOf(true, thousand...))
	}
	if queued, shed := b.stats(); queued != MaxQueued || shed != MaxQueued/2+1000 {
		t.Errorf("%d queued and %d shed", queued, shed)
	}
	if r := <-got; r.GetError() != errQueueFull.Error() || len(r.GetStatuses()) > 0 {
		t.Errorf("the batch that found no room got %q and %d statuses", r.GetError(), len(r.GetStatuses()))
	}
}

// slowLedger leads, and takes a while over each batch. One that is frozen answers nothing at all.
type slowLedger struct {
	ebbv1.UnimplementedLedgerServer
	ebbv1.UnimplementedQuorumServer
	takes   time.Duration
	frozen  bool
	batches atomic.Int64
}

func (l *slowLedger) Describe(ctx context.Context, _ *ebbv1.DescribeLedgerRequest) (*ebbv1.LedgerInfo, error) {
	if l.frozen {
		<-ctx.Done()
	}
	return &ebbv1.LedgerInfo{Leader: true}, ctx.Err()
}

func (l *slowLedger) Probe(ctx context.Context, _ *ebbv1.QuorumRequest) (*ebbv1.QuorumStatus, error) {
	_, err := l.Describe(ctx, nil)
	return new(ebbv1.QuorumStatus), err
}

func (l *slowLedger) Append(ctx context.Context, r *ebbv1.AppendRequest) (*ebbv1.AppendResponse, error) {
	l.batches.Add(1)
	wait.Sleep(ctx, l.takes)
	statuses, _ := byName{}.Append(ctx, r.GetEntries())
	return &ebbv1.AppendResponse{Statuses: statuses}, ctx.Err()
}

// recordThrough returns what a client is told of one record, by a relay with these ledger nodes.
func recordThrough(t *testing.T, nodes ...*slowLedger) *ebbv1.RecordResults {
	r := &Relay{core: fanout.New(mono.Now(), fanout.Config{})}
	for _, node := range nodes {
		server, listener, err := transport.Config{}.GRPCServer("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		ebbv1.RegisterLedgerServer(server, node)
		ebbv1.RegisterQuorumServer(server, node)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		r.cfg.Ledgers = append(r.cfg.Ledgers, listener.Addr().String())
	}
	ledger, err := r.dialLedger()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = ledger.Close() })
	b := newBatcher(ledger)
	conn, got := newInbox()
	add(t, b, conn, batchOf(true, "RECORDED"))
	run(t, b)
	return <-got
}

func TestASlowLedgerIsWaitedFor(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	slow := &slowLedger{takes: findLeaderWithin + time.Second}
	if r := recordThrough(t, slow); len(r.GetStatuses()) != 1 {
		t.Errorf("got %v after sending %d batches", r, slow.batches.Load())
	}
}

func TestAFrozenLedgerNodeIsLeftForTheNext(t *testing.T) {
	t.Parallel()
	if r := recordThrough(t, &slowLedger{takes: time.Hour, frozen: true}, &slowLedger{}); len(r.GetStatuses()) != 1 {
		t.Errorf("got %v", r)
	}
}

func TestClientsAreToldWhenNoLedgerNodeAnswers(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	if r := recordThrough(t, &slowLedger{takes: time.Hour, frozen: true}); !strings.Contains(r.GetError(), "neither answers nor says that it leads") {
		t.Errorf("got %v", r)
	}
}

func TestARelayWithNoKeyAnswersAllButTheTokensInDoubt(t *testing.T) {
	b := newBatcher(keyed{byName{}, func() []byte { return nil }})
	conn, got := newInbox()
	add(t, b, conn, batchOf(true, "FORGED", "RECORDED"))
	run(t, b)
	if r, want := <-got, (&ebbv1.RecordResults{Ids: []uint64{1}, Statuses: []ebbv1.EntryStatus{ebbv1.EntryStatus_ENTRY_STATUS_RECORDED}}); !proto.Equal(r, want) {
		t.Errorf("got %v", r)
	}
}
