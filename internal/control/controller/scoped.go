package controller

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/meter"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// checkScope reports what is wrong with the plan or zone of a scoped change.
func checkScope(req *ebbv1.ChangeRequest) error {
	switch {
	case (spelling.Key(req.GetPlan()) == "") == (spelling.Key(req.GetZone()) == ""):
		return errors.New("the change needs one plan or one zone, and not both")
	case len(req.GetPlan()) > meter.MaxName:
		return fmt.Errorf("plan: a name has at most %d bytes", meter.MaxName)
	}
	return directory.CheckZone(req.GetZone())
}

// withScoped returns the stops and limits on single plans and zones that are in force after one more change.
func withScoped(inForce []*ebbv1.LoggedChange, c *ebbv1.LoggedChange) []*ebbv1.LoggedChange {
	isLimit := func(c *ebbv1.LoggedChange) bool { return c.GetKind() == ebbv1.ChangeKind_CHANGE_KIND_SCOPED_LIMIT }
	inForce = slices.DeleteFunc(inForce, func(old *ebbv1.LoggedChange) bool {
		return isLimit(old) == isLimit(c) && spelling.Same(old.GetPlan(), c.GetPlan()) && spelling.Same(old.GetZone(), c.GetZone())
	})
	if c.GetKind() == ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP || isLimit(c) && c.GetLimit() < 1 {
		inForce = append(inForce, c)
	}
	return inForce
}
