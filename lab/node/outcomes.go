package node

import (
	"context"
	"sync"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/token"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/trace"
)

// duplicateAfter is how long after an outcome its duplicate comes.
const duplicateAfter = 300 * time.Millisecond

// outcomes plays the application, which learns each request's outcome some time
// after the reply and records it with the reply's token.
type outcomes struct {
	node *node
	// ctx ends when the lab stops waiting for acknowledgements.
	ctx     context.Context
	pending sync.WaitGroup

	mu      sync.Mutex
	delayed map[*time.Timer]struct{}
}

func (o *outcomes) expect(sdk *ebb.Client, request uint64, tok string, outcome trace.Outcome) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.delayed == nil {
		o.delayed = map[*time.Timer]struct{}{}
	}
	for i := range time.Duration(outcome.Copies) {
		o.pending.Add(1)
		var timer *time.Timer
		timer = time.AfterFunc(outcome.Delay+i*duplicateAfter, func() {
			defer o.pending.Done()
			o.mu.Lock()
			delete(o.delayed, timer)
			o.mu.Unlock()
			o.record(sdk, request, tok, outcome.Value)
		})
		o.delayed[timer] = struct{}{}
	}
}

func (o *outcomes) record(sdk *ebb.Client, request uint64, tok string, value float64) {
	row := raw.Record{Request: request, Outcome: value, Sent: o.node.now(), Status: raw.OK}
	assignment, err := token.Parse(tok)
	if err == nil {
		row.ID = raw.RecordID(assignment.ID)
		err = sdk.Record(o.ctx, tok, value)
	}
	if row.Done = o.node.now(); err != nil {
		row.Status = err.Error()
	}
	o.node.report(Report{Record: &row})
}

// finish records what is still delayed without waiting out the delay, since
// nothing is measured any more, and returns when every call has.
func (o *outcomes) finish() {
	const spreadOver = 200 * time.Millisecond
	o.mu.Lock()
	var wait time.Duration
	for timer := range o.delayed {
		if wait += spreadOver / time.Duration(len(o.delayed)); timer.Stop() {
			timer.Reset(wait)
		}
	}
	o.mu.Unlock()
	o.pending.Wait()
}
