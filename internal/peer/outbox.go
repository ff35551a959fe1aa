package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/ledgerclient"
	"github.com/lanternfeed/ebb/internal/link"
	"github.com/lanternfeed/ebb/internal/peerwire"
	"github.com/lanternfeed/ebb/internal/token"
	"github.com/lanternfeed/ebb/internal/wait"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// MaxPending is the most calls of Record that may wait at once on one client.
	MaxPending = 16384

	// answerWithin is longer than a relay looks for the ledger's leader.
	answerWithin = 5 * time.Second
	firstRetry   = 100 * time.Millisecond
	maxRetry     = 4 * time.Second
)

// The ways in which Record fails by itself.
var (
	ErrClosed   = errors.New("the client is closed")
	ErrNoRelays = errors.New("no relay is configured")
	ErrBacklog  = fmt.Errorf("%d records already await the ledger", MaxPending)
)

var (
	errNoRelay  = errors.New("no relay is connected")
	errNoAnswer = errors.New("the ledger has not answered")
)

// Record returns nil once the ledger has acknowledged the outcome. It tries
// again, through any relay, until the ledger refuses the record for good or ctx
// ends. After any other error the record may or may not be kept, and it is safe
// to send again.
func (c *Client) Record(ctx context.Context, tok string, outcome float64) error {
	if _, err := token.Parse(tok); err != nil {
		c.outbox.drop()
		return err
	}
	err := c.outbox.record(ctx, &ebbv1.LedgerEntry{Token: tok, Outcome: &outcome})
	if err != nil {
		c.outbox.drop()
	}
	return err
}

// outbox holds the records that the ledger has yet to acknowledge.
type outbox struct {
	assigned assignments // not guarded by mu

	mu      sync.Mutex // never held over I/O
	conn    *link.Conn
	closed  error
	lastID  uint64
	pending map[uint64]*call
	dropped uint64
	pace    pace
	due     []*call // have news, and await their turn to hear it; a timer runs while there are any
}

// call is one call of Record.
type call struct {
	id     uint64
	entry  *ebbv1.LedgerEntry
	made   time.Time
	wake   wait.Signal
	resend *time.Timer

	// Guarded by the outbox's mu.
	news news
	due  bool
}

// news is the last word on a record, or why there is none yet.
type news struct {
	err   error
	final bool
}

func (o *outbox) init() { o.pending = map[uint64]*call{} }

// attach sends the pending records on a new connection, without waking their
// callers. Those that could overflow it are resent by their callers, a chunk at a time.
func (o *outbox) attach(conn *link.Conn) {
	o.mu.Lock()
	o.conn = conn
	calls := slices.Collect(maps.Values(o.pending))
	o.mu.Unlock()
	room := transport.MaxBacklog / 4 // The assignments follow, and may need most of it.
	var later time.Duration
	for chunk := range slices.Chunk(calls, peerwire.MaxBatch) {
		for _, c := range chunk {
			room -= len(c.entry.GetToken())
		}
		if room >= 0 {
			send(conn, chunk...)
			continue
		}
		later += firstRetry
		for _, c := range chunk {
			c.resend.Reset(later)
		}
	}
}

func (o *outbox) detach() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.conn = nil
}

// send needs no error: where it fails no answer comes, and each call sends again.
func send(conn *link.Conn, calls ...*call) {
	batch := &ebbv1.RecordBatch{}
	for _, c := range calls {
		batch.Entries, batch.Ids = append(batch.Entries, c.entry), append(batch.Ids, c.id)
	}
	_ = conn.SendProto(peerwire.Records, batch)
}

func (o *outbox) close(why error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = why
	for _, c := range o.pending {
		c.wake.Raise()
	}
}

func (o *outbox) record(ctx context.Context, entry *ebbv1.LedgerEntry) error {
	c, err := o.add(entry)
	if err != nil {
		return err
	}
	defer o.remove(c)
	defer c.resend.Stop()
	cause := errNoAnswer
	for backoff, unsent := firstRetry, true; ; {
		// Whatever woke the caller, it takes its news without waiting for its turn.
		n, conn, closed := o.take(c)
		cause = cmp.Or(n.err, cause)
		switch {
		case n.final:
			return n.err
		case closed != nil:
			return closed
		case ctx.Err() != nil:
			if conn == nil {
				cause = errNoRelay
			}
			return fmt.Errorf("record is not acknowledged: %w: %w", cause, ctx.Err())
		case unsent:
			if conn != nil {
				send(conn, c)
			}
			c.resend.Reset(answerWithin)
		case n.err != nil:
			c.resend.Reset(backoff/2 + rand.N(backoff/2))
			backoff = min(2*backoff, maxRetry)
		}
		unsent = false
		select {
		case <-c.resend.C:
			unsent = true
		case <-c.wake:
		case <-ctx.Done():
		}
	}
}

func (o *outbox) add(entry *ebbv1.LedgerEntry) (*call, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.pending) >= MaxPending {
		return nil, ErrBacklog
	}
	o.lastID++
	c := &call{id: o.lastID, entry: entry, made: time.Now(), wake: wait.NewSignal(), resend: time.NewTimer(answerWithin)}
	o.pending[c.id] = c
	return c, nil
}

func (o *outbox) take(c *call) (n news, conn *link.Conn, closed error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, c.news = c.news, news{}
	return n, o.conn, o.closed
}

func (o *outbox) remove(c *call) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pending[c.id] != nil {
		delete(o.pending, c.id)
		o.pace.waited(time.Now(), c.made)
	}
}

func (o *outbox) results(r *ebbv1.RecordResults) {
	var failure error
	if r.GetError() != "" || len(r.GetStatuses()) != len(r.GetIds()) {
		failure = fmt.Errorf("the relay says: %s", r.GetError())
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	for i, id := range r.GetIds() {
		c := o.pending[id]
		if c == nil {
			continue // The caller has left, or has its answer.
		}
		n := news{err: failure, final: r.GetFinal()}
		if failure == nil {
			n = news{err: ledgerclient.Refusal(r.GetStatuses()[i]), final: true}
		}
		if n.final {
			delete(o.pending, id)
			c.resend.Stop()
		}
		o.tellLocked(c, n, now)
	}
}

// tellLocked leaves news for a caller, and wakes it now or in its turn.
func (o *outbox) tellLocked(c *call, n news, now time.Time) {
	c.news = n
	o.pace.waited(now, c.made)
	switch {
	case o.pace.free(now):
		c.wake.Raise()
	case !c.due:
		if len(o.due) == 0 {
			time.AfterFunc(paceEvery, o.wakeDue)
		}
		c.due, o.due = true, append(o.due, c)
	}
}

// wakeDue wakes one turn's worth of callers.
func (o *outbox) wakeDue() {
	o.mu.Lock()
	defer o.mu.Unlock()
	turn := o.due[:o.pace.turn(time.Now(), len(o.due))]
	for _, c := range turn {
		c.due = false
		c.wake.Raise()
	}
	clear(turn)
	if o.due = o.due[len(turn):]; len(o.due) > 0 {
		time.AfterFunc(paceEvery, o.wakeDue)
	}
}

// flush sends the assignments, if there is a connection.
func (o *outbox) flush() {
	o.mu.Lock()
	conn := o.conn
	o.mu.Unlock()
	if conn == nil {
		return
	}
	for chunk := range slices.Chunk(o.assigned.take(), peerwire.MaxBatch) {
		batch := &ebbv1.RecordBatch{Entries: make([]*ebbv1.LedgerEntry, len(chunk))}
		for i, tok := range chunk {
			batch.Entries[i] = &ebbv1.LedgerEntry{Token: tok}
		}
		_ = conn.SendProto(peerwire.Records, batch) // Best effort.
	}
}

func (o *outbox) drop() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.dropped++
}

func (o *outbox) stats() (pending int, dropped uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.pending), o.dropped + o.assigned.dropped()
}
