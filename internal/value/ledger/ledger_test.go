package ledger

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func issue(key []byte, age time.Duration) string {
	return token.NewSigner(key).Issue(token.Assignment{Issued: time.Now().Add(-age).Unix(), SampleRate: 1}, "user")
}

func TestEachEntryGetsItsOwnAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		good, late := issue(testKey, 0), issue(testKey, DefaultHorizon-time.Hour)
		cases := []struct {
			token   string
			outcome *float64
			want    string
		}{
			{good, nil, "RECORDED"},
			{issue([]byte("another key"), 0), new(1.0), "FOREIGN"},
			{issue(testKey, 0)[:4] + "AAAAAAAA" + issue(testKey, 0)[12:], new(1.0), "FORGED"},
			{good, new(math.NaN()), "BAD_OUTCOME"},
			{good, new(1.5), "RECORDED"},
			{"", new(1.0), "MALFORMED"},
			{"\xff", new(1.0), "MALFORMED"},
			{strings.Repeat("A", 5<<20), new(1.0), "MALFORMED"},
			{good, new(99.0), "DUPLICATE"},
			{issue(testKey, DefaultHorizon+time.Hour), new(1.0), "PAST_HORIZON"},
			{late, new(0.0), "RECORDED"},
			{late, nil, "DUPLICATE"},
		}
		var entries []*ebbv1.LedgerEntry
		for _, e := range cases {
			entries = append(entries, &ebbv1.LedgerEntry{Token: e.token, Outcome: e.outcome})
		}
		for i, got := range must(c.client.Append(patient(t), entries)) {
			if got.String() != "ENTRY_STATUS_"+cases[i].want {
				t.Errorf("entry %d: %v, want %s", i, got, cases[i].want)
			}
		}
		if got := c.read(0); len(got) != 2 || got[must(token.Parse(good)).ID].Outcome != 1.5 {
			t.Errorf("the first outcome must stand: %+v", got)
		}
	})
}

func TestTheKeyOutlivesARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, s := newCluster(t, 1), newSource(1)
		c.send(s.entries(1, time.Now()))
		c.powerOff(0)
		c.start(0)
		keyless := must(ledgerclient.New(ledgerclient.Config{Addrs: c.addrs}))
		defer keyless.Close()
		if err := send(patient(t), keyless, s.entries(1, time.Now())); err != nil {
			t.Error(err)
		}
	})
}

func TestABackupRestoresToTheSameRecordsAndEstimates(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		from, to, s, ctx := newCluster(t, 1), newCluster(t, 3), newSource(1), patient(t)
		pruned := newSource(2).entries(500, time.Now().Add(-2*time.Hour))
		from.send(pruned)
		entries := s.entries(4000, time.Now())
		from.send(entries[:4000])
		must(from.client.Prune(ctx, time.Now().Add(-time.Hour), func(uint64) {}))
		from.send(entries[4000:])
		var backup bytes.Buffer
		rows := must(from.client.Backup(ctx, ledgerclient.Query{}, &backup)).Rows
		data := backup.Bytes()
		if bytes.Contains(data, testKey) {
			t.Error("the backup holds the signing key")
		}

		flipped := func(at int) []byte { return slices.Concat(data[:at], []byte{data[at] ^ 1}, data[at+1:]) }
		for i, bad := range [][]byte{nil, data[:len(data)/2], data[:len(data)-1], flipped(len(data) / 2), flipped(len(data) - 100), slices.Concat(data, data)} {
			if ledgerclient.CheckBackup(ctx, bytes.NewReader(bad), nil) == nil {
				t.Errorf("damaged backup %d passed the check", i)
			}
		}

		// An interrupted restore, and then a whole one.
		part, err := to.client.Restore(ctx, bytes.NewReader(data[:len(data)/2]), ledgerclient.RestoreOptions{})
		rest := must(to.client.Restore(ctx, bytes.NewReader(data), ledgerclient.RestoreOptions{}))
		if err == nil || part.Added == 0 || rest.Added+rest.AlreadyPresent != rows || !rest.EstimatesRestored {
			t.Errorf("of %d rows, restored %v (%v) and then %v", rows, part, err, rest)
		}
		to.powerOff(to.all()...)
		to.start(to.all()...)
		to.requireEverywhere(s.want)
		for _, zero := range []bool{false, true} {
			got, want := learned(to.client.Estimates(ctx, zero)), asRestored(from.client.Estimates(ctx, zero))
			if !proto.Equal(got, want) || len(want.Estimates) != 9 {
				t.Errorf("estimates %v, want %v", got, want)
			}
		}

		to.send(entries)
		to.requireEverywhere(s.want)
		if err := send(ctx, to.client, pruned); !errors.Is(err, ledgerclient.ErrPastHorizon) {
			t.Errorf("tokens that the original had pruned: %v", err)
		}
		if must(to.client.Restore(ctx, bytes.NewReader(data), ledgerclient.RestoreOptions{})).EstimatesRestored {
			t.Error("a backup's estimates replaced those of a ledger in use")
		}
	})
}

func TestPruneDeletesExactlyWhatWasAsked(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t, 3), patient(t)
		cut := time.Now().Add(-time.Hour)
		old, kept := newSource(1), newSource(2)
		gone, stay := old.entries(1500, cut.Add(-time.Second)), kept.entries(1000, cut)
		// Blocks that are all old, all new and mixed, and old rows that are in no block yet.
		c.send(slices.Concat(gone[:1500], stay[:800], gone[1500:1550], stay[800:], gone[1550:]))

		var between int
		if err := c.client.Scan(ctx, ledgerclient.Query{Until: cut, Merged: true}, func(*uplift.Record) error {
			between++
			return nil
		}); err != nil || between != len(old.want) {
			t.Errorf("%d records before the cut, %v; want %d", between, err, len(old.want))
		}
		if _, err := c.client.Prune(ctx, time.Now().Add(time.Hour), func(uint64) {}); status.Code(err) != codes.InvalidArgument {
			t.Errorf("pruning the future: %v", err)
		}
		must(c.client.Prune(ctx, cut, func(uint64) {}))
		c.requireEverywhere(kept.want)

		c.powerOff(c.all()...)
		c.start(c.all()...)
		if err := send(ctx, c.client, gone); !errors.Is(err, ledgerclient.ErrPastHorizon) {
			t.Errorf("a pruned token: %v", err)
		}
		c.send(stay)
		c.requireEverywhere(kept.want)
	})
}

func TestAScanIsOneMomentWhileRecordsArrive(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, s := newCluster(t, 1), newSource(1)
		entries := s.entries(2000, time.Now())
		c.send(entries[:2000])
		want, got := c.read(0), recordSet{}
		if err := c.client.Records(patient(t), c.addrs[0], func(r *uplift.Record) error {
			if len(got) == 0 {
				c.send(entries[2000:])
			}
			got[r.ID] = *r
			return nil
		}); err != nil || !maps.Equal(got, want) {
			t.Errorf("%d records, %v; want %d", len(got), err, len(want))
		}
	})
}

func TestRolesLimitWhoMayDoWhat(t *testing.T) {
	t.Parallel()
	certify, ctx := catest.New(t), patient(t)
	own := certify(transport.Server, transport.Operator)
	server, listener, err := own.GRPCServer("")
	if err != nil {
		t.Fatal(err)
	}
	addrs := []string{listener.Addr().String()}
	node := must(Open(Config{Quorum: quorum.Config{Dir: "ledger", FS: vfs.NewMem(), Addr: addrs[0], Transport: own, Logger: slog.New(slog.DiscardHandler)}}))
	defer node.Close()
	node.Register(server)
	quorum.Register(server, node.Group())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	must(quorum.Admin{Group: "ledger", Addrs: addrs, Transport: own}.Bootstrap(ctx))

	var backup bytes.Buffer
	for _, c := range []struct {
		role transport.Role
		key  []byte
		want string
	}{
		{transport.Server, testKey, "append read"},
		{transport.Recorder, nil, "append"},
		{transport.Recorder, []byte("a key of its own"), ""},
		{transport.Viewer, nil, "read"},
		{transport.Operator, nil, "read restore prune"},
		{transport.Gate, nil, ""},
	} {
		client := must(ledgerclient.New(ledgerclient.Config{Addrs: addrs, Transport: certify(c.role), Key: func() []byte { return c.key }}))
		var allowed []string
		try := func(what string, err error) {
			if err == nil {
				allowed = append(allowed, what)
			} else if status.Code(err) != codes.PermissionDenied {
				t.Errorf("%s, %s: %v", c.role, what, err)
			}
		}
		try("append", send(ctx, client, []*ebbv1.LedgerEntry{{Token: issue(testKey, 0)}}))
		try("read", client.Records(ctx, addrs[0], func(*uplift.Record) error { return nil }))
		if backup.Len() == 0 {
			must(client.Backup(ctx, ledgerclient.Query{}, &backup))
		}
		_, err := client.Restore(ctx, bytes.NewReader(backup.Bytes()), ledgerclient.RestoreOptions{})
		try("restore", err)
		_, err = client.Prune(ctx, time.Unix(1, 0), func(uint64) {})
		try("prune", err)
		var rows block.Block
		rows.Add(&uplift.Record{Assignment: must(token.NewSigner(testKey).Verify(issue(testKey, 0)))})
		_, err = client.RestoreParts(ctx, func(give func(*ebbv1.ScanPart, *block.Block) error) error { return give(new(ebbv1.ScanPart), &rows) })
		if (err == nil) != (c.role == transport.Operator) {
			t.Errorf("%s, adding rows: %v", c.role, err)
		}
		if client.Close(); strings.Join(allowed, " ") != c.want {
			t.Errorf("%s may %v, want %q", c.role, allowed, c.want)
		}
	}
}

func TestAWrongClockExpiresNothingOnceItIsRightOrIfItWasRight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const month = 30 * 24 * time.Hour
		for _, errs := range [][2]time.Duration{{month, 0}, {0, month}, {-month, 0}} {
			var ahead atomic.Int64
			ahead.Store(int64(errs[0]))
			c := newCluster(t, 1, func(cfg *Config) {
				cfg.WallClock = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
			})
			ahead.Store(int64(errs[1]))
			c.send(newSource(1).entries(5, time.Now()))
			if errs[0] < 0 { // To the node this is a step ahead, which may be wrong.
				c.powerOff(0)
				c.start(0)
			}
			must(c.client.Prune(patient(t), time.Now().Add(-time.Hour), func(uint64) {}))
		}
	})
}

func TestAPruneHidesAllThatItWillDeleteFromItsFirstStep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, fresh := newCluster(t, 1), newSource(1)
		c.send(newSource(2).entries(50, time.Now().Add(-2*time.Hour)))
		c.send(fresh.entries(50, time.Now()))
		must(service{Node: c.hosts[0].node}.Prune(patient(t), &ebbv1.PruneRequest{Before: time.Now().Add(-time.Hour).Unix()}))
		if got := c.read(0); !maps.Equal(got, fresh.want) {
			t.Errorf("it shows %d assignments, of which %d are to stay", len(got), len(fresh.want))
		}
	})
}

func TestAPruneByAClockThatIsAheadDeletesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		var behind atomic.Int64 // The caller has the real clock, so it is the node's that is taken as right at the start.
		behind.Store(int64(80 * day))
		c, s := newCluster(t, 1, func(cfg *Config) {
			cfg.WallClock = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
		}), newSource(1)
		c.send(s.entries(5, time.Now().Add(-81*day)))
		for _, stepped := range []bool{false, true} {
			if stepped {
				behind.Store(0)
			}
			if _, err := c.client.Prune(patient(t), time.Now().Add(-80*day-time.Hour), func(uint64) {}); status.Code(err) != codes.FailedPrecondition {
				t.Errorf("with the node's clock stepped too (%v): %v", stepped, err)
			}
		}
		older := &ebbv1.PruneRequest{Before: time.Now().Add(-time.Hour).Unix()} // as 48a21cb sends it
		if _, err := (service{Node: c.hosts[0].node}).Prune(patient(t), older); status.Code(err) != codes.InvalidArgument {
			t.Errorf("with no word of the caller's clock: %v", err)
		}
		c.requireEverywhere(s.want)
	})
}

func TestAPruneByTheWrongClockThatTheLeaderStartedWithDeletesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		c := newCluster(t, 1)
		c.send(newSource(1).entries(5, time.Now().Add(-5*day))) // That is the true time, and every clock here is ahead.
		for source := range uint64(2) {
			if rows, _, err := c.client.PruneAs(patient(t), ledgerclient.Pruning{Period: 2 * day}, func(uint64) {}); rows != 0 || err != nil {
				t.Fatalf("deleted %d rows: %v", rows, err)
			}
			c.send(newSource(2+source).entries(5, time.Now())) // Records under the wrong clock change nothing.
		}
		c.send(newSource(4).entries(1, time.Now().Add(-5*day-20*time.Hour)))
		if rows, _, err := c.client.PruneAs(patient(t), ledgerclient.Pruning{Period: 36 * time.Hour}, func(uint64) {}); rows == 0 || rows > 2 || err != nil {
			t.Errorf("one assignment is older than the period, and %d rows were deleted: %v", rows, err)
		}
	})
}

func TestATokenIsForeignOnlyIfTheControllersKeyIsNotItsKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, ctx, newKey := newCluster(t, 1), patient(t), []byte("a new controller's key")
		old, renewed, forger := newSource(1), newSource(2), newSource(3)
		renewed.signer, forger.signer = token.NewSigner(newKey), token.NewSigner([]byte("nobody's"))
		c.send(old.entries(1, time.Now()))
		var entries []*ebbv1.LedgerEntry
		for _, s := range []*source{forger, old, renewed} {
			entries = append(entries, s.entries(1, time.Now())[0])
		}
		unreachable := errors.New("no controller answers")
		keyless := must(ledgerclient.New(ledgerclient.Config{Addrs: c.addrs, AskKey: func(context.Context) ([]byte, error) { return newKey, unreachable }}))
		defer keyless.Close()
		if _, err := keyless.Append(ctx, entries[2:]); !errors.Is(err, unreachable) {
			t.Errorf("with nobody to ask: %v", err)
		}
		if got := must(keyless.Append(ctx, entries)); got[0] != ebbv1.EntryStatus_ENTRY_STATUS_FOREIGN || got[1] != ebbv1.EntryStatus_ENTRY_STATUS_RECORDED || got[2] != got[0] {
			t.Errorf("with nobody to ask, a batch with one good token gets %v", got)
		}
		unreachable = nil
		want := []ebbv1.EntryStatus{ebbv1.EntryStatus_ENTRY_STATUS_FOREIGN, ebbv1.EntryStatus_ENTRY_STATUS_DUPLICATE, ebbv1.EntryStatus_ENTRY_STATUS_RECORDED}
		if got := must(keyless.Append(ctx, entries)); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestWithNoControllerToAskATokenIsForeignOnlyOnceRelaysHaveSentTheirKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, ctx, newKey := newCluster(t, 1), patient(t), []byte("a new controller's key")
		c.send(newSource(1).entries(1, time.Now()))
		renewed, forger := newSource(2), newSource(3)
		renewed.signer, forger.signer = token.NewSigner(newKey), token.NewSigner([]byte("nobody's"))
		entries := []*ebbv1.LedgerEntry{renewed.entries(1, time.Now())[0], forger.entries(1, time.Now())[0]}
		doubting, stop := make(chan struct{}), make(chan struct{})
		keyless := must(ledgerclient.New(ledgerclient.Config{Addrs: c.addrs, AskKey: func(context.Context) ([]byte, error) {
			close(doubting)
			return nil, nil
		}}))
		defer keyless.Close()
		relay := must(ledgerclient.New(ledgerclient.Config{Addrs: c.addrs, Key: func() []byte { return newKey }}))
		defer relay.Close()
		var teaching sync.WaitGroup
		teaching.Go(func() {
			for <-doubting; ; {
				select {
				case <-stop:
					return
				case <-time.After(teachingRound / 4):
					must(relay.Append(ctx, []*ebbv1.LedgerEntry{{}}))
				}
			}
		})
		rows := func() int64 { return c.hosts[0].node.machine.meta.Load().Counts.Rows }
		before := rows()
		got := must(keyless.Append(ctx, entries))
		close(stop)
		teaching.Wait()
		// The client sends a call this long again if the node stalls, and may then hear of a duplicate.
		if added := rows() - before; added != 1 || ledgerclient.Refusal(got[0]) != nil || got[1] != ebbv1.EntryStatus_ENTRY_STATUS_FOREIGN {
			t.Errorf("got %v, and %d rows were added", got, added)
		}
	})
}
