package controller

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// refuseOvertaken fails with ABORTED if a change would undo one that its sender had not seen. A request can
// arrive long after its sender has given up. The caller holds Controller.committing until the change is committed.
func (s adminService) refuseOvertaken(ctx context.Context, req *ebbv1.ChangeRequest) error {
	if req.Seen == nil || stops(req.GetKind()) {
		return nil
	}
	var later *ebbv1.LoggedChange
	if err := s.view(ctx, func(db pebble.Reader) error {
		for number := req.GetSeen() + 1; later == nil; number++ {
			c := &ebbv1.LoggedChange{}
			if found, err := get(db, numbered(changePrefix, number), c); !found || err != nil {
				return err
			} else if undoes(req, c) {
				later = c
			}
		}
		return nil
	}); err != nil || later == nil {
		return err
	}
	return status.Errorf(codes.Aborted, "nothing was changed, because this would undo change %d, by %q (%q), which was made while it was on its way",
		later.GetNumber(), later.GetWho(), later.GetWhy())
}

func stops(kind ebbv1.ChangeKind) bool {
	return kind == ebbv1.ChangeKind_CHANGE_KIND_STOP || kind == ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP
}

// undoes reports whether a request would allow what a change has forbidden. Any configuration may forbid something.
func undoes(req *ebbv1.ChangeRequest, c *ebbv1.LoggedChange) bool {
	sameScope := spelling.Same(req.GetPlan(), c.GetPlan()) && spelling.Same(req.GetZone(), c.GetZone())
	switch req.GetKind() {
	case ebbv1.ChangeKind_CHANGE_KIND_RESUME, ebbv1.ChangeKind_CHANGE_KIND_SCOPED_RESUME:
		return sameScope && stops(c.GetKind())
	case ebbv1.ChangeKind_CHANGE_KIND_LIMIT, ebbv1.ChangeKind_CHANGE_KIND_SCOPED_LIMIT:
		return sameScope && c.GetKind() == req.GetKind() && c.GetLimit() < req.GetLimit()
	default:
		return configures(req.GetKind()) && configures(c.GetKind())
	}
}
