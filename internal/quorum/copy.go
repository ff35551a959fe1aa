package quorum

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/quorum/store"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A node that is behind or damaged fetches another's database, and keeps each table as it arrives. If the
// copy is cut short, or takes so long that the log no longer continues from it, the next one fetches
// only the tables that are new. So copies get shorter for as long as they are faster than writes.

// The caches of a node's folder. A repair has its own, since the other's tables are also in the damaged database.
const (
	snapshotCacheDir = "snapshot-tables"
	spareCacheDir    = "spare-tables"
)

// stampsPerRequest keeps a request to about 1 MiB.
const stampsPerRequest = 30_000

// restPerLook keeps the measuring of large caches to a small part of a copy's time.
const restPerLook = 20

var errBetterLender = errors.New("more of another node's database is here already")

// A copier fetches one database, from whichever node has the least left to send.
type copier struct {
	node          *Node
	own           *pb.QuorumIdentity
	dir, cacheDir string
	evenDamaged   bool
	// lenders returns the nodes whose databases would do, the preferred first.
	lenders func(statuses) []string
	// leader, if set, is waited for however long it is silent. If its disk hangs, its successor orders another copy.
	leader string
	// progress, if set, is told how many bytes are still to come.
	progress func(lender string, left uint64)

	lastLook  time.Time
	lookEvery time.Duration
}

func (c *copier) cache(lender string) store.Cache {
	return store.Cache{FS: c.node.cfg.FS, Root: c.node.cfg.path(c.cacheDir), Lender: lender}
}

func (c *Config) discard(dirs ...string) {
	for _, dir := range dirs {
		_ = c.FS.RemoveAll(c.path(dir)) // It only takes room.
	}
}

// ranked returns the lenders, those that have sent the most first.
func (c *copier) ranked() []string {
	addrs, sent := c.lenders(c.node.peers.heard()), map[string]uint64{}
	for _, addr := range addrs {
		sent[addr] = c.cache(addr).Bytes()
	}
	slices.SortStableFunc(addrs, func(a, b string) int { return cmp.Compare(sent[b], sent[a]) })
	return addrs
}

// tryEach calls try, which must call fetch, with each lender until it succeeds, and says whether it did.
func (c *copier) tryEach(try func(lender string) error) bool {
	c.lastLook, c.lookEvery = time.Now(), c.node.cfg.tick
	for left := c.ranked(); len(left) > 0 && c.node.closing.Err() == nil; {
		began := time.Now()
		switch err := try(left[0]); {
		case err == nil:
			return true
		case errors.Is(err, errBetterLender):
			left = c.ranked()
		default:
			left, c.lastLook, c.lookEvery = left[1:], time.Now(), 2*max(c.lookEvery, min(time.Since(began), hungTicks*c.node.cfg.tick))
		}
	}
	return false
}

// outranked says whether to go back to a lender that had failed or was away. After each failure it
// looks at most half as often, so a lender that keeps failing costs little.
func (c *copier) outranked(lender string) bool {
	if time.Since(c.lastLook) < c.lookEvery {
		return false
	}
	began := time.Now()
	ranked := c.ranked()
	better := len(ranked) > 0 && ranked[0] != lender && c.cache(ranked[0]).Bytes() > c.cache(lender).Bytes()
	c.lastLook = time.Now().Add(restPerLook * time.Since(began))
	return better
}

// fetch copies a node's database into dir, and checks it unless it may be damaged. It fails for one of another history.
func (c *copier) fetch(ctx context.Context, lender string) (at *pb.QuorumApplied, err error) {
	n, cache, began := c.node, c.cache(lender), time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := n.borrow(ctx, lender, &pb.QuorumCopyRequest{Group: n.cfg.Group, Cluster: c.own.Cluster, EvenDamaged: c.evenDamaged}, cache.Stamps()...)
	if err != nil {
		return nil, err
	}
	var received uint64
	recv := stream.Recv
	if lender != c.leader {
		recv = n.unlessSilent(recv, cancel)
	}
	next := func() (*pb.QuorumChunk, error) {
		if c.outranked(lender) {
			return nil, errBetterLender
		}
		chunk, err := recv()
		if received += uint64(len(chunk.GetData())); len(chunk.GetData()) > 0 && c.progress != nil {
			c.progress(lender, chunk.TotalBytes-received)
		}
		return chunk, err
	}
	if c.evenDamaged {
		at, err = n.cfg.storeConfig(nil).ReceiveDamaged(c.dir, cache, next)
	} else {
		at, err = n.cfg.storeConfig(nil).Receive(ctx, c.dir, cache, next)
	}
	if err != nil {
		return nil, err
	}
	n.cfg.Logger.Info("copied a database", "from", lender, "bytes", received, "took", time.Since(began))
	return at, sameHistory(c.own, at.Roster)
}

var errSilentLender = errors.New("it answers, but sends nothing: its disk may hang")

// unlessSilent calls cancel if recv takes too long. It waits longer after each time, since a disk may only be slow.
func (n *Node) unlessSilent(recv func() (*pb.QuorumChunk, error), cancel func()) func() (*pb.QuorumChunk, error) {
	return func() (*pb.QuorumChunk, error) {
		silence := time.AfterFunc(time.Duration(1+n.silentLenders.Load())*hungTicks*n.cfg.tick, cancel)
		chunk, err := recv()
		if !silence.Stop() {
			n.silentLenders.Add(1)
			return nil, errSilentLender
		}
		return chunk, err
	}
}

// borrow asks a node for its database, less the tables with these stamps, until ctx ends.
func (n *Node) borrow(ctx context.Context, addr string, request *pb.QuorumCopyRequest, stamps ...string) (pb.Quorum_CopyClient, error) {
	client, err := n.peers.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	stream, err := client.Copy(ctx)
	if err != nil {
		return nil, err
	}
	err = stream.Send(request)
	for some := range slices.Chunk(stamps, stampsPerRequest) {
		if err == nil {
			err = stream.Send(&pb.QuorumCopyRequest{Stamps: some})
		}
	}
	if err != nil && !errors.Is(err, io.EOF) { // After EOF, the lender's reason comes with its reply.
		return nil, err
	}
	return stream, stream.CloseSend()
}

// readStamps returns those that borrow sent after its request.
func readStamps(stream pb.Quorum_CopyServer) (map[string]bool, error) {
	for held := map[string]bool{}; ; {
		more, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return held, nil
		} else if err != nil {
			return nil, err
		}
		for _, stamp := range more.Stamps {
			held[stamp] = true
		}
	}
}
