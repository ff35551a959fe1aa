package peer

import (
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// This file sends an outbox's records, and sends them again. Their callers only wait.

const (
	// answerWithin is longer than a relay looks for the ledger's leader.
	answerWithin = 5 * time.Second
	maxRetry     = 4 * time.Second
	// Records are resent at most every resendEvery, and resendBytes of tokens at a time. A new
	// connection takes more, but leaves most of its room to the assignments that follow.
	resendEvery = 50 * time.Millisecond
	resendBytes = transport.MaxBacklog / 24
	attachBytes = transport.MaxBacklog / 4
)

// retries spaces the tries of a record that fails: 50 to 100 ms at first, and at most maxRetry.
var retries = backoff.ExponentialBackOff{InitialInterval: 75 * time.Millisecond, Multiplier: 2, RandomizationFactor: 1.0 / 3, MaxInterval: maxRetry * 3 / 4}

// alarm calls a function at the earliest time that it has been set for.
type alarm struct {
	timer *time.Timer
	at    time.Time // zero while it is not set
}

func newAlarm(ring func()) alarm {
	a := alarm{timer: time.AfterFunc(time.Hour, ring)}
	a.clear()
	return a
}

func (a *alarm) set(at time.Time) {
	if a.at.IsZero() || at.Before(a.at) {
		a.at = at
		a.timer.Reset(time.Until(at))
	}
}

func (a *alarm) clear() {
	a.at = time.Time{}
	a.timer.Stop()
}

// parcel is records on their way to a connection, which may be nil.
type parcel struct {
	to       *link.Conn
	calls    []*call
	assigned []string
}

func (p parcel) frames() (frames []link.Frame) {
	for chunk := range slices.Chunk(p.calls, peerwire.MaxBatch) {
		batch := &ebbv1.RecordBatch{Entries: make([]*ebbv1.LedgerEntry, len(chunk)), Ids: make([]uint64, len(chunk))}
		for i, c := range chunk {
			batch.Entries[i], batch.Ids[i] = c.entry, c.id
		}
		frames = append(frames, link.Frame{Kind: peerwire.Records, Body: batch})
	}
	for chunk := range slices.Chunk(p.assigned, peerwire.MaxBatch) {
		batch := &ebbv1.RecordBatch{Entries: make([]*ebbv1.LedgerEntry, len(chunk))}
		for i, tok := range chunk {
			batch.Entries[i] = &ebbv1.LedgerEntry{Token: tok}
		}
		frames = append(frames, link.Frame{Kind: peerwire.Records, Body: batch})
	}
	return frames
}

// send needs no error: where it fails no answer comes, and the records are sent again. Assignments are best effort.
func (p parcel) send() {
	if p.to != nil && len(p.calls)+len(p.assigned) > 0 {
		_ = p.to.SendAll(p.frames()...)
	}
}

// holdLocked returns what must leave now that c has come.
func (o *outbox) holdLocked(c *call, deadline time.Time) parcel {
	hold := o.gather.hold(c.made, deadline, len(o.pending)-1)
	if c.returnForeign {
		hold = min(hold, batchHold)
	}
	if o.held = append(o.held, c); hold <= 0 || len(o.held) >= fullBatch {
		return o.releaseLocked(c.made)
	}
	o.release.set(c.made.Add(hold))
	return parcel{}
}

func (o *outbox) releaseLocked(now time.Time) parcel {
	if len(o.held) == 0 {
		return parcel{}
	}
	calls := o.held
	o.held = nil
	o.release.clear()
	o.gather.sent(now, len(calls))
	for _, c := range calls {
		c.made, c.again = now, now.Add(answerWithin) // The hold was none of the ledger's doing.
	}
	o.resend.set(now.Add(answerWithin))
	return parcel{to: o.conn, calls: calls}
}

func (o *outbox) releaseHeld() parcel {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.releaseLocked(time.Now())
}

// overdue returns the records whose time to be sent again has come, as many as fit in room.
func (o *outbox) overdue(room int) parcel {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.resend.clear()
	now, p := time.Now(), parcel{to: o.conn}
	var next time.Time
	o.behind = false
	for _, c := range o.pending {
		if c.again.IsZero() {
			continue
		}
		if !c.again.After(now) && room > 0 {
			room -= len(c.entry.GetToken())
			c.again, p.calls = now.Add(answerWithin), append(p.calls, c)
		}
		if o.behind = o.behind || !c.again.After(now); next.IsZero() || c.again.Before(next) {
			next = c.again
		}
	}
	if !next.IsZero() {
		o.resend.set(now.Add(max(next.Sub(now), resendEvery)))
	}
	return p
}

// attach sends the pending records on a new connection.
func (o *outbox) attach(conn *link.Conn) {
	o.mu.Lock()
	now := time.Now()
	o.releaseLocked(now)
	o.conn = conn
	for _, c := range o.pending {
		c.again, c.failed = now, false
	}
	o.mu.Unlock()
	o.overdue(attachBytes).send()
}

func (o *outbox) detach() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.conn = nil
}

// takeAll returns the held records and the assignments, if there is a connection.
func (o *outbox) takeAll() (p parcel) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.conn != nil {
		p = parcel{o.conn, o.releaseLocked(time.Now()).calls, o.assigned.take()}
	}
	return p
}

func (o *outbox) flush() { o.takeAll().send() }
