package client

import (
	"cmp"
	"context"
	"maps"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/served"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// mostBacklog is how many bytes may await a dispatcher that reads slowly before new plans are refused.
const mostBacklog = lanewire.MaxFrame

// attempt is one plan in progress.
type attempt struct {
	client *Client
	// ctx is the plan's. It ends at the cutoff, or as soon as the ending is known.
	ctx    context.Context
	cancel context.CancelFunc
	// onVerdict, if set, is called once the dispatcher has ended the attempt.
	onVerdict func(*attempt)
	shared    *atomic.Bool // as in extra.Mark
	tether    extra.Tether
	code      extra.Code
	returned  atomic.Int64 // the mono.Time at which the plan returned a result that counts, if it has
	straggled atomic.Bool
	// admitted is nil unless the plan must wait for the dispatcher's leave, which then arrives there.
	admitted wait.Signal
	versions served.Log
	// earlierStray is lastStray as it was at the start.
	earlierStray *error

	// The rest is guarded by the route's lock.
	place    *place.Attempt
	trail    trail
	withheld map[stepPlace][]byte
	answers  []chan *pb.ToClient // by part
	spent    []time.Duration     // in local stages, by stage
	// unfinished counts the calls and splits that have begun, and not ended well.
	unfinished int
	// spoiled, if set, is why the plan will fail when it returns.
	spoiled error
	// cutShort is how long before its cutoff the plan must end, by its dispatcher's word.
	cutShort time.Duration
	// hold, if set, tells another process that runs the plan how long before its cutoff it must end.
	hold   func(cutShort time.Duration)
	ending choose.Reason // Chosen until it is known
	err    error         // why it Failed
}

// newAttempt begins an order. With open, the dispatcher hears of it before its first call.
func (c *Client) newAttempt(ctx context.Context, o place.Order, open bool, onVerdict func(*attempt)) *attempt {
	a, r := &attempt{client: c, ending: choose.Chosen, onVerdict: onVerdict, tether: extra.Tether{Escapes: &c.escapes}}, c.route
	a.earlierStray = lastStray.Load()
	a.ctx, a.cancel = context.WithTimeout(ctx, o.Cutoff.Sub(mono.Now()))
	r.step(func(now mono.Time) {
		line, _ := r.core.Current()
		r.serial++
		a.place, r.attempts[r.serial] = place.NewAttempt(o, r.serial, line), a
		stub, unfit := c.script.Stub, o.Check()
		if stub == nil && a.place.Awaits() {
			a.admitted, a.spent = wait.NewSignal(), make([]time.Duration, len(o.Plan.Stages))
		}
		switch {
		case stub != nil && stub.Ending != choose.Enhanced && stub.Ending != choose.Dark:
			a.endLocked(now, stub.Ending) // Its plan still runs, with a context that has ended, as an abandoned plan may.
		case stub != nil:
		case line == nil:
			a.missLocked(now)
		case unfit != nil:
			a.err = unfit
			a.endLocked(now, choose.Failed)
		case a.admitted != nil:
			r.Send(line, a.place.Ask(now))
		case open:
			r.Send(line, a.place.Open(now))
		}
	})
	return a
}

func (a *attempt) step(f func(now mono.Time)) { a.client.route.step(f) }

// over is nil while the attempt goes on, and then the error for its calls.
func (a *attempt) over() error { return status.FromContextError(a.ctx.Err()).Err() }

// call sends a part, and returns where its answer will arrive.
func (a *attempt) call(s *scope, steps []*pb.Step) <-chan *pb.ToClient {
	answer := make(chan *pb.ToClient, 1)
	a.step(func(now mono.Time) {
		// A plan that began behind a backlog would add to it, and its calls would outlive it there.
		if a.ending == choose.Chosen && len(a.answers) == 0 && a.place.Line.Link.(*line).out.Bytes() > mostBacklog {
			a.endLocked(now, choose.Refused)
		}
		if a.ending == choose.Chosen && a.fitsLocked(now, a.place.Line.Link.(*line), sizeOf(steps)) {
			a.answers = append(a.answers, answer)
			a.sendLocked(a.place.Enter(now, int(steps[0].Stage)))
			m := a.place.Call(now, s.share, steps)
			m.Part.Shard = s.shard
			a.sendLocked(m)
		}
	})
	return answer
}

// fitsLocked reports whether a line has room for so many bytes of calls, and otherwise ends the attempt.
func (a *attempt) fitsLocked(now mono.Time, l *line, size int) bool {
	fits := l.out.HasRoom(size)
	if !fits {
		a.missLocked(now)
	}
	return fits
}

// hearLocked takes the dispatcher's frame, and reports whether the attempt goes on.
func (a *attempt) hearLocked(now mono.Time, m *pb.ToClient) bool {
	if !a.place.Hear(m) {
		a.missLocked(now)
		return false
	}
	if m.Start {
		a.startLocked(now, time.Duration(m.CutShortNs))
	} else if n := int(m.Part); !m.Vouch && n < len(a.answers) && a.answers[n] != nil {
		a.answers[n] <- m
		a.answers[n] = nil
		maps.DeleteFunc(a.withheld, func(at stepPlace, _ []byte) bool { return at.part == m.Part })
	}
	return true
}

// await returns when the attempt has ended or is doubtful, or giveUp is closed.
func (a *attempt) await(giveUp <-chan struct{}) {
	if a.ctx.Err() != nil {
		return
	}
	doubt := time.NewTimer(a.place.Doubt.Sub(mono.Now()))
	defer doubt.Stop()
	for doubtful := false; !doubtful; {
		select {
		case <-doubt.C:
			a.step(func(now mono.Time) { doubtful = a.place.Doubtful(max(now, a.place.Doubt)) })
		case <-a.ctx.Done():
			return
		case <-giveUp:
			return
		}
	}
}

// heldUntil tells the dispatcher when the reply will leave without the plan.
func (a *attempt) heldUntil(t mono.Time) {
	a.step(func(mono.Time) {
		if a.ending == choose.Chosen {
			a.sendLocked(a.place.Hold(t))
		}
	})
}

// track counts a call or a split as begun (1), or as ended well (-1).
func (a *attempt) track(by int) {
	r := a.client.route
	r.mu.Lock()
	defer r.mu.Unlock()
	// A goroutine of the plan's may not run until the plan has returned without it.
	if a.unfinished += by; a.unfinished > 0 && a.ending == choose.Enhanced {
		a.ending, a.err = choose.Failed, failure.ErrUnfinished
	}
}

// spoil keeps the plan from being served, and lets it run on.
func (a *attempt) spoil(why error) {
	r := a.client.route
	r.mu.Lock()
	defer r.mu.Unlock()
	if a.spoiled = cmp.Or(a.spoiled, why); a.ending == choose.Enhanced {
		a.ending, a.err = choose.Failed, why
	}
}

// succeed notes that the plan has returned a result. It counts only if all that the
// plan began has ended well, and neither the cutoff nor the caller can have cut it short.
func (a *attempt) succeed() {
	a.step(func(now mono.Time) {
		if stray := lastStray.Load(); stray != a.earlierStray {
			a.spoiled = cmp.Or(a.spoiled, *stray)
		}
		switch {
		case now.Add(a.cutShort) > a.place.Cutoff || a.ctx.Err() != nil:
			a.missLocked(now)
		case a.spoiled != nil || a.unfinished > 0:
			a.err = cmp.Or(a.spoiled, failure.ErrUnfinished)
			a.endLocked(now, choose.Failed)
		default:
			a.returned.Store(int64(now))
			a.endLocked(now, choose.Enhanced)
		}
	})
}

// fail notes an error, and complains of the gate whose answer came just before, if any.
// Only the plan can tell a wrong answer, and only the gate hears from enough clients to
// tell bad luck from a bad host. An error that follows from the end of the context is nobody's fault.
func (a *attempt) fail(err error, gate uint64) {
	a.step(func(now mono.Time) {
		if now >= a.place.Cutoff || a.ctx.Err() != nil {
			a.missLocked(now)
			return
		}
		if gate != 0 && a.spoiled == nil {
			a.client.route.Send(a.place.Line, &pb.FromClient{Blame: gate, BlamePlan: a.place.Plan.Name})
		}
		a.err = cmp.Or(a.spoiled, err)
		a.endLocked(now, choose.Failed)
	})
}

// end gives the plan up unless it is over already, and returns how it ended.
func (a *attempt) end() (ending choose.Reason, err error) {
	a.step(func(now mono.Time) {
		if a.missLocked(now); a.ending == choose.Enhanced {
			if a.err = a.client.stragglers.Vet(now, a.code); a.err != nil {
				a.ending = choose.Failed
			}
		}
		ending, err = a.ending, a.err
	})
	return ending, err
}

func (a *attempt) missLocked(now mono.Time) { a.endLocked(now, a.place.Missed()) }

func (a *attempt) endLocked(now mono.Time, ending choose.Reason) {
	if a.ending != choose.Chosen {
		return
	}
	a.ending, a.withheld = ending, nil
	a.cancel()
	delete(a.client.route.attempts, a.place.ID)
	if m := a.place.End(now); m != nil {
		m.Finished = ending == choose.Enhanced
		a.client.route.Send(a.place.Line, m)
	}
}
