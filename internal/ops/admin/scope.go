package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// versionWait is how long a controller has to say which version it runs. A stop must not wait long for one that is down.
const versionWait = 300 * time.Millisecond

// Scope is one plan or one zone. The zero value is all extra work.
type Scope struct {
	Plan, Zone string
	// Unseen accepts a zone that the leader does not see now, such as one that is cut off.
	Unseen bool
}

// StopIn is Stop for a scope. AwaitStopIn confirms it.
func (c *Client) StopIn(ctx context.Context, by Author, in Scope) (*ebbv1.ChangeResponse, error) {
	if in == (Scope{}) {
		return c.Stop(ctx, by)
	}
	return c.changeIn(ctx, by, in, ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP, 0)
}

// ResumeIn ends the stop of one scope, and of no other.
func (c *Client) ResumeIn(ctx context.Context, by Author, in Scope) (*ebbv1.ChangeResponse, error) {
	if in == (Scope{}) {
		return c.Resume(ctx, by)
	}
	return c.changeIn(ctx, by, in, ebbv1.ChangeKind_CHANGE_KIND_SCOPED_RESUME, 0)
}

// LimitIn is Limit for a scope. Where several limits apply, the least holds.
func (c *Client) LimitIn(ctx context.Context, by Author, in Scope, share float64) (*ebbv1.ChangeResponse, error) {
	if in == (Scope{}) {
		return c.Limit(ctx, by, share)
	}
	return c.changeIn(ctx, by, in, ebbv1.ChangeKind_CHANGE_KIND_SCOPED_LIMIT, share)
}

func (c *Client) changeIn(ctx context.Context, by Author, in Scope, kind ebbv1.ChangeKind, limit float64) (*ebbv1.ChangeResponse, error) {
	began := c.begin()
	if err := c.checkUpgraded(ctx); err != nil {
		return nil, err
	}
	if err := c.checkKnown(ctx, in, limit); err != nil {
		return nil, err
	}
	return c.changeSince(ctx, began, by, &ebbv1.ChangeRequest{Kind: kind, Plan: in.Plan, Zone: in.Zone, Limit: limit})
}

// checkKnown refuses a misspelt name, whose stop would be confirmed and stop nothing. It also refuses a limit that could not be kept.
func (c *Client) checkKnown(ctx context.Context, in Scope, limit float64) error {
	needsPrices := in.Zone != "" && 0 < limit && limit < 1
	if in.Unseen && !needsPrices {
		return nil
	}
	s, err := c.Status(ctx)
	if err != nil {
		return err
	}
	if needsPrices && len(s.GetZones()) >= meter.MaxZones {
		return status.Errorf(codes.InvalidArgument, "the cluster has %d zones or more, which is too many to price apart; a zone can only be stopped, or limited to 0%%", meter.MaxZones)
	} else if in.Unseen {
		return nil
	}
	var plans, zones []string
	for _, p := range s.GetPolicy().GetPlans() {
		plans = append(plans, spelling.Key(p.GetName()))
	}
	for _, z := range s.GetZones() {
		zones = append(zones, z.GetName())
	}
	for _, c := range s.GetControls().GetScoped() {
		plans, zones = append(plans, spelling.Key(c.GetPlan())), append(zones, spelling.Key(c.GetZone()))
	}
	kind, known, hint := "plan", plans, ""
	if in.Plan == "" {
		kind, known, hint = "zone", zones, ". If that zone is down or cut off, add --unseen"
	}
	slices.Sort(known)
	known = slices.DeleteFunc(slices.Compact(known), func(name string) bool { return name == "" })
	if name := cmp.Or(in.Plan, in.Zone); !slices.Contains(known, spelling.Key(name)) {
		for i := range known {
			known[i] = statusview.Printable(known[i])
		}
		return status.Errorf(codes.NotFound, "there is no %s %q; the cluster has %s%s", kind, name, cmp.Or(strings.Join(known, ", "), "none"), hint)
	}
	return nil
}

// checkUpgraded fails if a controller of 0.3 answers, since a scoped change in its log would shut it down.
func (c *Client) checkUpgraded(ctx context.Context) error {
	where, err := c.Locate(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, versionWait)
	defer cancel()
	var asked errgroup.Group
	for _, addr := range where.GetControllers() {
		asked.Go(func() error {
			own, _ := ebbv1.NewAdminClient(c.conn.conn(addr)).Locate(ctx, &ebbv1.LocateRequest{})
			if own.GetControllerGroup() != 0 && own.GetCluster() == "" {
				return status.Errorf(codes.InvalidArgument, "the controller %s runs Ebb 0.3, which cannot stop or limit one plan or zone; upgrade it first", addr)
			}
			return nil
		})
	}
	return asked.Wait()
}
