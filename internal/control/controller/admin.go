package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/leader"
	"github.com/lanternfeed/ebb/internal/control/services"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	maxWho      = 256
	maxWhy      = 1024
	historyPage = 1000
	settleWait  = time.Second
)

// adminService serves operators.
type adminService struct {
	ebbv1.UnimplementedAdminServer
	c *Controller
}

// redirect is the answer of a controller that does not lead.
func (s adminService) redirect(why string) error {
	st := status.New(codes.Unavailable, why)
	if detailed, err := st.WithDetails(s.c.cfg.Locate()); err == nil {
		st = detailed
	}
	return st.Err()
}

// MayRead fails unless the caller of a gRPC method may read the cluster's state.
// Servers may, for the status page that they serve.
func MayRead(ctx context.Context) error {
	return transport.CheckContext(ctx, transport.Viewer, transport.Operator, transport.Server)
}

// asLeader runs f in the decision loop, once a quorum has confirmed that this
// controller still leads. A deposed leader thus never gives a stale answer.
func (s adminService) asLeader(ctx context.Context, f func(now mono.Time, t *term)) error {
	if err := MayRead(ctx); err != nil {
		return err
	}
	if err := s.c.node.Retired(); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	epoch, err := s.c.node.ConfirmLeader(ctx)
	if err != nil {
		return s.redirect(err.Error())
	}
	inOffice := false
	s.c.decide(func(now mono.Time, t *term) {
		if inOffice = t.Standing().GetEpoch() == epoch; inOffice {
			f(now, t)
		}
	})
	if !inOffice {
		return s.redirect("this controller is still taking office")
	}
	return nil
}

// office is asLeader for a caller that waits for the policy, which nothing in the decision loop may do.
func (s adminService) office(ctx context.Context) (office *leader.Leader, err error) {
	err = s.asLeader(ctx, func(_ mono.Time, t *term) { office = t.Leader })
	if err == nil {
		settle(office)
	}
	return office, err
}

func (s adminService) Locate(ctx context.Context, _ *ebbv1.LocateRequest) (*ebbv1.Location, error) {
	if err := MayRead(ctx); err != nil {
		return nil, err
	}
	return s.c.cfg.Locate(), nil
}

func (s adminService) Status(ctx context.Context, req *ebbv1.ClusterStatusRequest) (resp *ebbv1.ClusterStatus, err error) {
	office, err := s.office(ctx)
	if err != nil {
		return nil, err
	}
	if resp, err = office.Status(mono.Now(), req.GetService()); err != nil {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	leads := s.c.decide(func(now mono.Time, t *term) {
		resp.Leader, resp.Controls = s.c.cfg.Quorum.Addr, t.controls
		resp.Relays, resp.Clients = s.c.board.count(now)
		if t.stopping > 0 && !t.settings.Stopped {
			resp.Policy.Notes = append(resp.Policy.Notes, "This leader obeys a stop that the controllers have yet to write, so the next may not. Check their disks.")
		}
		if s.c.cfg.Ledger != nil {
			resp.EstimatesAgeS = new(now.Sub(t.estimated).Seconds())
		}
	})
	if !leads {
		return nil, s.redirect("this controller has just lost the lead")
	}
	return resp, nil
}

func (s adminService) Explain(ctx context.Context, req *ebbv1.ExplainRequest) (resp *ebbv1.Explanation, err error) {
	office, err := s.office(ctx)
	if err != nil {
		return nil, err
	}
	if resp, err = office.Explain(mono.Now(), req.GetPlan()); errors.Is(err, services.ErrBusy) {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	return resp, nil
}

func (s adminService) Confirm(ctx context.Context, req *ebbv1.ConfirmRequest) (resp *ebbv1.Confirmation, err error) {
	err = s.asLeader(ctx, func(now mono.Time, t *term) { resp = t.Confirmation(now, req) })
	return resp, err
}

func (s adminService) GetControls(ctx context.Context, _ *ebbv1.GetControlsRequest) (resp *ebbv1.Controls, err error) {
	if err := MayRead(ctx); err != nil {
		return nil, err
	}
	if err := s.awaitChanges(ctx); err != nil { // A stop that is still being written came before the caller's change too.
		return nil, status.FromContextError(err).Err()
	}
	err = s.asLeader(ctx, func(_ mono.Time, t *term) {
		resp = proto.CloneOf(t.controls)
		resp.UnixMs = s.c.cfg.WallClock().UnixMilli()
	})
	return resp, err
}

func (s adminService) GetConfig(ctx context.Context, req *ebbv1.GetConfigRequest) (*ebbv1.LoggedChange, error) {
	number := req.GetNumber()
	err := s.asLeader(ctx, func(_ mono.Time, t *term) {
		if number == 0 {
			number = t.controls.GetConfigChange()
		}
	})
	if err != nil {
		return nil, err
	}
	if number == 0 {
		return nil, status.Error(codes.NotFound, "no configuration has been applied yet")
	}
	change, found := &ebbv1.LoggedChange{}, false
	if err := s.view(ctx, func(db pebble.Reader) (err error) {
		found, err = get(db, numbered(configPrefix, number), change)
		return err
	}); err != nil {
		return nil, err
	}
	if !found {
		return nil, status.Errorf(codes.NotFound, "change %d did not set a configuration", number)
	}
	return change, nil
}

func (s adminService) History(ctx context.Context, req *ebbv1.HistoryRequest) (*ebbv1.HistoryResponse, error) {
	if err := s.asLeader(ctx, func(mono.Time, *term) {}); err != nil {
		return nil, err
	}
	if err := s.settle(ctx); err != nil {
		return nil, err
	}
	before, limit := req.GetBefore(), min(int(req.GetLimit()), historyPage)
	if before == 0 {
		before = math.MaxUint64
	}
	if limit == 0 {
		limit = historyPage
	}
	resp := &ebbv1.HistoryResponse{}
	return resp, s.view(ctx, func(db pebble.Reader) (err error) {
		resp.Changes, err = history(db, before, limit)
		return err
	})
}

// settle fails unless every change that is on its way to the log soon gets there.
// An operator reads the history to learn what became of one that timed out.
func (s adminService) settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settleWait)
	defer cancel()
	if s.awaitChanges(ctx) != nil {
		return status.Error(codes.FailedPrecondition, "a change has yet to be saved, and may still take effect; check the controllers' disks, and ask again")
	}
	return nil
}

// awaitChanges waits for those that are in progress.
func (s adminService) awaitChanges(ctx context.Context) error {
	for ended := range s.c.changing.Range {
		select {
		case <-ended.(chan struct{}):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// view reads the database once it holds every change that is in force.
func (s adminService) view(ctx context.Context, read func(pebble.Reader) error) error {
	err := s.c.node.CatchUp(ctx)
	if err == nil {
		err = s.c.node.View(ctx, func(_ context.Context, db pebble.Reader) error { return read(db) })
	}
	if err != nil {
		return s.redirect(err.Error())
	}
	return nil
}

func (s adminService) Change(ctx context.Context, req *ebbv1.ChangeRequest) (*ebbv1.ChangeResponse, error) {
	if err := transport.CheckContext(ctx, transport.Operator); err != nil {
		return nil, err
	}
	if name := transport.Name(ctx); name != "" {
		req.Who = name
	}
	ended := make(chan struct{})
	s.c.changing.Store(ended, nil)
	defer close(ended)
	defer s.c.changing.Delete(ended)
	conditional := req.GetKind() == ebbv1.ChangeKind_CHANGE_KIND_CONFIG_AFTER
	if configures(req.GetKind()) || conditional {
		if err := s.c.configuring.Acquire(ctx, 1); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		defer s.c.configuring.Release(1)
	}
	if conditional {
		req.Kind = ebbv1.ChangeKind_CHANGE_KIND_CONFIG
		if err := s.refuseUnseen(ctx, req); err != nil {
			return nil, err
		}
	} else if req.GetKind() == ebbv1.ChangeKind_CHANGE_KIND_ROLLBACK {
		if err := s.resolveRollback(ctx, req); err != nil {
			return nil, err
		}
	}
	if err := checkChange(req); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if req.GetKind() == ebbv1.ChangeKind_CHANGE_KIND_CONFIG {
		req.Config = config.Stored(req.GetConfig())
	}
	var stopping *term
	commit := ctx
	if err := s.asLeader(ctx, func(now mono.Time, t *term) {
		if req.GetKind() == ebbv1.ChangeKind_CHANGE_KIND_STOP {
			stopping, commit = t, context.WithoutCancel(ctx) // It binds for as long as a hung disk keeps it waiting.
			t.stopping++
			t.enforce()
		}
	}); err != nil {
		return nil, err
	}
	resp, err := s.commit(commit, req)
	s.c.decide(func(now mono.Time, t *term) {
		if t != stopping {
			return
		}
		if t.stopping--; !t.settings.Stopped {
			t.enforce()
		}
	})
	if status.Code(err) == codes.Aborted {
		return nil, err
	} else if err != nil {
		return nil, s.redirect(status.Convert(err).Message())
	}
	s.c.cfg.Logger.Info("change", "number", resp.GetChange().GetNumber(), "kind", req.GetKind(), "who", req.GetWho(), "why", req.GetWhy())
	return resp, s.describe(ctx, resp)
}

// commit returns a change's answer. One that is sent again needs no second write, which a
// slow disk might never finish within the patience of one attempt.
func (s adminService) commit(ctx context.Context, req *ebbv1.ChangeRequest) (*ebbv1.ChangeResponse, error) {
	if err := s.c.committing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.c.committing.Release(1)
	overtaken := s.refuseOvertaken(ctx, req) // It may be by its own first attempt, which the database then holds.
	resp, repeated := &ebbv1.ChangeResponse{}, false
	if err := s.c.node.View(ctx, func(_ context.Context, db pebble.Reader) (err error) {
		repeated, err = get(db, numbered(requestPrefix, req.GetId()), resp)
		return err
	}); err == nil && repeated {
		return resp, nil
	}
	if err := cmp.Or(overtaken, ctx.Err()); err != nil {
		return nil, err
	}
	// Once proposed, it may commit after its caller has gone, so the history and the next rollback must wait to see.
	result, err := s.c.propose(context.WithoutCancel(ctx), &ebbv1.ControllerCommand{Command: &ebbv1.ControllerCommand_Change{Change: req}})
	if err != nil {
		return nil, err
	}
	return resp, proto.Unmarshal(result, resp)
}

func configures(kind ebbv1.ChangeKind) bool {
	return kind == ebbv1.ChangeKind_CHANGE_KIND_CONFIG || kind == ebbv1.ChangeKind_CHANGE_KIND_ROLLBACK
}

// describe fills in what a new configuration changed. If it fails, the caller sends the change
// again, which is harmless.
func (s adminService) describe(ctx context.Context, resp *ebbv1.ChangeResponse) error {
	change := resp.GetChange()
	if !configures(change.GetKind()) {
		return nil
	}
	var before, after ebbv1.LoggedChange
	err := s.view(ctx, func(db pebble.Reader) error {
		_, errBefore := get(db, numbered(configPrefix, change.GetReplaced()), &before)
		_, errAfter := get(db, numbered(configPrefix, change.GetNumber()), &after)
		return errors.Join(errBefore, errAfter)
	})
	resp.Differences = config.Changes(before.GetConfig(), after.GetConfig())
	return err
}

// resolveRollback fills in the change to restore, and its configuration.
func (s adminService) resolveRollback(ctx context.Context, req *ebbv1.ChangeRequest) error {
	named, err := s.GetConfig(ctx, &ebbv1.GetConfigRequest{Number: req.GetRestore()})
	if err != nil {
		return err
	}
	if req.GetRestore() == 0 {
		var repeated bool
		var before *ebbv1.LoggedChange
		if err := s.view(ctx, func(db pebble.Reader) (err error) {
			if repeated, err = get(db, numbered(requestPrefix, req.GetId()), &ebbv1.ChangeResponse{}); err == nil {
				before, err = configBefore(db, named)
			}
			return err
		}); err != nil {
			return err
		}
		// A request that is sent again gets its first answer from the log, whatever it holds now.
		if before == nil && !repeated {
			return status.Error(codes.NotFound, "the configuration in force is the earliest, so there is none to go back to; `ebb config rollback N` restores that of any change")
		}
		named = cmp.Or(before, named)
	}
	req.Restore, req.Config = named.GetNumber(), named.GetConfig()
	return nil
}

// fitAuthor cuts who and why down to what the log takes, for a change that must never be refused over them.
func fitAuthor(req *ebbv1.ChangeRequest) {
	cut := func(s string, most int) string { return strings.ToValidUTF8(s[:min(len(s), most)], "") }
	req.Who, req.Why = cut(strings.Join(strings.FieldsFunc(req.GetWho(), unicode.IsControl), " "), maxWho), cut(req.GetWhy(), maxWhy)
}

func checkChange(req *ebbv1.ChangeRequest) error {
	if stops(req.GetKind()) {
		fitAuthor(req)
	}
	switch {
	case req.GetId() == 0:
		return errors.New("id: a change needs a random id")
	case len(req.GetWho()) > maxWho || strings.ContainsFunc(req.GetWho(), unicode.IsControl):
		return fmt.Errorf("who: must be one line of at most %d bytes", maxWho)
	case len(req.GetWhy()) > maxWhy:
		return fmt.Errorf("why: must be at most %d bytes long", maxWhy)
	case math.IsNaN(req.GetLimit()) || req.GetLimit() < 0 || req.GetLimit() > 1:
		return fmt.Errorf("limit: must be a share from 0 to 1, not %g", req.GetLimit())
	}
	switch req.GetKind() {
	case ebbv1.ChangeKind_CHANGE_KIND_CONFIG:
		_, err := config.Parse(req.GetConfig())
		return err
	case ebbv1.ChangeKind_CHANGE_KIND_ROLLBACK:
		_, err := config.Load(req.GetConfig())
		return err
	case ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP, ebbv1.ChangeKind_CHANGE_KIND_SCOPED_RESUME, ebbv1.ChangeKind_CHANGE_KIND_SCOPED_LIMIT:
		if err := checkScope(req); err != nil {
			return err
		}
	case ebbv1.ChangeKind_CHANGE_KIND_STOP, ebbv1.ChangeKind_CHANGE_KIND_RESUME, ebbv1.ChangeKind_CHANGE_KIND_LIMIT:
	default:
		return fmt.Errorf("kind: %v is not a change that this server knows", req.GetKind())
	}
	req.Config = nil
	return nil
}
