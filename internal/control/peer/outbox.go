package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/wire/link"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// MaxPending is the most calls of Record that may wait at once on one client.
const MaxPending = 16384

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
	return c.RecordNamed(ctx, tok, "", outcome)
}

// RecordNamed is Record for an outcome whose name may be empty.
func (c *Client) RecordNamed(ctx context.Context, tok, name string, outcome float64) error {
	_, err := token.Parse(tok)
	if name != "" && !token.IsOutcomeName(name) {
		err = fmt.Errorf("%w, unlike %.80q", token.ErrOutcomeName, name)
	}
	if err == nil {
		err = c.outbox.record(ctx, ledgerclient.Entry(tok, name, outcome))
	}
	if err != nil && !isRepeated(ctx, err) {
		c.outbox.drop()
	}
	return err
}

// isRepeated reports whether the sender behind a ReturnForeign call still has the outcome, and will send it again.
func isRepeated(ctx context.Context, err error) bool {
	return ctx.Value(returnForeignKey{}) != nil && (errors.Is(err, ctx.Err()) || ledgerclient.MayPass(err))
}

type returnForeignKey struct{}

// ReturnForeign returns a context with which Record ends with token.ErrForeign or ledgerclient.ErrUpgrading as soon as the ledger says so.
// It is for a caller that passes each answer on to a sender that tries again itself.
// That sender has gathered its outcomes already, so they wait only for one another.
func ReturnForeign(ctx context.Context) context.Context {
	return context.WithValue(ctx, returnForeignKey{}, true)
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

	gather          gather
	held            []*call // have not been sent yet
	release, resend alarm
	behind          bool // some records that were due to be sent again found no room

	pace pace
	due  []*call // have their answer, and await their turn to hear it; a timer runs while there are any
}

// call is one call of Record.
type call struct {
	id    uint64
	entry *ebbv1.LedgerEntry
	wake  wait.Signal

	returnForeign bool

	// Guarded by the outbox's mu.
	made    time.Time
	again   time.Time // when it is next sent; zero while it is held
	retries backoff.ExponentialBackOff
	news    news
	failed  bool // on the present connection
}

// news is the last word on a record, or why there is none yet.
type news struct {
	err   error
	final bool
}

func (o *outbox) init() {
	o.pending, o.pace.cores = map[uint64]*call{}, runtime.GOMAXPROCS(0)
	o.release = newAlarm(func() { o.releaseHeld().send() })
	o.resend = newAlarm(func() { o.overdue(resendBytes).send() })
}

func (o *outbox) close(why error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = why
	o.release.clear()
	o.resend.clear()
	for _, c := range o.pending {
		c.wake.Raise()
	}
}

func (o *outbox) record(ctx context.Context, entry *ebbv1.LedgerEntry) error {
	c := &call{entry: entry, wake: wait.NewSignal(), retries: retries, returnForeign: ctx.Value(returnForeignKey{}) != nil}
	leaving, err := o.add(ctx, c)
	if err != nil {
		return err
	}
	leaving.send()
	select {
	case <-c.wake:
	case <-ctx.Done():
	}
	return o.leave(ctx, c)
}

func (o *outbox) add(ctx context.Context, c *call) (leaving parcel, err error) {
	deadline, _ := ctx.Deadline()
	ended := ctx.Err() != nil
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed != nil:
		return parcel{}, o.closed
	case len(o.pending) >= MaxPending:
		return parcel{}, ErrBacklog
	case ended:
		return parcel{}, o.gaveUpLocked(ctx, c)
	}
	o.lastID++
	c.id, c.made = o.lastID, time.Now()
	o.pending[c.id] = c
	return o.holdLocked(c, deadline), nil
}

// leave ends a call. Whatever woke the caller, it takes its answer without waiting for its turn.
func (o *outbox) leave(ctx context.Context, c *call) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if c.news.final {
		return c.news.err
	}
	delete(o.pending, c.id)
	o.pace.gaveUp(time.Now(), c.made)
	if o.closed != nil {
		return o.closed
	}
	return o.gaveUpLocked(ctx, c)
}

func (o *outbox) gaveUpLocked(ctx context.Context, c *call) error {
	cause := cmp.Or(c.news.err, errNoAnswer)
	if o.conn == nil {
		cause = errNoRelay
	}
	return fmt.Errorf("record is not acknowledged: %w: %w", cause, ctx.Err())
}

// results takes a relay's answer. What that has taken off the connection is room for records that lacked it.
func (o *outbox) results(r *ebbv1.RecordResults) {
	if room, behind := o.settle(r); behind && room > 0 {
		o.overdue(room).send()
	}
}

// settle returns the bytes of the tokens that have their last answer.
func (o *outbox) settle(r *ebbv1.RecordResults) (room int, behind bool) {
	var failure error
	foreign := r.GetError() == token.ErrForeign.Error() // A relay sends this one status as its text.
	if foreign {
		failure = fmt.Errorf("the relay says: %w", token.ErrForeign)
	} else if r.GetError() != "" || len(r.GetStatuses()) != len(r.GetIds()) {
		failure = fmt.Errorf("the relay says: %s", r.GetError())
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	for i, id := range r.GetIds() {
		c := o.pending[id]
		if c == nil {
			if failure == nil { // The caller has left, or has its answer, but the ledger is there.
				o.pace.waited(now, now)
			}
			continue
		}
		c.news = news{err: failure, final: r.GetFinal() || foreign && c.returnForeign}
		if failure == nil {
			refusal := ledgerclient.Refusal(ledgerclient.Understood(c.entry, r.GetStatuses()[i]))
			c.news = news{err: refusal, final: c.returnForeign || !errors.Is(refusal, ledgerclient.ErrUpgrading)}
		}
		if c.news.final {
			room += len(c.entry.GetToken())
			delete(o.pending, id)
			o.pace.waited(now, c.made)
			o.wakeLocked(c, now)
		} else {
			c.again, c.failed = now.Add(c.retries.NextBackOff()), true
			o.resend.set(c.again)
		}
	}
	return room, o.behind
}

// wakeLocked wakes a caller now or in its turn.
func (o *outbox) wakeLocked(c *call, now time.Time) {
	if o.pace.free(now) {
		c.wake.Raise()
		return
	}
	if len(o.due) == 0 {
		time.AfterFunc(o.pace.every(now), o.wakeDue)
	}
	o.due = append(o.due, c)
}

// wakeDue wakes one turn's worth of callers.
func (o *outbox) wakeDue() {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	turn := o.due[:o.pace.turn(now, len(o.due))]
	for _, c := range turn {
		c.wake.Raise()
	}
	clear(turn)
	if o.due = o.due[len(turn):]; len(o.due) > 0 {
		time.AfterFunc(o.pace.every(now), o.wakeDue)
	}
}

// awaits reports whether a call of at least that age has had no answer on the present connection.
func (o *outbox) awaits(age time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	for _, c := range o.pending {
		if !c.failed && now.Sub(c.made) >= age {
			return true
		}
	}
	return false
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
