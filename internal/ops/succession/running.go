package succession

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// shortPass is a pass over the records that is brief enough for the source to take none meanwhile.
const shortPass = 2 * time.Second

// FromCluster imports a running cluster. That goes on working while nearly all of its records are copied, and is then retired.
func (i Import) FromCluster(ctx context.Context, from *Cluster) (Result, error) {
	result := Result{Cluster: i.Into.ID.String()}
	if err := i.step(ctx, "nothing was imported", func(ctx context.Context) error { return i.check(ctx, from) }); err != nil {
		return result, err
	}
	copier := &ledgerclient.Copier{From: from.ledger, To: i.Into.ledger, Progress: i.Progress}
	if err := catchUp(ctx, copier, &result); err != nil {
		return result, err
	}
	if err := i.step(ctx, "retiring the source", func(ctx context.Context) error { return i.retire(ctx, from, false) }); err != nil {
		return result, err
	}
	leasesEnd := time.Now().Add(lease.Max)
	if err := i.finishLedger(ctx, from, copier, &result); err != nil {
		return result, err
	}
	// Until then the source's gates may still work, unseen by a stop or a cap of the target.
	wait.Sleep(ctx, time.Until(leasesEnd))
	err := i.takeOver(ctx, from.admin.Bequest, &result)
	return result, err
}

// check finds what would stop the import later, before anything has changed.
func (i Import) check(ctx context.Context, from *Cluster) error {
	switch {
	case from.ledger == nil: // It may have one that its controllers were not told of.
		return errors.New("the source's controllers name no ledger: restart them with --ledgers, or stop the source and import each of its folders with --folder")
	case from.ID.Controller == i.Into.ID.Controller, from.ID.Ledger == i.Into.ID.Ledger:
		return errors.New("the source is this very cluster: --server names the new one, and --from the old one")
	case i.Into.ledger == nil:
		return errNoLedger
	}
	if err := i.retire(ctx, from, true); err != nil {
		return err
	}
	if err := errors.Join(from.passesBelongings(ctx), i.Into.passesBelongings(ctx)); err != nil {
		return err
	}
	source, err := from.admin.Bequest(ctx)
	if err != nil {
		return err
	}
	target, err := i.Into.inService(ctx)
	if err != nil {
		return err
	}
	if _, err = i.takesConfig(source.GetConfig(), target.GetConfig()); err == nil && withdraws(source) {
		err = i.Into.keepsWithdrawals(ctx)
	}
	return err
}

func (i Import) retire(ctx context.Context, from *Cluster, dryRun bool) error {
	for _, group := range from.groups {
		if err := group.Retire(ctx, i.Into.ID, dryRun); status.Code(err) == codes.Unimplemented {
			return errors.New("the source runs an earlier version: upgrade it first")
		} else if err != nil {
			return err
		}
	}
	return nil
}

// catchUp copies in passes until one is short, or is no shorter than the one before.
func catchUp(ctx context.Context, copier *ledgerclient.Copier, result *Result) error {
	for last := time.Duration(0); ; {
		began := time.Now()
		done, err := copier.Pass(ctx)
		result.count(done)
		took := time.Since(began)
		if err != nil || took < shortPass || last != 0 && took >= last {
			return err
		}
		last = took
	}
}

func (i Import) finishLedger(ctx context.Context, from *Cluster, copier *ledgerclient.Copier, result *Result) error {
	done, err := copier.Pass(ctx)
	if result.count(done); err != nil {
		return err
	}
	keys, err := copier.From.Keys(ctx)
	if err != nil {
		return err
	}
	var source *pb.Bequest
	if err := i.step(ctx, "reading the source's key", func(ctx context.Context) (err error) {
		source, err = from.admin.Bequest(ctx)
		return err
	}); err != nil {
		return err
	}
	return i.honor(ctx, source, keys, result)
}
