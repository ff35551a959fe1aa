package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/lanternfeed/ebb/internal/value/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// MaxBatch is the most entries that one Append takes.
	MaxBatch = 10000
	// MaxOutcome bounds an outcome's size, so that sums of squares stay finite.
	MaxOutcome = 1e15
	// maxRequestBytes keeps a request of long tokens within what the ledger can replicate at once.
	maxRequestBytes = 2 << 20
)

var (
	// ErrFull means that the ledger is refusing records until it has more disk space.
	ErrFull = errors.New("the ledger is nearly full")
	// ErrPastHorizon means that a token is too old to be recorded.
	ErrPastHorizon = errors.New("the token is past the ledger's horizon")
	// ErrBadOutcome means that an outcome is not a number within MaxOutcome of zero.
	ErrBadOutcome = fmt.Errorf("the outcome must be a number between -%g and %[1]g", MaxOutcome)
	// ErrUpgrading means that the ledger cannot take something yet.
	ErrUpgrading = errors.New("named outcomes and kept tallies need version 0.4 on every server, and every ledger node up when they are first used")
)

// Entry returns the entry for an outcome, whose name may be empty.
func Entry(tok, name string, outcome float64) *ebbv1.LedgerEntry {
	if name == "" {
		return &ebbv1.LedgerEntry{Token: tok, Outcome: &outcome}
	}
	return &ebbv1.LedgerEntry{Token: tok, Outcome: new(math.NaN()), Named: &ebbv1.NamedOutcome{Name: name, Value: outcome}}
}

// OutcomeOf is the inverse of Entry.
func OutcomeOf(e *ebbv1.LedgerEntry) (name string, outcome float64) {
	if named := e.GetNamed(); named != nil {
		return named.Name, named.Value
	}
	return "", e.GetOutcome()
}

// Understood returns what a status means for an entry. A relay or a ledger of version 0.3 sees only the NaN beside a named outcome.
func Understood(e *ebbv1.LedgerEntry, s ebbv1.EntryStatus) ebbv1.EntryStatus {
	if s == ebbv1.EntryStatus_ENTRY_STATUS_MALFORMED {
		if _, err := token.Parse(e.GetToken()); err == nil { // It is longer than version 0.4 reads, and waits for the upgrade.
			return ebbv1.EntryStatus_ENTRY_STATUS_FOREIGN
		}
	}
	if s == ebbv1.EntryStatus_ENTRY_STATUS_BAD_OUTCOME && e.GetNamed() != nil && math.Abs(e.Named.Value) <= MaxOutcome {
		return ebbv1.EntryStatus_ENTRY_STATUS_UPGRADING
	}
	return s
}

// MayPass reports whether it can help to send an entry again after a refusal.
func MayPass(refusal error) bool {
	return errors.Is(refusal, token.ErrForeign) || errors.Is(refusal, ErrUpgrading)
}

// Refusal returns nil if an entry was acknowledged, and otherwise why not.
func Refusal(s ebbv1.EntryStatus) error {
	switch s {
	case ebbv1.EntryStatus_ENTRY_STATUS_RECORDED, ebbv1.EntryStatus_ENTRY_STATUS_DUPLICATE:
		return nil
	case ebbv1.EntryStatus_ENTRY_STATUS_MALFORMED:
		return token.ErrMalformed
	case ebbv1.EntryStatus_ENTRY_STATUS_FORGED:
		return token.ErrForged
	case ebbv1.EntryStatus_ENTRY_STATUS_FOREIGN:
		return token.ErrForeign
	case ebbv1.EntryStatus_ENTRY_STATUS_PAST_HORIZON:
		return ErrPastHorizon
	case ebbv1.EntryStatus_ENTRY_STATUS_BAD_OUTCOME:
		return ErrBadOutcome
	case ebbv1.EntryStatus_ENTRY_STATUS_BAD_NAME:
		return token.ErrOutcomeName
	case ebbv1.EntryStatus_ENTRY_STATUS_UPGRADING:
		return ErrUpgrading
	default:
		return fmt.Errorf("the ledger refused the record: %v", s)
	}
}

// Append returns a status for each entry once a majority of the ledger has synced them. It retries
// until ctx ends, but gives ErrFull at once. After any error the entries may or may not be stored,
// and sending them again is safe.
func (c *Client) Append(ctx context.Context, entries []*ebbv1.LedgerEntry) ([]ebbv1.EntryStatus, error) {
	if len(entries) > MaxBatch {
		return nil, fmt.Errorf("a batch of %d entries is over the limit of %d", len(entries), MaxBatch)
	}
	var key []byte
	if c.cfg.Key != nil {
		key = c.cfg.Key()
	}
	statuses, err := c.append(ctx, key, false, entries)
	if err != nil || c.cfg.AskKey == nil || !slices.ContainsFunc(statuses, unverified) {
		return statuses, err
	}
	var doubted []*ebbv1.LedgerEntry
	for i, s := range statuses {
		if unverified(s) {
			doubted = append(doubted, entries[i])
		}
	}
	again, err := c.appendDoubted(ctx, doubted)
	if err != nil && len(doubted) == len(entries) {
		return nil, err
	}
	for i, s := range statuses {
		if unverified(s) && err != nil { // The others have their answers, and these are to be sent again.
			statuses[i] = ebbv1.EntryStatus_ENTRY_STATUS_FOREIGN
		} else if unverified(s) {
			statuses[i], again = again[0], again[1:]
		}
	}
	return statuses, nil
}

// OpensSealed is false only if some of the ledger's nodes were last known not to read encrypted tokens.
func (c *Client) OpensSealed() bool { return !c.plainOnly.Load() }

// AskVersions sets what OpensSealed says, from the nodes that answer in time.
func (c *Client) AskVersions(ctx context.Context, patience time.Duration) {
	c.mu.Lock()
	voters := c.voters
	c.mu.Unlock()
	if nodes := c.DescribeAll(ctx, voters, patience).Nodes; ctx.Err() == nil {
		c.plainOnly.Store(SomePlainOnly(nodes))
	}
}

// SomePlainOnly reports whether a node that has answered cannot read encrypted tokens.
func SomePlainOnly(nodes []*ebbv1.LedgerNode) bool {
	return slices.ContainsFunc(nodes, func(n *ebbv1.LedgerNode) bool { return n.Info != nil && !n.Info.OpensSealed })
}

// appendDoubted sends entries again with the cluster's present key.
func (c *Client) appendDoubted(ctx context.Context, doubted []*ebbv1.LedgerEntry) ([]ebbv1.EntryStatus, error) {
	current, err := c.cfg.AskKey(ctx)
	if err != nil {
		return nil, fmt.Errorf("a token has a key that the ledger does not know, and whether that is the cluster's cannot be told: %w", err)
	}
	return c.append(ctx, current, current == nil, doubted)
}

// unverified says whether a token may be under a key that the ledger has yet to learn. Version 0.3 calls that forged.
func unverified(s ebbv1.EntryStatus) bool {
	return s == ebbv1.EntryStatus_ENTRY_STATUS_FOREIGN || s == ebbv1.EntryStatus_ENTRY_STATUS_FORGED
}

func (c *Client) append(ctx context.Context, key []byte, awaitKey bool, entries []*ebbv1.LedgerEntry) ([]ebbv1.EntryStatus, error) {
	statuses := make([]ebbv1.EntryStatus, 0, len(entries))
	for len(entries) > 0 {
		request := &ebbv1.AppendRequest{Entries: sendable(entries), Key: key, AwaitKey: awaitKey}
		response, err := onLeader(ctx, c, ebbv1.LedgerClient.Append, request)
		if err != nil {
			return nil, err
		}
		if !response.OpensSealed {
			c.plainOnly.Store(true)
		} else if c.plainOnly.Load() { // A new leader has yet to ask the others.
			c.AskVersions(ctx, 2*firstPatience)
		}
		if len(response.Statuses) != len(request.Entries) {
			return nil, fmt.Errorf("the ledger answered %d of %d entries", len(response.Statuses), len(request.Entries))
		}
		for i, s := range response.Statuses {
			statuses = append(statuses, Understood(entries[i], s))
		}
		entries = entries[len(request.Entries):]
	}
	return statuses, nil
}

// sendable returns as many of the first entries as fit in a request. One that cannot be sent as a
// token is blanked, so that it is refused by itself instead of sinking its batch.
func sendable(entries []*ebbv1.LedgerEntry) []*ebbv1.LedgerEntry {
	const framing = 16
	out, size := make([]*ebbv1.LedgerEntry, 0, len(entries)), 0
	for _, e := range entries {
		if len(e.GetToken()) > token.MaxLen || !utf8.ValidString(e.GetToken()) {
			e = &ebbv1.LedgerEntry{}
		} else if e.GetNamed() != nil && !token.IsOutcomeName(e.Named.Name) {
			e = &ebbv1.LedgerEntry{Token: e.Token, Outcome: new(math.NaN()), Named: &ebbv1.NamedOutcome{}}
		}
		if size += len(e.GetToken()) + len(e.GetNamed().GetName()) + framing; size > maxRequestBytes {
			break
		}
		out = append(out, e)
	}
	return out
}
