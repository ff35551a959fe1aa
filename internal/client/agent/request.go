package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.opentelemetry.io/otel/propagation"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbotel"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/stack"
	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/room"
)

// mostRequests is how many requests one process may have open, refused ones included.
const mostRequests = 1 << 16

// What an application replied with, as its last frame for a request says.
const (
	servedBaseline = iota
	servedPlan
	baselineFailed
)

var errBaseline = errors.New("baseline failed in the application")

// request is one of an application's, from its first frame to its last.
type request struct {
	*session
	id     int64
	stated ebb.Request
	plans  []string
	visit  visit
	seat   room.Seat
	// traceParent is the application's span, as in the W3C header of that name.
	traceParent string
	badField    error // why it is excluded
	// wanted ends once reply is set, or with the session.
	wanted       context.Context
	abandon      context.CancelFunc
	baselineDone chan struct{}

	mu     sync.Mutex // guards the rest
	tokens []string   // one for each frame that has carried one
	hold   client.Hold
	reply  client.Reply
}

func (s *session) begin(id int64, in *reader) error {
	age := in.duration()
	r := &request{session: s, id: id, reply: client.Reply{Lost: true}, baselineDone: make(chan struct{}), stated: ebb.Request{
		Start: time.Now().Add(-age), Deadline: time.Duration(in.int()), Size: in.float(), Exclude: in.int() != 0,
		Endpoint: in.text(), User: in.text(), Segment: in.text(), Shard: in.text(),
	}}
	r.plans = list(in, in.text)
	r.stated.Shards = list(in, in.text)
	r.stated.Hints = list(in, func() ebb.Hint { return ebb.Hint{Plan: in.text(), Value: in.float()} })
	r.traceParent = in.text()
	r.readFeatures(in)
	r.checkNames()
	signs := r.signs(age)
	if len(in.rest) > 0 { // A client of 0.5 says no more.
		signs.Away = in.duration()
	}
	switch {
	case in.err != nil:
		return in.err
	case s.requests[id] != nil || s.refused[id] != nil:
		return fmt.Errorf("request %d is open already", id)
	case len(s.requests)+len(s.refused) == mostRequests:
		return fmt.Errorf("%d requests are open already", mostRequests)
	}
	r.visit = visit{endpoint: r.stated.Endpoint, size: (&choose.Input{Size: r.stated.Size}).Units(), start: mono.Now()}
	r.seat = s.process.Room.Enter(r.visit.start, r.visit.start.Add(-age), (&choose.Input{Endpoint: r.stated.Endpoint, Exclude: r.stated.Exclude}).MeasuredAs(), signs)
	if !s.admit() {
		s.refuse(r)
		return nil
	}
	s.cpu.baselineBegan(&r.visit)
	r.wanted, r.abandon = context.WithCancel(s.ctx)
	s.requests[id], s.unstarted = r, append(s.unstarted, r)
	return nil
}

// signs is for a request that was so old when it was sent. Its start is known only to within the frame's time on the way.
func (r *request) signs(age time.Duration) room.Signs {
	const upToSpan = len("00-") + 32
	signs := room.Signs{User: r.stated.User, Trace: r.traceParent[:min(len(r.traceParent), upToSpan)]}
	if age > 0 {
		signs.Start = r.stated.Start.UnixMilli()
	}
	return signs
}

func (r *request) readFeatures(in *reader) {
	n := 0
	r.stated.Features = list(in, func() ebb.Feature {
		n++
		name := in.text()
		if r.badField = cmp.Or(r.badField, client.CheckFeature(n, name)); in.int() == 0 {
			return ebb.Number(name, in.float())
		}
		return ebb.Category(name, in.text())
	})
}

// checkNames excludes a request that has any bad field.
func (r *request) checkNames() {
	check := func(field, text string) {
		if err := client.CheckName(text); err != nil {
			r.badField = fmt.Errorf("the %s is %+.64q: %w", field, text, err)
		}
	}
	check("endpoint", r.stated.Endpoint)
	check("segment", r.stated.Segment)
	if r.badField != nil {
		r.stated.Exclude = true
		r.toldOfBadField.Do(func() { go r.log.Warn("a request got no plan", "error", r.badField) })
	}
}

func (r *request) serve() {
	defer r.open.Add(-1)
	stack.Grow()
	remote := &client.Remote{Process: &r.process, Seat: r.seat, BaselineDone: r.baselineDone, Hold: r.announce, Settle: r.settle}
	plans := make(ebb.Plans[struct{}], len(r.plans))
	if r.wanted.Err() == nil {
		offered := r.cpu.offer(mono.Now(), &r.visit, r.plans)
		remote.Starved = len(offered) < len(r.plans)
		for _, name := range offered {
			plans[name] = func(ctx context.Context) (struct{}, error) { return r.runPlan(ctx, name) }
		}
	}
	do := func(ctx context.Context) (ebb.Result[struct{}], error) {
		remote.Context = ctx
		res, err := ebb.Do(remote, r.client, r.stated, func(context.Context) (struct{}, error) { return struct{}{}, nil }, plans)
		if r.lastReply().BaselineFailed {
			err = errBaseline
		}
		return res, err
	}
	if r.Traces == nil {
		_, _ = do(r.wanted) // The application has the result.
		return
	}
	parent := propagation.TraceContext{}.Extract(r.wanted, propagation.MapCarrier{"traceparent": r.traceParent})
	_, _ = ebbotel.Trace(parent, r.Traces, r.stated, do)
}

func (r *request) runPlan(ctx context.Context, name string) (_ struct{}, err error) {
	run := r.cpu.run(&r.visit, name)
	defer func() { r.cpu.returned(run, err == nil) }()
	ctx = context.WithValue(ctx, trailKey{}, &trail{request: r.id})
	return r.runScope(ctx, run, returnWithin, func(scope int64) frame { return newFrame(runFrame, r.id).int(scope).text(name) })
}

func (r *request) announce(h client.Hold) {
	r.mu.Lock()
	r.hold, r.tokens = h, append(r.tokens, h.Token)
	r.mu.Unlock()
	r.patience.held(mono.Now(), r.stated.Endpoint, h)
	r.send(newFrame(holdFrame, r.id).duration(h.Cutoff).duration(h.MaxWait).text(h.Plan).text(h.Token).float(h.Chance))
}

func (r *request) settle(v client.Verdict, tail time.Duration) client.Reply {
	r.cpu.settled(mono.Now(), &r.visit, tail)
	r.mu.Lock()
	r.tokens = append(r.tokens, v.Token)
	r.mu.Unlock()
	r.sendResult(v.Ending.String(), v)
	<-r.wanted.Done()
	return r.lastReply()
}

func (r *request) sendResult(reason string, v client.Verdict) {
	endpoint, e := r.stated.Endpoint, v.Explanation
	r.send(newFrame(resultFrame, r.id).duration(r.patience.of(mono.Now(), endpoint)).text(endpoint).text(reason).text(v.Plan).error(cmp.Or(r.badField, v.Err)).text(v.Token).
		duration(e.Cutoff).duration(e.Queued).float(e.Chance).text(e.Hosts).text(v.Version))
}

func (r *request) lastReply() client.Reply {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reply
}

// baselineEnded is only for the goroutine that reads.
func (r *request) baselineEnded() {
	select {
	case <-r.baselineDone:
	default:
		close(r.baselineDone)
		r.cpu.baselineEnded(&r.visit)
	}
}

func (s *session) finish(id int64, in *reader) {
	r, served, tokenNumber := s.requests[id], in.int(), in.int()
	reply := client.Reply{Enhanced: served == servedPlan, BaselineFailed: served == baselineFailed, Took: in.duration(), Held: in.duration()}
	if reply.Reads.Stores = list(in, in.text); len(in.rest) > 0 { // A client of 0.4 says no more.
		reply.Reads.Trips, reply.Reads.Quickest = int(in.int()), list(in, in.duration)
	}
	if seat := s.refused[id]; seat != nil {
		delete(s.refused, id)
		s.process.Room.Leave(mono.Now(), seat, 0)
	}
	if r == nil || in.err != nil {
		return
	}
	delete(s.requests, id)
	left := mono.Now().Add(min(reply.Took+reply.Held-time.Since(r.stated.Start), 0)) // The frame may have waited to share a write.
	s.process.Room.Leave(left, &r.seat, reply.Held)
	s.cpu.baselineEnded(&r.visit)
	defer r.abandon()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reply = reply; tokenNumber > 0 && tokenNumber <= int64(len(r.tokens)) {
		r.reply.Token = r.tokens[tokenNumber-1]
	}
	if r.hold.Cutoff > 0 {
		s.process.Stalled(left, min(reply.Held, reply.Took+reply.Held-r.hold.Cutoff))
	}
	switch {
	case reply.BaselineFailed:
		s.process.Room.Deserted(left, r.seat.Place, room.EndedBaseline)
	// A reply that left before any frame had come has no token number either, but it waited no longer than its patience.
	case tokenNumber == 0 && r.hold.Cutoff > 0 && reply.Held > 0 && reply.Took+reply.Held > 2*mostPatience:
		s.process.Room.Deserted(left, r.seat.Place, room.DuringHold)
	}
}
