package ledgerclient

import (
	"context"
	"maps"
	"strings"
	"sync"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A Tally is an Appender that counts its answers.
type Tally struct {
	ledger Appender

	mu     sync.Mutex
	counts map[string]uint64
}

// unanswered counts the entries of a batch that got an error, which may be sent again.
const unanswered = "unanswered"

// NewTally starts every count at zero, so that the first of a kind shows as a rise.
func NewTally(ledger Appender) *Tally {
	t := &Tally{ledger: ledger, counts: map[string]uint64{unanswered: 0}}
	for s := range ebbv1.EntryStatus_name {
		if s != 0 {
			t.counts[statusName(ebbv1.EntryStatus(s))] = 0
		}
	}
	return t
}

// Append passes the entries on.
func (t *Tally) Append(ctx context.Context, entries []*ebbv1.LedgerEntry) ([]ebbv1.EntryStatus, error) {
	statuses, err := t.ledger.Append(ctx, entries)
	byStatus := map[ebbv1.EntryStatus]uint64{}
	for _, s := range statuses {
		byStatus[s]++
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[unanswered] += uint64(len(entries) - len(statuses))
	for s, n := range byStatus {
		t.counts[statusName(s)] += n
	}
	return statuses, err
}

// Counts returns how many entries got each answer, by its name.
func (t *Tally) Counts() map[string]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.counts)
}

func statusName(s ebbv1.EntryStatus) string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "ENTRY_STATUS_"))
}
