package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

const (
	// resendAfter is how long a client waits for a batch to be acknowledged.
	resendAfter = 900 * time.Millisecond
	maxBatch    = 2000
)

// ledger is a modelled group in front of the shipped estimator.
type ledger struct {
	group
	estimator *uplift.Estimator
	readBacks *rows[raw.ReadBack]
}

// record is one outcome on its way to the ledger.
type record struct {
	uplift.Record
	request uint64
	copies  int
	// witnessed records appear in the raw files.
	witnessed bool
	// The client's:
	due, sent mono.Time
	// The ledger's:
	stored bool
}

// append stores a batch for a relay, and calls acknowledged there if it is committed.
func (l *ledger) append(from *process, batch []*record, acknowledged func()) {
	l.call(from, func(leader *member, answer func()) {
		leader.write(func() {
			for _, r := range batch {
				l.store(r)
			}
			answer()
		})
	}, acknowledged)
}

func (l *ledger) store(r *record) {
	if r.stored {
		return
	}
	r.stored = true
	l.estimator.Observe(time.Duration(l.now), &r.Record)
	for node := 0; r.witnessed && node < groupSize; node++ {
		l.readBacks.add(raw.ReadBack{Node: node, ID: raw.RecordID(r.ID), Outcome: r.Outcome})
	}
}

// outbox plays the application that learns outcomes, and the SDK that records them.
type outbox struct {
	client      *client
	source, seq uint64
	delayed     []*record
	// unacknowledged only grows at its end, so the ledger may read a batch from its start.
	unacknowledged []*record
	resendAt       mono.Time
}

func (o *outbox) expect(r *trace.Request, a token.Assignment, outcome trace.Outcome) {
	o.seq++
	if outcome.Copies == 0 {
		return
	}
	const userBits = 48 // as in a token
	c := o.client
	a.ID, a.User = token.ID{Source: o.source, Seq: o.seq}, ranking.Mix(r.User)>>(64-userBits)
	o.delayed = append(o.delayed, &record{
		Record:  uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: outcome.Value},
		request: r.ID, copies: outcome.Copies, witnessed: c.cell.witness,
		due: min(c.now.Add(outcome.Delay), c.cell.control.end), // Nothing is measured later.
	})
}

// flush sends the outcomes that are due, with those that have had no answer.
func (o *outbox) flush() {
	c := o.client
	o.delayed = slices.DeleteFunc(o.delayed, func(r *record) bool {
		if r.due <= c.now {
			r.sent, o.unacknowledged = c.now, append(o.unacknowledged, r)
		}
		return r.due <= c.now
	})
	if len(o.unacknowledged) == 0 || c.now < o.resendAt {
		return
	}
	o.resendAt = c.now.Add(resendAfter)
	batch := o.unacknowledged[:min(len(o.unacknowledged), maxBatch)]
	c.session.send(func(conn *peerConn) {
		conn.relay.control.ledger.append(conn.relay.process, batch, func() { conn.far.send(func() { o.acknowledged(batch) }) })
	})
}

func (o *outbox) acknowledged(batch []*record) {
	if len(o.unacknowledged) > 0 && o.unacknowledged[0] == batch[0] {
		o.unacknowledged, o.resendAt = o.unacknowledged[len(batch):], 0
		o.report(batch, raw.OK)
	}
}

func (o *outbox) report(batch []*record, status string) {
	c := o.client
	for _, r := range batch {
		for i := 0; r.witnessed && i < r.copies; i++ {
			c.cell.records.add(raw.Record{
				ID: raw.RecordID(r.ID), Request: r.request, Outcome: r.Outcome, Sent: r.sent.Sub(origin), Done: c.elapsed(), Status: status,
			})
		}
	}
}
