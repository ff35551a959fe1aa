package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// ErrPartlySalvaged means that all has been copied but for records that cannot be read.
var ErrPartlySalvaged = errors.New("some records cannot be read, and all others were copied")

// SalvageFolder retires a stopped node's folder, and gives its signing keys, records and estimates to another ledger.
func SalvageFolder(ctx context.Context, cfg Config, successor identity.ID, to *ledgerclient.Client) (done *ebbv1.RestoreResponse, err error) {
	cfg.layout = cmp.Or(cfg.layout, standardLayout)
	cfg.Quorum.Group, cfg.Quorum.StateMachine = identity.Ledger, newMachine(cfg.layout)
	err = quorum.RetireFolder(ctx, cfg.Quorum, successor, func(db pebble.Reader) (err error) {
		done, err = cfg.salvage(ctx, db, to)
		return err
	})
	return done, err
}

func (c *Config) salvage(ctx context.Context, db pebble.Reader, to *ledgerclient.Client) (*ebbv1.RestoreResponse, error) {
	store, err := loadStore(db, c.layout)
	if err != nil {
		return nil, err
	}
	if _, err := to.Keys(ctx, store.keys...); err != nil {
		return nil, err
	}
	var unread error
	done, err := to.RestoreParts(ctx, func(give func(*ebbv1.ScanPart, *block.Block) error) error {
		send := func(part *ebbv1.ScanPart) error { return give(part, new(block.Block)) }
		if err := send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Head{Head: &ebbv1.LedgerInfo{DoomedBefore: store.doomedBefore}}}); err != nil {
			return err
		}
		var rows block.Block
		for number := range store.meta.Blocks { // By number, since an iterator would end at the first damage.
			switch err := get(db, tableBlocks.key(number), rows.Decode); {
			case errors.Is(err, pebble.ErrNotFound): // It was pruned.
			case err != nil:
				unread = fmt.Errorf("%w: block %d: %w", ErrPartlySalvaged, number, err)
			default:
				// Notices that are still there are sent too, since their outcomes may be unreadable.
				if store.thinned > 0 {
					_ = store.addNotices(db, &rows) // Where the seen set is damaged it adds one anyway, which is at worst a duplicate.
				}
				if err := give(new(ebbv1.ScanPart), &rows); err != nil {
					return err
				}
			}
		}
		if err := give(new(ebbv1.ScanPart), &store.open); err != nil {
			return err
		}
		return (&scanner{db: db, store: store, request: &ebbv1.ScanRequest{KeptTallies: true}, send: send}).sendEnd()
	})
	return done, cmp.Or(err, unread)
}

func (s service) Keys(ctx context.Context, request *ebbv1.SigningKeys) (*ebbv1.SigningKeys, error) {
	if err := transport.CheckContext(ctx, transport.Operator); err != nil {
		return nil, err
	}
	if len(request.Keys) > maxKeys+1 || slices.ContainsFunc(request.Keys, func(key []byte) bool { return len(key) == 0 || len(key) > maxKeyBytes }) {
		return nil, status.Errorf(codes.InvalidArgument, "give at most %d keys, of 1 to %d bytes", maxKeys+1, maxKeyBytes)
	}
	for _, key := range slices.Backward(request.Keys) {
		if _, err := s.propose(ctx, commandKey.with(0, key)); err != nil {
			return nil, err
		}
	}
	if _, err := s.group.ConfirmLeader(ctx); err != nil {
		return nil, s.unavailable(err)
	}
	s.machine.mu.Lock()
	defer s.machine.mu.Unlock()
	return &ebbv1.SigningKeys{Keys: slices.Clone(s.machine.store.keys)}, nil
}
