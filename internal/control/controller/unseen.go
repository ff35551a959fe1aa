package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// mostUnseen is how many differences a refusal lists.
const mostUnseen = 10

// refuseUnseen fails unless the configuration in force is the one that a change's author has seen.
// The caller holds Controller.configuring until the change is committed, so none can come between.
func (s adminService) refuseUnseen(ctx context.Context, req *ebbv1.ChangeRequest) error {
	if _, err := s.office(ctx); err != nil {
		return err
	}
	var repeated bool
	var state ebbv1.ControllerState
	var seen, current ebbv1.LoggedChange
	if err := s.view(ctx, func(db pebble.Reader) (err error) {
		repeated, err = get(db, numbered(requestPrefix, req.GetId()), &ebbv1.ChangeResponse{})
		_, errState := get(db, []byte{stateKey}, &state)
		_, errSeen := get(db, numbered(configPrefix, req.GetAfter()), &seen)
		_, errCurrent := get(db, numbered(configPrefix, state.GetControls().GetConfigChange()), &current)
		return errors.Join(err, errState, errSeen, errCurrent)
	}); err != nil || repeated || current.GetNumber() == req.GetAfter() {
		return err
	}
	if seen.GetNumber() != req.GetAfter() {
		return status.Errorf(codes.NotFound, "change %d did not set a configuration; `ebb config show` says which did", req.GetAfter())
	}
	lines := config.Changes(seen.GetConfig(), current.GetConfig())
	if more := len(lines) - mostUnseen; more > 0 {
		lines = append(lines[:mostUnseen], fmt.Sprintf("and %d more", more))
	}
	return status.Errorf(codes.InvalidArgument, "nothing was applied, because the configuration in force is that of change %d, by %q (%q). Since change %d: %s",
		current.GetNumber(), current.GetWho(), current.GetWhy(), req.GetAfter(), cmp.Or(strings.Join(lines, "; "), "no setting differs"))
}
