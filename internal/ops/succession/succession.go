// Package succession imports one cluster into another: its records, estimates, costs, signing keys, configuration,
// stop and limit, and its plans' belongings. The source is retired, so that it acknowledges nothing that the import has missed.
//
// An import deletes nothing at either end, and every step is safe to repeat. So one that is cut short is simply run again.
package succession

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// A Cluster is a running cluster, at either end of an import.
type Cluster struct {
	ID identity.ID

	admin  *admin.Client
	ledger *ledgerclient.Client // nil if it has none
	groups []quorum.Admin       // the controllers first
	// patience is how long a node has to show its version.
	patience time.Duration
}

// Find waits until ctx ends for the cluster that [admin.Dial] would choose.
func Find(ctx context.Context, t transport.Config, addrs []string) (_ *Cluster, err error) {
	c := &Cluster{patience: 2 * time.Second}
	if c.admin, err = admin.Dial(t, addrs); err != nil {
		return nil, err
	}
	where, err := c.admin.Identify(ctx)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	t.Cluster = where.GetCluster()
	if c.ID, _ = identity.Parse(t.Cluster); c.ID.Controller.Known() && len(where.GetControllers()) > 0 {
		c.groups = append(c.groups, quorum.Admin{Group: identity.Controller, ID: c.ID.Controller, Addrs: where.GetControllers(), Transport: t})
	} else {
		err = errors.New("that server knows no controller: give a controller's address")
	}
	if c.ID.Ledger.Known() && err == nil {
		c.groups = append(c.groups, quorum.Admin{Group: identity.Ledger, ID: c.ID.Ledger, Addrs: where.GetLedgers(), Transport: t})
		c.ledger, err = ledgerclient.New(ledgerclient.Config{Addrs: where.GetLedgers(), Transport: t})
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Close closes the connections.
func (c *Cluster) Close() error {
	if c.ledger == nil {
		return c.admin.Close()
	}
	return errors.Join(c.admin.Close(), c.ledger.Close())
}

// inService returns what the controllers hold, and fails if the cluster has no leader or is retired itself.
func (c *Cluster) inService(ctx context.Context) (*pb.Bequest, error) {
	if _, err := c.admin.Status(ctx); err != nil {
		return nil, err
	}
	return c.admin.Bequest(ctx)
}

// A Choice says what to do if both clusters have a configuration, and the two differ.
type Choice string

// The choices. With none, the import of a running cluster is refused, and that of a folder keeps the target's.
const (
	Keep    Choice = "keep"
	Replace Choice = "replace"
)

// An Import describes the receiving end.
type Import struct {
	Into   *Cluster
	Config Choice
	// LedgerLost says that no ledger's folder will follow that of a controller, so its tokens need not wait for one.
	LedgerLost bool
	// Who is logged with the changes.
	Who string
	// Timeout bounds each step but the copying of records.
	Timeout time.Duration
	// Progress, if set, hears how many rows have been read.
	Progress func(done, total uint64)
}

// Result says what an import brought.
type Result struct {
	Cluster string `json:"cluster"`
	Added   uint64 `json:"added"`
	// Pruned counts the rows that were left out, since one of the two ledgers has pruned their time.
	Pruned uint64 `json:"pruned"`
	// Estimates and Config say whether the target now has the source's. KeptConfig says that it has another.
	Estimates  bool `json:"estimates"`
	Config     bool `json:"config"`
	KeptConfig bool `json:"kept_config"`
	// NoLedger says that the source was a folder with a controller alone, and so had no estimates to bring.
	NoLedger bool `json:"no_ledger"`
	// KeyAwaitsLedger says that the target takes no outcome for that controller's tokens yet.
	KeyAwaitsLedger bool    `json:"key_awaits_ledger"`
	Withdrawals     int     `json:"withdrawals"`
	Stopped         bool    `json:"stopped"`
	Limit           float64 `json:"limit"`
}

func (r *Result) count(done *pb.RestoreResponse) {
	r.Added, r.Pruned = r.Added+done.GetAdded(), r.Pruned+done.GetPruned()
	r.Estimates = done.GetEstimatesRestored()
}

var errNoLedger = errors.New("the source has a ledger, and this cluster has none to take its records")

func (i Import) step(ctx context.Context, what string, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, i.Timeout)
	defer cancel()
	if err := do(ctx); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

// takesConfig decides whether the target is to be given the source's configuration.
func (i Import) takesConfig(source, target []byte) (bool, error) {
	switch {
	case len(source) == 0, bytes.Equal(source, target), i.Config == Keep:
		return false, nil
	case len(target) > 0 && i.Config != Replace:
		return false, errors.New("the two clusters have different configurations: add --config=replace to take the source's, or --config=keep")
	}
	if _, err := config.Parse(source); err != nil || !bytes.Equal(config.Stored(source), source) {
		return false, errors.Join(errors.New("this version would not read the source's configuration as it was meant: apply a corrected copy here, and add --config=keep"), err)
	}
	return true, nil
}

// hasNoUsers reports whether the target has recorded no user of its own, and so may hash users as the source did. The ledger's
// word on that is missing if it comes from another folder. It is out of date if an earlier try has brought the estimates already.
func hasNoUsers(target *pb.Bequest, result *Result) bool {
	hasRun := slices.ContainsFunc(target.GetCosts(), func(c *pb.PlanCost) bool { return c.GetCpuSeconds() > 0 || c.GetEnhancedReplies() > 0 })
	return result.Estimates || !hasRun && (result.NoLedger || len(target.GetConfig()) == 0)
}

// honor gives the target the source's signing keys, which must wait for the records. Until then it takes no outcome for the source's tokens,
// so none can overtake an earlier one. The users' hashes go first, since one such outcome would keep a repeated import from bringing them.
func (i Import) honor(ctx context.Context, source *pb.Bequest, keys [][]byte, result *Result) error {
	return i.step(ctx, "importing the signing keys", func(ctx context.Context) error {
		if key := source.GetKey(); len(key) > 0 {
			target, err := i.Into.admin.Bequest(ctx)
			if err == nil && hasNoUsers(target, result) {
				err = i.Into.admin.Inherit(ctx, &pb.InheritRequest{UserKey: key})
			}
			if err != nil {
				return err
			}
			if !hasKey(keys, key) { // The source's ledger has never learned it.
				keys = append([][]byte{key}, keys...)
			}
		}
		_, err := i.Into.ledger.Keys(ctx, keys...)
		return err
	})
}

func hasKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(k []byte) bool { return bytes.Equal(k, key) })
}

func withdraws(source *pb.Bequest) bool {
	return len(source.GetWithdrawals()) > 0 || slices.ContainsFunc(source.GetBelongings(), func(b *pb.Belongings) bool { return len(b.GetWithdrawals()) > 0 })
}

var errOldLedger = errors.New("the source has withdrawn plans, which an earlier version's ledger could let return: upgrade all of this cluster's ledger nodes, and import again")

var errOldController = errors.New("a controller runs an earlier version, which would drop the plans' cuts and feature weights: upgrade it, and import again")

// passesBelongings fails if a controller answers as one of 0.4, which neither gives nor takes them.
func (c *Cluster) passesBelongings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	var asking errgroup.Group
	for _, addr := range c.groups[0].Addrs {
		asking.Go(func() error {
			conn, err := c.groups[0].Transport.GRPCClient(addr, transport.Server)
			if err != nil {
				return err
			}
			defer conn.Close()
			if _, err := pb.NewAdminClient(conn).GetControls(ctx, new(pb.GetControlsRequest)); status.Code(err) == codes.Unimplemented {
				return fmt.Errorf("%s: %w", addr, errOldController)
			}
			return nil
		})
	}
	return asking.Wait()
}

// keepsWithdrawals fails if a ledger node answers as one of 0.4, which ignores DoubtGains and keeps its old gains through an upgrade.
func (c *Cluster) keepsWithdrawals(ctx context.Context) error {
	if _, err := c.ledger.Leader(ctx); err != nil { // It names the other nodes.
		return err
	}
	if ledgerclient.SomePlainOnly(c.ledger.DescribeAll(ctx, c.ledger.Addrs(), c.patience).GetNodes()) {
		return errOldLedger
	}
	return nil
}

// takeOver is the last step of an import. It ends, even if it fails, only once every lease hashes users as the target now does.
func (i Import) takeOver(ctx context.Context, bequeath func(context.Context) (*pb.Bequest, error), result *Result) error {
	var leasesEnd time.Time
	err := i.step(ctx, "importing the controllers' state", func(ctx context.Context) error {
		source, err := bequeath(ctx)
		if err != nil {
			return err
		}
		return i.inherit(ctx, source, result, func() { leasesEnd = time.Now().Add(lease.Max) })
	})
	wait.Sleep(ctx, time.Until(leasesEnd))
	return err
}

// inherit gives the target what the source's controllers held. Whatever holds work back goes before the configuration that starts it.
// It calls rekeyed if it has changed the key of a target whose clients may be issuing tokens.
func (i Import) inherit(ctx context.Context, source *pb.Bequest, result *Result, rekeyed func()) error {
	to := i.Into.admin
	target, err := to.Bequest(ctx)
	if err != nil {
		return err
	}
	controls := source.GetControls()
	change := func(number uint64, req *pb.ChangeRequest) error {
		id := fnv.New64a() // An import that is repeated must not undo what operators have done since.
		fmt.Fprintf(id, "%x %d %v %d %g %s", source.GetKey(), number, req.GetKind(), controls.GetStop().GetUnixMs(), req.GetLimit(), req.GetConfig())
		fmt.Fprint(id, req.GetPlan(), req.GetZone())
		if len(req.GetConfig()) > 0 && i.Config == Replace { // This asks for just that.
			fmt.Fprint(id, target.GetControls().GetConfigChange())
		}
		req.Id, req.Who = id.Sum64()|1, i.Who
		_, err := to.Change(ctx, req)
		return err
	}
	if stop := controls.GetStop(); stop != nil {
		err = change(stop.GetNumber(), &pb.ChangeRequest{Kind: pb.ChangeKind_CHANGE_KIND_STOP, Why: fmt.Sprintf("imported stop by %s: %s", stop.GetWho(), stop.GetWhy())})
	}
	if limit := controls.GetLimit(); err == nil && limit < target.GetControls().GetLimit() {
		err = change(controls.GetLastChange(), &pb.ChangeRequest{Kind: pb.ChangeKind_CHANGE_KIND_LIMIT, Limit: limit, Why: "imported"})
	}
	for _, c := range controls.GetScoped() {
		stricter := func(own *pb.LoggedChange) bool {
			return own.Kind == c.Kind && spelling.Same(own.Plan, c.Plan) && spelling.Same(own.Zone, c.Zone) && own.Limit <= c.Limit
		}
		if err == nil && !slices.ContainsFunc(target.GetControls().GetScoped(), stricter) {
			err = change(c.Number, &pb.ChangeRequest{Kind: c.Kind, Plan: c.Plan, Zone: c.Zone, Limit: c.Limit, Why: "imported"})
		}
	}
	if err == nil && hasNoUsers(target, result) { // This goes before any refusal, since the target may have users by the next try.
		if err = to.Inherit(ctx, &pb.InheritRequest{UserKey: source.GetKey()}); len(target.GetConfig()) > 0 {
			rekeyed()
		}
	}
	if err == nil && i.Into.ledger != nil && withdraws(source) { // Its own ledger may come later, or never.
		if err = i.Into.keepsWithdrawals(ctx); err == nil {
			err = i.Into.ledger.DoubtGains(ctx)
		}
	}
	learned := &pb.InheritRequest{Withdrawals: source.GetWithdrawals(), Costs: source.GetCosts(), Belongings: source.GetBelongings()}
	if result.Withdrawals = len(source.GetWithdrawals()); err == nil {
		err = to.Inherit(ctx, learned)
	}
	takes, refusal := i.takesConfig(source.GetConfig(), target.GetConfig())
	if err = errors.Join(err, refusal); err == nil && takes {
		err = change(controls.GetConfigChange(), &pb.ChangeRequest{Kind: pb.ChangeKind_CHANGE_KIND_CONFIG, Config: source.GetConfig(), Why: "imported"})
	}
	// Until then the target may have had room for only one service, no plan or pool to cut, and no guardrail to keep a plan withdrawn.
	if err == nil && takes {
		err = to.Inherit(ctx, learned)
	}
	if err == nil && len(source.GetBelongings()) > 0 {
		err = i.Into.passesBelongings(ctx)
	}
	if err != nil {
		return err
	}
	target, err = to.Bequest(ctx)
	same := bytes.Equal(source.GetConfig(), target.GetConfig())
	result.Config, result.KeptConfig = len(source.GetConfig()) > 0 && same, len(source.GetConfig()) > 0 && !same
	result.Stopped, result.Limit = target.GetControls().GetStop() != nil, target.GetControls().GetLimit()
	return err
}
