package succession

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/lanternfeed/ebb/internal/control/controller"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledger"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ErrNoFolder means that a path is not a server's data folder.
var ErrNoFolder = errors.New("not a server's data folder: it holds neither controller/ nor ledger/")

// FromFolder imports the data folder of a server that is stopped. No server starts on it afterwards.
// If one of its two groups cannot be read, the other is imported all the same.
func (i Import) FromFolder(ctx context.Context, dir string) (Result, error) {
	result := Result{Cluster: i.Into.ID.String(), Limit: 1}
	group := func(name string) (quorum.Config, bool) {
		cfg := quorum.Config{Dir: filepath.Join(dir, name), Logger: slog.Default().With("group", name)}
		_, err := os.Stat(cfg.Dir)
		return cfg, !errors.Is(err, os.ErrNotExist)
	}
	controllers, hasController := group(identity.Controller)
	records, hasLedger := group(identity.Ledger)
	if !hasController && !hasLedger {
		return result, fmt.Errorf("%s is %w", dir, ErrNoFolder)
	} else if hasLedger && i.Into.ledger == nil {
		return result, errNoLedger
	}
	err := i.step(ctx, "nothing was imported", func(ctx context.Context) error {
		target, err := i.Into.inService(ctx)
		if len(target.GetConfig()) > 0 && i.Config != Replace {
			i.Config = Keep
		}
		return err
	})
	if err != nil {
		return result, err
	}
	var bequest *pb.Bequest
	if result.NoLedger = !hasLedger; hasController {
		bequest, err = controller.SalvageFolder(ctx, controllers, i.Into.ID)
	}
	if hasLedger {
		giveKeys := func(done *pb.RestoreResponse, keys [][]byte) error {
			return i.honor(ctx, bequest, keys, &Result{Estimates: done.GetEstimatesRestored()})
		}
		done, unsaved := ledger.SalvageFolder(ctx, ledger.Config{Quorum: records, GiveKeys: giveKeys}, i.Into.ID, i.Into.ledger)
		result.count(done)
		if result.NoLedger = i.LedgerLost && done == nil; !result.NoLedger || !errors.Is(unsaved, os.ErrNotExist) {
			err = errors.Join(err, unsaved)
		}
	}
	if result.NoLedger && i.Into.ledger != nil && len(bequest.GetKey()) > 0 {
		err = errors.Join(err, i.step(ctx, "importing the signing key", func(ctx context.Context) error { return i.takeLoneKey(ctx, bequest.GetKey(), &result) }))
	}
	if bequest != nil {
		err = errors.Join(err, i.takeOver(ctx, func(context.Context) (*pb.Bequest, error) { return bequest, nil }, &result))
	}
	return result, err
}

// takeLoneKey leaves a controller's key to its ledger's folder, if that may still come. With the key but without
// the records, the target would let a later value stand in place of an outcome's first.
func (i Import) takeLoneKey(ctx context.Context, key []byte, result *Result) error {
	var add [][]byte
	if i.LedgerLost {
		add = append(add, key)
	}
	held, err := i.Into.ledger.Keys(ctx, add...)
	result.KeyAwaitsLedger = !hasKey(held, key)
	return err
}
