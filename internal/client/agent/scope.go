package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

const (
	// returnWithin is how long a plan that is no longer wanted keeps its place at a store, if it does not return.
	returnWithin = 5 * time.Second
	// stragglersWithin is how long after a plan's return a call of its is still held against it.
	stragglersWithin = time.Second
)

var (
	errPlanOver = errors.New("ebb: the plan has ended")
	// A call that the client has not counted could stand in for one that was never sent.
	errUncounted   = errors.New("ebb: the plan made several HTTP calls with the URL that was given for one")
	errNotFollowed = errors.New("ebb: the model redirected an HTTP call, and the plan did not follow: call the final path")
)

// scope is a plan, or a part of one, whose code the application runs.
type scope struct {
	ctx      context.Context
	owner    *session
	run      *planRun // nil for a part
	returned chan ending
	// splits are closed as those end, and works counts the unfinished ones. Both belong to the goroutine that reads the owner's frames.
	splits []chan struct{}
	works  int

	mu         sync.Mutex
	deliveries []*delivery
}

func (sc *scope) deliver(conn *appConn) *delivery {
	d := &delivery{conn: conn, written: make(chan struct{})}
	conn.latest.Store(d)
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.deliveries = append(sc.deliveries, d)
	return d
}

type ending struct {
	err        error
	late       bool // the application has seen the cutoff pass, which it does a little sooner
	splits     []chan struct{}
	deliveries []*delivery
}

// runScope has the application run some code, and waits for it to return, or for linger after the end of ctx.
// The scope's id cannot be guessed, since it is all that an HTTP call shows.
func (s *session) runScope(ctx context.Context, run *planRun, linger time.Duration, order func(scope int64) frame) (none struct{}, _ error) {
	id, sc := rand.Int64(), &scope{ctx: ctx, owner: s, run: run, returned: make(chan ending, 1)}
	s.scopes.Store(id, sc)
	defer func() { time.AfterFunc(stragglersWithin, func() { s.scopes.Delete(id) }) }()
	if !s.sendWhile(ctx, order(id)) {
		return none, errPlanOver
	}
	select {
	case e := <-sc.returned:
		if e.late { // It is no failure, and no gate's fault.
			<-ctx.Done()
			return none, ctx.Err()
		}
		if e.err == nil {
			for _, split := range e.splits {
				<-split
			}
			if slices.ContainsFunc(e.deliveries, func(d *delivery) bool { return !d.taken(ctx) }) {
				return none, cmp.Or(ctx.Err(), errNotTaken)
			}
		}
		return none, e.err
	case <-ctx.Done():
	}
	select {
	case <-sc.returned:
	case <-s.ctx.Done():
	case <-time.After(linger):
	}
	return none, ctx.Err()
}

func (a *Agent) scope(id int64) *scope {
	found, _ := a.scopes.Load(id)
	sc, _ := found.(*scope)
	return sc
}

// ownScope returns nil for a scope that has ended, or is another session's.
func (s *session) ownScope(id int64) *scope {
	if sc := s.scope(id); sc != nil && sc.owner == s {
		return sc
	}
	return nil
}

func (s *session) returned(id int64, in *reader) {
	sc, unfinished, err, late, httpCalls := s.ownScope(id), in.int(), in.error(), in.int() != 0, in.int()
	if sc == nil || in.err != nil {
		return
	}
	sc.mu.Lock()
	deliveries := sc.deliveries
	sc.mu.Unlock()
	if err == nil && (unfinished != 0 || sc.works > 0) {
		err = failure.ErrUnfinished
	}
	err = cmp.Or(err, checkDeliveries(deliveries, httpCalls))
	select {
	case sc.returned <- ending{err, late, slices.Clone(sc.splits), deliveries}:
	default:
	}
}

// checkDeliveries returns nil if each call that a plan began was answered, through all of its redirects.
func checkDeliveries(deliveries []*delivery, begun int64) error {
	var final int64
	for _, d := range deliveries {
		if !d.answered.Load() {
			return failure.ErrUnfinished
		} else if !d.redirected.Load() {
			final++
		}
	}
	switch {
	case final == begun:
		return nil
	case final > begun:
		return errUncounted
	case final < int64(len(deliveries)):
		return errNotFollowed
	}
	return failure.ErrUnfinished
}

func (s *session) spent(id int64, in *reader) {
	var run *planRun
	if sc := s.ownScope(id); sc != nil {
		run = sc.run
	}
	s.cpu.spend(run, in.duration())
}

// call makes a plan's unary gRPC call.
func (s *session) call(id int64, in *reader) {
	sc, stage, method, pairs := s.ownScope(in.int()), in.text(), in.text(), list(in, in.text)
	message := bytes.Clone(in.bytes())
	if len(pairs)%2 != 0 {
		in.err = errors.New("a key of the metadata has no value")
	}
	if sc == nil || in.err != nil {
		s.answer(id, errPlanOver, nil)
		return
	}
	go func() {
		var reply []byte
		ctx := metadata.AppendToOutgoingContext(sc.ctx, pairs...)
		err := ebb.Stage(ctx, stage).Invoke(ctx, method, &message, &reply, grpc.ForceCodec(lanewire.RawCodec("proto")))
		sc.tellTrail()
		s.answer(id, err, reply)
	}()
}

func (s *session) answer(id int64, err error, message []byte) {
	st := status.Convert(err)
	s.send(newFrame(replyFrame, id).int(int64(st.Code())).text(st.Message()).bytes(message))
}

// split has the application run the parts of a Split, or those of a FanOut if it allows none.
func (s *session) split(id int64, in *reader) {
	sc, most := s.ownScope(in.int()), in.int()
	if sc == nil || in.err != nil {
		s.answer(id, errPlanOver, nil)
		return
	}
	run := func(ctx context.Context, part, parts int, shard string) (struct{}, error) {
		return s.runScope(ctx, nil, 0, func(scope int64) frame {
			return newFrame(partFrame, id).int(scope).int(int64(part)).int(int64(parts)).text(shard)
		})
	}
	ended := make(chan struct{})
	sc.splits = append(sc.splits, ended)
	go func() {
		defer close(ended)
		var err error
		if most == 0 {
			_, err = ebb.FanOut(sc.ctx, func(ctx context.Context, shard string) (struct{}, error) {
				part, parts := client.ShardOf(ctx)
				return run(ctx, part, parts, shard)
			})
		} else {
			_, err = ebb.Split(sc.ctx, int(most), func(ctx context.Context, part, parts int) (struct{}, error) { return run(ctx, part, parts, "") })
		}
		if err != nil {
			s.answer(id, err, nil)
		}
	}()
}
