package ledger

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"
	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/base/memdisk"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestMain(m *testing.M) {
	slowtest.Overlap()
	goleak.VerifyTestMain(m)
}

var (
	testKey = []byte("0123456789abcdef0123456789abcdef")
	// smallLayout makes a few thousand rows cross many seals and checkpoints.
	smallLayout = layout{blockRows: 300, blockCells: 1024, blocksPerCheckpoint: 3, journalEntries: 40}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for ctx := patient(t); !done(); {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A host keeps its port through restarts of its node, so that no other test can take it.
type host struct {
	port   net.Listener
	calls  chan net.Conn // what the port has accepted
	disk   *vfs.MemFS
	full   atomic.Bool
	cut    *atomic.Bool // Of the running node: it can send nothing more.
	node   *Node
	server *grpc.Server
	served chan struct{}
}

// accept has connections wait for the next node while none runs, as the kernel's queue does.
func (h *host) accept() {
	defer close(h.calls)
	for conn, err := h.port.Accept(); err == nil; conn, err = h.port.Accept() {
		h.calls <- conn
	}
}

// lentPort is a host's port for as long as one node runs.
type lentPort struct {
	*host
	lent     context.Context
	giveBack context.CancelFunc
}

func (p lentPort) Addr() net.Addr { return p.port.Addr() }

func (p lentPort) Close() error {
	p.giveBack()
	return nil
}

func (p lentPort) Accept() (net.Conn, error) {
	select {
	case conn := <-p.calls:
		return conn, nil
	case <-p.lent.Done():
		return nil, net.ErrClosed
	}
}

type cuttableConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c cuttableConn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil // gRPC would spin on an error, until its reader saw one too.
	}
	return c.Conn.Write(p)
}

type fillableDisk struct {
	vfs.FS
	full *atomic.Bool
}

func (h *host) image() *vfs.MemFS { return memdisk.Image(h.disk) }

func (d fillableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 200 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

type cluster struct {
	t      *testing.T
	addrs  []string
	hosts  []*host
	client *ledgerclient.Client
	adjust []func(*Config)
}

func newCluster(t *testing.T, size int, adjust ...func(*Config)) *cluster {
	c := &cluster{t: t, adjust: adjust}
	for range size {
		c.addHost()
	}
	for i := range size {
		c.start(i)
	}
	c.client = must(ledgerclient.New(ledgerclient.Config{Addrs: c.addrs, Key: func() []byte { return testKey }}))
	t.Cleanup(func() {
		c.client.Close()
		c.powerOff(c.all()...)
		for _, h := range c.hosts {
			h.port.Close()
			for conn := range h.calls {
				conn.Close()
			}
		}
	})
	must(quorum.Admin{Group: "ledger", Addrs: c.addrs}.Bootstrap(patient(t)))
	return c
}

func (c *cluster) addHost() {
	h := &host{port: must(transport.Config{}.ListenRaw("")), calls: make(chan net.Conn), disk: vfs.NewCrashableMem()}
	go h.accept()
	c.hosts, c.addrs = append(c.hosts, h), append(c.addrs, h.port.Addr().String())
}

func (c *cluster) all() (indexes []int) {
	for i := range c.hosts {
		indexes = append(indexes, i)
	}
	return indexes
}

func (c *cluster) start(indexes ...int) {
	for _, i := range indexes {
		h, cut := c.hosts[i], new(atomic.Bool)
		h.cut, h.server, h.served = cut, grpc.NewServer(), make(chan struct{})
		cfg := Config{layout: smallLayout, maxBallast: 1 << 20, Quorum: quorum.Config{
			Dir: "ledger", FS: fillableDisk{memdisk.InUse{FS: h.disk}, &h.full}, Addr: c.addrs[i], Peers: c.addrs, RetainBytes: 64 << 10,
			Transport: transport.Config{Wrap: func(conn net.Conn, _ string) net.Conn { return cuttableConn{conn, cut} }},
			Logger:    slog.New(slog.DiscardHandler),
		}}
		for _, adjust := range c.adjust {
			adjust(&cfg)
		}
		h.node = must(Open(cfg))
		h.node.Register(h.server)
		quorum.Register(h.server, h.node.Group())
		lent, giveBack := context.WithCancel(context.Background())
		go func() {
			defer close(h.served)
			_ = h.server.Serve(lentPort{h, lent, giveBack})
		}()
	}
}

// powerOff silences the nodes at once, and leaves their disks with only what was synced by then.
func (c *cluster) powerOff(indexes ...int) {
	var running []*host
	for _, i := range indexes {
		if h := c.hosts[i]; h.node != nil {
			h.cut.Store(true)
			running = append(running, h)
		}
	}
	for _, h := range running {
		h.server.Stop()
		<-h.served
		h.disk = h.image()
	}
	for _, h := range running {
		h.node.Close()
		h.node = nil
	}
}

func (c *cluster) leader() (index int) {
	eventually(c.t, "there is a leader", func() bool {
		for i, h := range c.hosts {
			if index = i; h.node != nil && h.node.leadership().IsSelf {
				return true
			}
		}
		return false
	})
	return index
}

func (c *cluster) awaitVoters() {
	eventually(c.t, "every node votes", func() bool {
		for _, h := range c.hosts {
			if state := h.node.Group().Status().State; state != "leader" && state != "follower" {
				return false
			}
		}
		return true
	})
}

type recordSet map[token.ID]uplift.Record

// read fails the test if the node has an assignment twice.
func (c *cluster) read(index int) recordSet {
	c.t.Helper()
	all := recordSet{}
	if err := c.client.Records(patient(c.t), c.addrs[index], func(r *uplift.Record) error {
		if _, twice := all[r.ID]; twice {
			c.t.Errorf("node %d has %v twice", index, r.ID)
		}
		all[r.ID] = *r
		return nil
	}); err != nil {
		c.t.Fatal(err)
	}
	return all
}

// A source makes up one client's entries, and knows what the ledger should make of them.
type source struct {
	world  *upliftest.World
	signer *token.Signer
	want   recordSet
}

func newSource(seed uint64) *source {
	return &source{upliftest.NewWorld(seed), token.NewSigner(testKey), recordSet{}}
}

// entries gives notices of n assignments and most of their outcomes, shuffled, with some sent twice.
func (s *source) entries(n int, issued time.Time) (entries []*ebbv1.LedgerEntry) {
	for i := range n {
		r := s.world.Request(&upliftest.Drift(0)[i%3]).Record
		r.Issued = issued.Unix()
		signed := s.signer.Issue(r.Assignment, "user")
		r.Assignment = must(s.signer.Verify(signed))
		s.want[r.ID] = r
		for range 1 + i%7/6 {
			if entries = append(entries, &ebbv1.LedgerEntry{Token: signed}); r.HasOutcome {
				entries = append(entries, &ebbv1.LedgerEntry{Token: signed, Outcome: &r.Outcome})
			}
		}
	}
	s.world.Rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	return entries
}

// send has every entry acknowledged, in small batches.
func send(ctx context.Context, client *ledgerclient.Client, entries []*ebbv1.LedgerEntry) error {
	for ; len(entries) > 0; entries = entries[min(100, len(entries)):] {
		statuses, err := client.Append(ctx, entries[:min(100, len(entries))])
		if err != nil {
			return err
		}
		for _, s := range statuses {
			if err := ledgerclient.Refusal(s); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cluster) send(entries []*ebbv1.LedgerEntry) {
	c.t.Helper()
	if err := send(patient(c.t), c.client, entries); err != nil {
		c.t.Fatal(err)
	}
}

// learned leaves out what an answer says of the ledger's format.
func learned(e *ebbv1.Estimates, err error) *ebbv1.Estimates {
	must(e, err).SharesControls = false
	return e
}

// asRestored is what a backup of the estimates says, until there are new records: the same, but that it acquits no plan.
func asRestored(e *ebbv1.Estimates, err error) *ebbv1.Estimates {
	for _, c := range learned(e, err).Estimates {
		c.Unproven, c.HelpsAnyway = true, false
	}
	return e
}
