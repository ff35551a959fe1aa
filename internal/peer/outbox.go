package peer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/ledgerclient"
	"github.com/lanternfeed/ebb/internal/link"
	"github.com/lanternfeed/ebb/internal/peerwire"
	"github.com/lanternfeed/ebb/internal/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// MaxPending is the most calls of Record that may wait at once on one client.
	MaxPending = 16384

	// answerWithin is longer than a relay waits for the ledger.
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
	changed chan struct{} // closed when conn or closed changes
	closed  error
	lastID  uint64
	pending map[uint64]*call
	dropped uint64
	pace    pace
	due     []*call // the calls that await their turn; a timer runs while there are any
}

// call is one call of Record.
type call struct {
	id       uint64
	entry    *ebbv1.LedgerEntry
	deadline time.Time // zero if there is none
	answers  chan answer

	// Guarded by the outbox's mu.
	due   bool
	since time.Time // when it was last sent, or else made
}

// answer is the last word on a record, or why there is none yet.
type answer struct {
	err   error
	final bool
}

func (o *outbox) init() {
	o.changed, o.pending = make(chan struct{}), map[uint64]*call{}
}

func (o *outbox) attach(conn *link.Conn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.conn = conn
	o.wakeLocked()
}

func (o *outbox) close(why error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = why
	o.wakeLocked()
}

func (o *outbox) wakeLocked() {
	close(o.changed)
	o.changed = make(chan struct{})
}

func (o *outbox) record(ctx context.Context, entry *ebbv1.LedgerEntry) error {
	deadline, _ := ctx.Deadline()
	c, err := o.add(entry, deadline)
	if err != nil {
		return err
	}
	defer o.remove(c)
	timer := time.NewTimer(answerWithin)
	defer timer.Stop()
	cause := errNoAnswer
	for backoff := firstRetry; ; {
		o.mu.Lock()
		conn, changed, closed := o.conn, o.changed, o.closed
		now := conn != nil && closed == nil && o.turnLocked(c, time.Now())
		o.mu.Unlock()
		switch {
		case closed != nil:
			return closed
		case conn == nil || now && send(conn, []*call{c}) != nil:
			cause = errNoRelay
		case errors.Is(cause, errNoRelay):
			cause = errNoAnswer
		}
		timer.Reset(answerWithin)
		for resend, refused := false, false; !resend; {
			select {
			case a := <-c.answers:
				if a.final {
					return a.err
				}
				timer.Reset(backoff/2 + rand.N(backoff/2))
				cause, backoff, refused = a.err, min(2*backoff, maxRetry), true
			case <-timer.C:
				left := o.patience(c)
				resend = refused || left <= 0
				timer.Reset(left)
			case <-changed:
				resend = true
			case <-ctx.Done():
				return fmt.Errorf("record is not acknowledged: %w: %w", cause, ctx.Err())
			}
		}
	}
}

// turnLocked reports whether c may be sent now. If not, sendDue will send it.
func (o *outbox) turnLocked(c *call, now time.Time) bool {
	if c.due {
		return false
	}
	o.pace.unanswered(now, now.Sub(c.since))
	if o.pace.free(now, c.deadline, len(o.due)) {
		c.since = now
		return true
	}
	if len(o.due) == 0 {
		time.AfterFunc(paceEvery, o.sendDue)
	}
	c.due, o.due = true, append(o.due, c)
	return false
}

// patience is how much longer c should wait for an answer.
func (o *outbox) patience(c *call) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if c.due {
		return answerWithin
	}
	return answerWithin - time.Since(c.since)
}

// sendDue sends one turn's worth of the calls that wait.
func (o *outbox) sendDue() {
	o.mu.Lock()
	now := time.Now()
	var calls []*call
	for n := o.pace.batch(now, len(o.due)); len(calls) < n && len(o.due) > 0; {
		c := o.due[0]
		o.due[0], o.due = nil, o.due[1:]
		if o.pending[c.id] != nil { // Otherwise its caller has left.
			c.due, c.since = false, now
			calls = append(calls, c)
		}
	}
	if len(o.due) > 0 {
		time.AfterFunc(paceEvery, o.sendDue)
	}
	conn := o.conn
	o.mu.Unlock()
	if conn == nil {
		return
	}
	for chunk := range slices.Chunk(calls, peerwire.MaxBatch) {
		_ = send(conn, chunk) // Each call sends again if no answer comes.
	}
}

func send(conn *link.Conn, calls []*call) error {
	batch := &ebbv1.RecordBatch{Entries: make([]*ebbv1.LedgerEntry, len(calls)), Ids: make([]uint64, len(calls))}
	for i, c := range calls {
		batch.Entries[i], batch.Ids[i] = c.entry, c.id
	}
	return conn.SendProto(peerwire.Records, batch)
}

func (o *outbox) add(entry *ebbv1.LedgerEntry, deadline time.Time) (*call, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.pending) >= MaxPending {
		return nil, ErrBacklog
	}
	o.lastID++
	c := &call{id: o.lastID, entry: entry, deadline: deadline, answers: make(chan answer, 1), since: time.Now()}
	o.pending[c.id] = c
	return c, nil
}

func (o *outbox) remove(c *call) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.pending, c.id)
	if now := time.Now(); !c.due {
		o.pace.unanswered(now, now.Sub(c.since))
	}
}

func (o *outbox) results(r *ebbv1.RecordResults) {
	var failure error
	if r.GetError() != "" || len(r.GetStatuses()) != len(r.GetIds()) {
		failure = fmt.Errorf("the relay says: %s", r.GetError())
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, id := range r.GetIds() {
		c := o.pending[id]
		if c == nil {
			continue // The caller has left.
		}
		a := answer{failure, r.GetFinal()}
		if failure == nil {
			a = answer{ledgerclient.Refusal(r.GetStatuses()[i]), true}
		}
		select {
		case c.answers <- a:
		default: // The caller has an answer to an earlier try and will ask again.
		}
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
