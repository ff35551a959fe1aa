package ledger

import (
	"context"
	"errors"
	"math"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const maxKeyBytes = 64

var statusOf = [...]ebbv1.EntryStatus{
	verdictAdded:     ebbv1.EntryStatus_ENTRY_STATUS_RECORDED,
	verdictDuplicate: ebbv1.EntryStatus_ENTRY_STATUS_DUPLICATE,
	verdictPruned:    ebbv1.EntryStatus_ENTRY_STATUS_PAST_HORIZON,
}

// append acknowledges an entry only with a verdict from the replicated log. That goes for a
// duplicate too, since the first copy may not be on a majority yet.
func (s service) append(ctx context.Context, request *ebbv1.AppendRequest) (*ebbv1.AppendResponse, error) {
	if err := s.learnKey(ctx, request.Key); err != nil {
		return nil, err
	}
	if len(request.Key) > 0 {
		s.taught.Add(1)
	} else if request.AwaitKey {
		if err := s.awaitTeaching(ctx); err != nil {
			return nil, err
		}
	}

	door := door{signers: *s.machine.signers.Load(), oldest: s.oldest(), extended: sync.OnceValue(func() bool {
		ok, _ := s.upgrade(ctx) // Without it, the entries that need it are to be sent again.
		return ok
	})}
	statuses, rows, err := door.check(request.Entries)
	if err != nil {
		return nil, s.unavailable(err)
	}
	if len(rows.Rows) > 0 {
		verdicts, err := s.appendLive(ctx, rows)
		if err != nil {
			return nil, err
		}
		for i := range statuses {
			if statuses[i] == admitted {
				statuses[i], verdicts = statusOf[verdicts[0]], verdicts[1:]
			}
		}
	}
	return &ebbv1.AppendResponse{Statuses: statuses, OpensSealed: s.versions.openSealed()}, nil
}

func (s service) learnKey(ctx context.Context, key []byte) error {
	if len(key) == 0 || s.machine.hasKey(key) {
		return nil
	}
	if err := transport.CheckContext(ctx, transport.Server); err != nil {
		return err
	}
	if len(key) > maxKeyBytes {
		return status.Errorf(codes.InvalidArgument, "key is over %d bytes", maxKeyBytes)
	}
	_, err := s.propose(ctx, commandKey.with(0, key))
	return err
}

// admitted marks an entry whose status will come from the log.
const admitted = ebbv1.EntryStatus_ENTRY_STATUS_UNSPECIFIED

var errNoKey = errors.New("the ledger has not been given the signing key yet: it comes with a relay's first batch")

// A door does the checks that need no replicated state, in parallel for concurrent batches.
type door struct {
	signers []*token.Signer
	oldest  int64 // The earliest issue time within the horizon.
	// extended is asked before a row is given a name, features or shared controls.
	extended func() bool
}

func (d door) check(entries []*ebbv1.LedgerEntry) ([]ebbv1.EntryStatus, *block.Block, error) {
	statuses := make([]ebbv1.EntryStatus, len(entries))
	rows := &block.Block{Rows: make([]block.Row, 0, len(entries))}
	for i, e := range entries {
		name, outcome := ledgerclient.OutcomeOf(e)
		switch a, err := d.verify(e.GetToken()); {
		case errors.Is(err, token.ErrMalformed):
			statuses[i] = ebbv1.EntryStatus_ENTRY_STATUS_MALFORMED
		case errors.Is(err, token.ErrForged):
			statuses[i] = ebbv1.EntryStatus_ENTRY_STATUS_FORGED
		case errors.Is(err, token.ErrForeign) && a.Issued >= d.oldest:
			statuses[i] = ebbv1.EntryStatus_ENTRY_STATUS_FOREIGN
		case err != nil && !errors.Is(err, token.ErrForeign):
			return nil, nil, err
		case a.Issued < d.oldest:
			statuses[i] = ebbv1.EntryStatus_ENTRY_STATUS_PAST_HORIZON
		case !(math.Abs(outcome) <= ledgerclient.MaxOutcome):
			statuses[i] = ebbv1.EntryStatus_ENTRY_STATUS_BAD_OUTCOME
		case e.Named != nil && !token.IsOutcomeName(name):
			statuses[i] = ebbv1.EntryStatus_ENTRY_STATUS_BAD_NAME
		case e.Named != nil && e.Outcome == nil: // A relay checks its sender's role by that field.
			statuses[i] = ebbv1.EntryStatus_ENTRY_STATUS_BAD_OUTCOME
		case e.Named != nil && !d.extended():
			statuses[i] = ebbv1.EntryStatus_ENTRY_STATUS_UPGRADING
		default:
			if a.Features.Layout != 0 && !d.extended() {
				a.Features = token.Features{}
			}
			if a.Shared != (token.Shared{}) && !d.extended() {
				a.Shared = token.Shared{}
			}
			rows.Add(&uplift.Record{Assignment: a, First: name != "", HasOutcome: e.Outcome != nil, Outcome: outcome, Name: name})
		}
	}
	return statuses, rows, nil
}

func (d door) verify(s string) (a token.Assignment, err error) {
	if len(d.signers) == 0 {
		if _, err = token.Parse(s); err == nil {
			err = errNoKey
		}
	}
	for _, signer := range d.signers {
		if a, err = signer.Verify(s); !errors.Is(err, token.ErrForeign) {
			break
		}
	}
	return a, err
}
