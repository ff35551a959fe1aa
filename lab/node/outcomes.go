package node

import (
	"context"
	"sync"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/stack"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/trace"
)

const (
	// duplicateAfter is how long after an outcome its duplicate comes.
	duplicateAfter = 300 * time.Millisecond
	// maxRecording bounds one client's calls of Record. While the ledger is down,
	// further outcomes wait in a queue, which costs far less than a goroutine each.
	maxRecording = 64
)

// outcomes plays the application, which learns each request's outcome some time
// after the reply and records it with the reply's token.
type outcomes struct {
	node *node
	// ctx ends when the lab stops waiting for acknowledgements.
	ctx     context.Context
	pending sync.WaitGroup

	mu      sync.Mutex
	delayed map[*time.Timer]struct{}
	queues  map[*ebb.Client]*queue
	file    pageFile
}

type queue struct {
	recording int
	waiting   backlog
}

func newOutcomes(ctx context.Context, n *node) *outcomes {
	return &outcomes{node: n, ctx: ctx, delayed: map[*time.Timer]struct{}{}, queues: map[*ebb.Client]*queue{}}
}

func (o *outcomes) expect(sdk *ebb.Client, request uint64, tok string, outcome trace.Outcome) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.queues[sdk] == nil {
		o.queues[sdk] = &queue{waiting: backlog{file: &o.file}}
	}
	for i := range time.Duration(outcome.Copies) {
		o.pending.Add(1)
		var timer *time.Timer
		timer = time.AfterFunc(outcome.Delay+i*duplicateAfter, func() {
			stack.Grow()
			o.mu.Lock()
			defer o.mu.Unlock()
			delete(o.delayed, timer)
			q := o.queues[sdk]
			q.waiting.push(learned{tok, request, outcome.Value, o.node.now()})
			o.drainLocked(sdk, q)
		})
		o.delayed[timer] = struct{}{}
	}
}

// drainLocked records what waits, unless enough goroutines are doing so. It lets
// go of the lock during each call.
func (o *outcomes) drainLocked(sdk *ebb.Client, q *queue) {
	for !q.waiting.empty() && q.recording < maxRecording {
		next := q.waiting.pop()
		q.recording++
		o.mu.Unlock()
		o.record(sdk, next)
		o.mu.Lock()
		q.recording--
	}
}

func (o *outcomes) record(sdk *ebb.Client, l learned) {
	defer o.pending.Done()
	row := raw.Record{Request: l.Request, Outcome: l.Value, Sent: l.At, Status: raw.OK}
	assignment, err := token.Parse(l.Token)
	if err == nil {
		row.ID = raw.RecordID(assignment.ID)
		err = sdk.Record(o.ctx, l.Token, l.Value)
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
