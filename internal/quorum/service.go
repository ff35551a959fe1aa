package quorum

import (
	"context"
	"errors"
	"net"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/quorum/store"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// Register serves the nodes' peers and admins on s. Call it once per server, with
// every node that shares it. The server must accept messages of 4 MiB.
func Register(s grpc.ServiceRegistrar, nodes ...*Node) {
	pb.RegisterQuorumServer(s, &service{nodes: nodes})
}

type service struct {
	pb.UnimplementedQuorumServer
	nodes []*Node
}

// node returns the group's node if the caller has one of the roles.
func (s *service) node(ctx context.Context, group string, roles ...transport.Role) (*Node, error) {
	if err := transport.CheckContext(ctx, roles...); err != nil {
		return nil, err
	}
	n := first(slices.Values(s.nodes), func(n *Node) bool { return n.cfg.Group == group })
	if n == nil {
		return nil, status.Errorf(codes.NotFound, "this server has no node of the group %q", group)
	}
	if n.closing.Err() != nil {
		return nil, statusOf(ErrClosed)
	}
	if err := identity.Check(ctx, group, n.ID()); err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "%s: %v", n.cfg.Addr, err)
	}
	return n, nil
}

// statusOf gives Unavailable to whatever a retry may mend.
func statusOf(err error) error {
	if errors.Is(err, errRefused) {
		return status.Error(codes.FailedPrecondition, err.Error())
	} else if code := status.Code(err); code == codes.OK || code == codes.FailedPrecondition || code == codes.InvalidArgument {
		return err
	}
	return status.Error(codes.Unavailable, err.Error())
}

func (s *service) Probe(ctx context.Context, req *pb.QuorumRequest) (*pb.QuorumStatus, error) {
	n, err := s.node(ctx, req.Group, transport.Server, transport.Operator, transport.Viewer)
	if err != nil {
		return nil, err
	}
	return n.probe(), nil
}

// opening returns the first message of a peer's stream, and the node that the stream is for.
func opening[M interface{ GetGroup() string }](ctx context.Context, s *service, recv func() (M, error)) (n *Node, m M, err error) {
	if err := transport.CheckContext(ctx, transport.Server); err != nil {
		return nil, m, err
	}
	if m, err = recv(); err == nil {
		n, err = s.node(ctx, m.GetGroup(), transport.Server)
	}
	return n, m, err
}

func (s *service) Deliver(stream pb.Quorum_DeliverServer) error {
	n, batch, err := opening(stream.Context(), s, stream.Recv)
	for ; err == nil; batch, err = stream.Recv() {
		r, _, err := n.running()
		if errors.Is(err, ErrClosed) {
			return statusOf(err)
		} else if err != nil {
			continue
		}
		var letters []letter
		for _, envelope := range batch.Envelopes {
			if l, ok := r.unseal(envelope); ok && l.message.GetType() != raftpb.MsgSnap {
				letters = append(letters, l)
			}
		}
		r.post(func() {
			for _, l := range letters {
				r.receive(l)
			}
		})
	}
	return err
}

func (s *service) Snapshot(stream pb.Quorum_SnapshotServer) error {
	n, chunk, err := opening(stream.Context(), s, stream.Recv)
	if err != nil {
		return err
	}
	r, _, err := n.running()
	if err != nil {
		return statusOf(err)
	}
	l, ok := r.unseal(chunk.Header)
	if !ok {
		return status.Error(codes.FailedPrecondition, "the snapshot is for another node")
	}
	// ErrDisk would be about this node's own database.
	if err := r.receiveSnapshot(stream.Context(), l); errors.Is(err, store.ErrDamaged) && !errors.Is(err, ErrDisk) {
		return status.Error(codes.DataLoss, err.Error())
	} else if err != nil {
		return statusOf(err)
	}
	return stream.SendAndClose(&pb.QuorumReply{})
}

func (s *service) Copy(stream pb.Quorum_CopyServer) error {
	n, req, err := opening(stream.Context(), s, stream.Recv)
	if err != nil {
		return err
	}
	held, err := readStamps(stream)
	if err != nil {
		return err
	}
	return statusOf(n.lend(stream.Context(), req, held, stream.Send))
}

func (s *service) Bootstrap(ctx context.Context, req *pb.QuorumRequest) (*pb.QuorumBootstrapReply, error) {
	n, err := s.node(ctx, req.Group, transport.Operator, transport.Server)
	if err != nil {
		return nil, err
	}
	want, _ := identity.Addressee(ctx, req.Group)
	created, err := n.bootstrap(ctx, want)
	return &pb.QuorumBootstrapReply{Created: created}, statusOf(err)
}

// operate runs an operator's request on the group's node.
func (s *service) operate(ctx context.Context, group string, do func(*Node, context.Context) error) (*pb.QuorumReply, error) {
	n, err := s.node(ctx, group, transport.Operator)
	if err != nil {
		return nil, err
	}
	return &pb.QuorumReply{}, statusOf(do(n, ctx))
}

func (s *service) Replace(ctx context.Context, req *pb.QuorumReplaceRequest) (*pb.QuorumReply, error) {
	return s.operate(ctx, req.Group, func(n *Node, ctx context.Context) error {
		if req.OldAddr == "" || req.NewAddr == "" {
			return status.Error(codes.InvalidArgument, "a group's size is fixed: for another size, create a new cluster and run `ebb import`")
		}
		if _, _, err := net.SplitHostPort(req.NewAddr); err != nil {
			return status.Errorf(codes.InvalidArgument, "the new address must be host:port: %v", err)
		}
		return n.lead(ctx, func(r *replica) (bool, error) { return r.replace(req.OldAddr, req.NewAddr) })
	})
}

func (s *service) Retire(ctx context.Context, req *pb.QuorumRetireRequest) (*pb.QuorumReply, error) {
	return s.operate(ctx, req.Group, func(n *Node, ctx context.Context) error {
		if successor, _ := identity.Parse(req.Successor); !successor.Known() || successor.Group(req.Group) == n.ID() {
			return status.Errorf(codes.InvalidArgument, "%q is not the id of another cluster", req.Successor)
		}
		return n.lead(ctx, func(r *replica) (bool, error) { return r.retire(req) })
	})
}

func (s *service) Override(ctx context.Context, req *pb.QuorumRequest) (*pb.QuorumReply, error) {
	return s.operate(ctx, req.Group, (*Node).override)
}

func (s *service) Rebuild(ctx context.Context, req *pb.QuorumRequest) (*pb.QuorumReply, error) {
	return s.operate(ctx, req.Group, (*Node).rebuild)
}
