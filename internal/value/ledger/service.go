package ledger

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// service is a Node's gRPC face.
type service struct {
	ebbv1.UnimplementedLedgerServer
	*Node
}

var readers = []transport.Role{transport.Server, transport.Viewer, transport.Operator}

// unavailable tells the caller to try again, and where.
func (s service) unavailable(cause error) error {
	st := status.New(codes.Unavailable, cause.Error())
	if redirected, err := st.WithDetails(&ebbv1.LedgerRedirect{Leader: s.leadership().Leader}); err == nil {
		st = redirected
	}
	return st.Err()
}

// writable measures afresh, since a small disk fills between two of the watch's looks. It fails
// unless this node leads and the group has room. A full node that knows no leader says that it is full,
// which is the likely reason.
func (s service) writable() error {
	const advice = "no new record is taken until there is room: grow the disk, or run `ebb ledger backup` and `ebb ledger prune`"
	switch l, disk := s.leadership(), s.cfg.measureDisk(); {
	case disk.full && (l.IsSelf || l.Leader == ""):
		return status.Errorf(codes.ResourceExhausted, "%v, with %d MiB free and %d MiB kept in reserve; %s",
			ledgerclient.ErrFull, disk.free>>20, disk.reserve>>20, advice)
	case !l.IsSelf:
		return s.unavailable(quorum.ErrNotLeader)
	case s.disk.peersFull.Load():
		return status.Errorf(codes.ResourceExhausted, "%v on nodes that no majority can do without; %s", ledgerclient.ErrFull, advice)
	}
	return nil
}

func (s service) propose(ctx context.Context, proposal []byte) ([]byte, error) {
	result, err := s.group.Propose(ctx, proposal)
	if errors.Is(err, quorum.ErrTooLarge) {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	} else if err != nil {
		return nil, s.unavailable(err)
	}
	return result, nil
}

func (s service) Estimate(ctx context.Context, request *ebbv1.EstimateRequest) (*ebbv1.Estimates, error) {
	if err := transport.CheckContext(ctx, readers...); err != nil {
		return nil, err
	}
	if _, err := s.group.ConfirmLeader(ctx); err != nil {
		return nil, s.unavailable(err)
	}
	if err := s.doubtIfDue(ctx); err != nil {
		return nil, err
	}
	if request.Uses != nil && !s.machine.follows(request.Uses) {
		if err := s.follow(ctx, request.Uses); err != nil {
			return nil, err
		}
	}
	estimates := s.machine.estimator(request.MissingIsZero).Estimates()
	s.machine.useNamed(estimates, request.Uses)
	estimates.PrunedBefore, estimates.DoubtsOldGains = s.machine.forgottenBefore(), true
	if estimates.SharesControls = s.upgraded(); !estimates.SharesControls && s.group.FoundedWithID() {
		estimates.SharesControls, _ = s.upgrade(ctx) // A new cluster has no version to go back to. The next call tries again.
	}
	return estimates, nil
}

// follow does nothing in a group that cannot store named outcomes yet.
func (s service) follow(ctx context.Context, uses *ebbv1.OutcomeUses) error {
	if err := transport.CheckContext(ctx, transport.Server); err != nil {
		return err
	}
	if ok, err := s.upgrade(ctx); !ok {
		return err
	}
	body, err := proto.Marshal(uses)
	if err == nil {
		_, err = s.propose(ctx, commandFollow.with(0, body))
	}
	return err
}

func (s service) Describe(ctx context.Context, _ *ebbv1.DescribeLedgerRequest) (*ebbv1.LedgerInfo, error) {
	if err := transport.CheckContext(ctx, readers...); err != nil {
		return nil, err
	}
	return s.Info(), nil
}

// streamView sends what read makes of one snapshot, which has all that was acknowledged.
func streamView[Part any](s service, stream grpc.ServerStreamingServer[Part], read func(context.Context, pebble.Reader, func(*Part) error) error) error {
	ctx := stream.Context()
	if err := transport.CheckContext(ctx, readers...); err != nil {
		return err
	}
	if err := s.group.CatchUp(ctx); err != nil {
		return s.unavailable(err)
	}
	// A send can block for as long as the reader likes, but the node must be able to end a view at
	// any time. So the view hands its parts over, and never sends.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	parts := make(chan *Part, 1)
	var viewErr error
	go func() {
		defer close(parts)
		s.scans.Add(1)
		defer s.scans.Add(-1)
		viewErr = s.group.View(ctx, func(ctx context.Context, db pebble.Reader) error {
			return read(ctx, db, func(part *Part) error {
				select {
				case parts <- part:
					return nil
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			})
		})
	}()
	for part := range parts {
		if err := stream.Send(part); err != nil {
			return err
		}
	}
	if viewErr != nil {
		return s.unavailable(viewErr)
	}
	return nil
}

func (s service) Scan(request *ebbv1.ScanRequest, stream grpc.ServerStreamingServer[ebbv1.ScanPart]) error {
	return streamView(s, stream, func(ctx context.Context, db pebble.Reader, send func(*ebbv1.ScanPart) error) error {
		store, err := loadStore(db, s.cfg.layout)
		if err != nil {
			return err
		}
		head := s.info(&store.meta)
		head.DoomedBefore = store.doomedBefore
		if err := send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Head{Head: head}}); err != nil {
			return err
		}
		return (&scanner{db: db, store: store, request: request, send: send}).run(ctx)
	})
}

func (s service) Prune(ctx context.Context, request *ebbv1.PruneRequest) (*ebbv1.PruneResponse, error) {
	if err := transport.CheckContext(ctx, transport.Operator); err != nil {
		return nil, err
	}
	if ahead := time.Duration(request.Began-s.surelyNow()) * time.Second; request.Began != 0 && ahead > maxPruneSkew {
		return nil, status.Errorf(codes.FailedPrecondition, "cannot prune: the command's clock is %v ahead of this node's, or of what this node's was before a step, "+
			"so too much might be deleted; if both clocks are right now, restart this node", ahead)
	}
	before, keep := max(request.Before, request.RecordsBefore), request.RecordsBefore != 0
	if err := checkPruneTime(before, s.surelyNow()); err != nil {
		return nil, err
	}
	if isTallyStep(request.Cursor) || isIndexStep(request.Cursor) || isShedStep(request.Cursor) {
		return nil, status.Error(codes.InvalidArgument, "that is no cursor of a prune")
	}
	// A step may write, and nothing that a scan holds on to comes back before it ends.
	if s.scans.Load() > 0 && s.cfg.measureDisk().full || s.disk.peerPinned.Load() {
		return nil, s.unavailable(errors.New("a node is nearly full, and a backup, export, report or tally is reading it: prune once that has ended"))
	}
	if request.ByPeriod {
		spans, err := s.busySpans(ctx)
		if err != nil {
			return nil, s.unavailable(err)
		}
		before = countBack(spans, min(request.Began, s.surelyNow()), request.Began-before)
	}
	if keep || request.WholeHours {
		before = hourOf(before) * hourSeconds
	}
	switch first := len(request.Cursor) == 0; {
	case keep && (first || tableKept.holds(request.Cursor)):
		rows, next, err := s.keepStep(ctx, before, request.Cursor)
		if err != nil && status.Code(err) != codes.FailedPrecondition {
			err = s.unavailable(err)
		}
		return &ebbv1.PruneResponse{Rows: rows, Cursor: next, Before: before}, err
	case first && s.upgraded():
		if _, err := s.propose(ctx, commandForget.with(uint64(before), nil)); err != nil {
			return nil, err
		}
	}
	rows, next, err := s.pruneStep(ctx, before, request.Cursor)
	return &ebbv1.PruneResponse{Rows: rows, Cursor: next, Before: before}, err
}

func (s service) pruneStep(ctx context.Context, before int64, cursor []byte) (rows uint64, next []byte, err error) {
	if before > s.machine.doomedBefore() {
		if err := s.upkeep.dooming.Acquire(ctx, doomingWhole); err != nil {
			return 0, nil, s.unavailable(err)
		}
		defer s.upkeep.dooming.Release(doomingWhole)
	}
	result, err := s.propose(ctx, commandPrune.with(uint64(before), cursor))
	if err != nil {
		return 0, nil, err
	}
	return be.Uint64(result), result[8:], nil
}

// maxPruneSkew is the most that a wrong clock can add to what a prune deletes, unless the node started with it.
const maxPruneSkew = time.Hour

func checkPruneTime(before, now int64) error {
	if before > now {
		return status.Errorf(codes.InvalidArgument, "cannot prune before %s: that is in the future, so new records would be refused until then",
			time.Unix(before, 0).UTC().Format(time.RFC3339))
	}
	return nil
}

func (s service) Restore(ctx context.Context, part *ebbv1.ScanPart) (*ebbv1.RestoreResponse, error) {
	if err := transport.CheckContext(ctx, transport.Operator); err != nil {
		return nil, err
	}
	if err := s.writable(); err != nil {
		return nil, err
	}
	switch p := part.Part.(type) {
	case *ebbv1.ScanPart_Block:
		return s.restoreRows(ctx, p.Block)
	case *ebbv1.ScanPart_Estimators:
		_, err := s.propose(ctx, commandUpload.with(p.Estimators.GetOffset(), p.Estimators.GetData()))
		return &ebbv1.RestoreResponse{}, err
	case *ebbv1.ScanPart_Tally:
		return &ebbv1.RestoreResponse{}, s.restoreTally(ctx, p.Tally)
	case *ebbv1.ScanPart_End:
		return s.restoreEnd(ctx, p.End)
	default:
		return &ebbv1.RestoreResponse{}, nil
	}
}

// errCrossed has a restore send its estimates again.
var errCrossed = status.Error(codes.Aborted, "another restore is sending its estimates")

func (s service) restoreEnd(ctx context.Context, end *ebbv1.ScanEnd) (*ebbv1.RestoreResponse, error) {
	if err := checkPruneTime(end.GetPrunedBefore(), s.cfg.WallClock().Unix()); err != nil {
		return nil, err
	}
	if yields, err := s.yieldsTo(ctx, end); err != nil {
		return nil, err
	} else if yields {
		defer func() { _, _ = s.appendLive(ctx, new(block.Block)) }() // It is live again, by this or by its next row.
		if err := s.resuming.Acquire(ctx, resumingWhole); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		defer s.resuming.Release(resumingWhole)
		if err := s.forgetStart(ctx); err != nil {
			return nil, err
		}
	}
	date := be.AppendUint64(nil, uint64(max(end.GetNewest(), end.GetPrunedBefore())))
	adoption, err := s.propose(ctx, commandAdopt.with(uint64(end.GetPrunedBefore()), append(date, end.GetEstimatorsSha256()...)))
	if err != nil {
		return nil, err
	} else if adoption[0] == adoptionCrossed {
		return nil, errCrossed
	}
	return &ebbv1.RestoreResponse{EstimatesRestored: adoption[0] == adoptionDone}, nil
}

func (s service) restoreRows(ctx context.Context, data []byte) (*ebbv1.RestoreResponse, error) {
	var rows block.Block
	err := errors.Join(rows.Decode(data), rows.Each(func(r *uplift.Record) error {
		if !(math.Abs(r.Outcome) <= ledgerclient.MaxOutcome) {
			return ledgerclient.ErrBadOutcome
		}
		if r.Name != "" && (!r.HasOutcome || !token.IsOutcomeName(r.Name)) {
			return token.ErrOutcomeName
		}
		return r.Check()
	}))
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if rows.Dropped = nil; rows.Extended() {
		if ok, err := s.upgrade(ctx); !ok {
			return nil, s.unavailable(errors.Join(err, ledgerclient.ErrUpgrading))
		}
	}
	// The plain encoding, so that the limit on a proposal's size also limits its rows.
	verdicts, err := s.propose(ctx, rows.AppendTo(commandRestore.with(0, nil)))
	var n [len(statusOf)]uint64
	for _, v := range verdicts {
		n[v]++
	}
	return &ebbv1.RestoreResponse{Added: n[verdictAdded], AlreadyPresent: n[verdictDuplicate], Pruned: n[verdictPruned]}, err
}
