package ledger

import (
	"cmp"
	"context"
	"errors"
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
	cfg.Quorum.Group, cfg.Quorum.StateMachine, cfg.Quorum.SalvagesRepeats = identity.Ledger, newMachine(cfg.layout), true
	err = quorum.RetireFolder(ctx, cfg.Quorum, successor, func(db pebble.Reader, unapplied [][]byte) (err error) {
		done, err = cfg.salvage(ctx, db, unapplied, to)
		return err
	})
	return done, err
}

func (c *Config) salvage(ctx context.Context, db pebble.Reader, unapplied [][]byte, to *ledgerclient.Client) (*ebbv1.RestoreResponse, error) {
	left := readScraps(db, c.layout)
	done, err := to.RestoreParts(ctx, func(give func(*ebbv1.ScanPart, *block.Block) error) error {
		var unsent error
		send := func(part *ebbv1.ScanPart) error {
			unsent = give(part, new(block.Block))
			return unsent
		}
		if err := send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Head{Head: &ebbv1.LedgerInfo{DoomedBefore: left.store.doomedBefore}}}); err != nil {
			return err
		}
		if err := left.eachBlock(unapplied, func(rows *block.Block) error { return give(new(ebbv1.ScanPart), rows) }); err != nil {
			return err
		}
		var pieces uint64
		left.note("the kept tallies", eachHead(db, tableKeptHeads, func(h tallyHead) {
			if unsent == nil {
				sent, err := sendTally(db, h, send)
				pieces += sent
				left.note("a kept tally", err)
			}
		}))
		if unsent != nil {
			return unsent
		}
		return (&scanner{store: left.store, send: send}).sendEstimators(pieces)
	})
	// Until it has the keys it takes no outcome for the folder's tokens, so none can overtake an earlier one.
	if err == nil && c.GiveKeys != nil {
		err = c.GiveKeys(done, left.keys(unapplied))
	} else if err == nil {
		_, err = to.Keys(ctx, left.keys(unapplied)...)
	}
	return done, cmp.Or(err, left.unread)
}

func (s service) Keys(ctx context.Context, request *ebbv1.SigningKeys) (*ebbv1.SigningKeys, error) {
	if err := transport.CheckContext(ctx, transport.Operator); err != nil {
		return nil, err
	}
	if len(request.Keys) > maxKeys+1 || slices.ContainsFunc(request.Keys, func(key []byte) bool { return len(key) == 0 || len(key) > maxKeyBytes }) {
		return nil, status.Errorf(codes.InvalidArgument, "give at most %d keys, of 1 to %d bytes", maxKeys+1, maxKeyBytes)
	}
	if len(slices.DeleteFunc(slices.Clone(request.Keys), s.machine.hasKey)) > maxKeys-len(*s.machine.signers.Load()) {
		return nil, status.Errorf(codes.FailedPrecondition, "a ledger holds at most %d signing keys, and these would void the tokens of others", maxKeys)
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
