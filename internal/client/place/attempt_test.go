package place

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const start = mono.Time(time.Hour)

var onePart = &choose.Plan{Name: "plan", Stages: []choose.Stage{{Pool: "model", Cost: 10 * ms}}}

func begin() *Attempt {
	return NewAttempt(Order{Plan: onePart, Size: 1, Cutoff: start.Add(50 * ms)}, 1, &Line{})
}

func TestAnOrderEndsNoLaterThanTheClientsLease(t *testing.T) {
	const ahead = 5 * time.Hour
	line := new(Line)
	line.clock.Hear(start, start.Add(ahead))
	o := OrderFor(&choose.Decision{Plan: onePart, Cutoff: time.Second, Expires: start.Add(20 * ms)}, &choose.Input{}, start)
	if left := mono.Time(NewAttempt(o, 1, line).Open(start).Order.Cutoff).Sub(start.Add(ahead)); left > 20*ms || left < 19*ms {
		t.Errorf("the dispatcher is given %v", left)
	}
}

func TestAnOrderIsSentOnceAndWithdrawnOnlyIfWorkIsLeft(t *testing.T) {
	for answers, withdrawn := range []bool{true, true, false} {
		a := begin()
		first, second := a.Call(start, 0.5, []*pb.Step{{}}), a.Call(start, 0.5, []*pb.Step{{}})
		if first.Order == nil || second.Order != nil || second.Part.Number != 1 {
			t.Fatalf("sent %v and %v", first, second)
		}
		for range answers {
			a.Hear(&pb.ToClient{Id: 1})
		}
		if m := a.End(start); m.GetWithdraw() != withdrawn {
			t.Errorf("with %d answers, it ends with %v", answers, m)
		}
	}
}

func TestTheEndOfTheWaitNeedsTheDispatchersWord(t *testing.T) {
	order := OrderFor(&choose.Decision{Plan: onePart, Cutoff: 50 * ms}, &choose.Input{}, start)
	for name, c := range map[string]struct {
		sent     time.Duration
		heard    *pb.ToClient
		doubtful bool
	}{
		"silence":             {0, nil, true},
		"its word":            {0, &pb.ToClient{Vouch: true}, false},
		"the answer":          {0, &pb.ToClient{}, false},
		"too late for a word": {38 * ms, nil, false},
	} {
		a := NewAttempt(order, 1, &Line{})
		if a.Call(start.Add(c.sent), 1, []*pb.Step{{}}); c.heard != nil && !a.Hear(c.heard) {
			t.Errorf("%s ended the attempt", name)
		}
		if early, late := a.Doubtful(start.Add(39*ms)), a.Doubtful(start.Add(41*ms)); early || late != c.doubtful {
			t.Errorf("with %s, doubtful is %v after 39 ms and %v after 41", name, early, late)
		}
	}
}

func TestOnlyABusyOrSwitchVerdictLeadsToASecondChoice(t *testing.T) {
	for _, verdict := range []pb.Verdict{pb.Verdict_VERDICT_UNSPECIFIED, pb.Verdict_VERDICT_NO_HOST, pb.Verdict_VERDICT_DROPPED, 99} {
		a, d := begin(), choose.Decision{Plan: onePart, Book: onePart}
		a.Open(start)
		a.Verdict = verdict
		// With no chooser, deciding again would panic.
		if a.Follow(start, nil, &choose.Input{}, 0, &d) && (d.Plan != nil || d.Book != nil) {
			t.Errorf("%v led to %+v", verdict, d)
		}
	}
}

func TestLargerRequestsAndShorterCutoffsGetNoFewerParts(t *testing.T) {
	parts := func(size float64, left time.Duration) int {
		return (&Order{Plan: onePart, Size: size, Cutoff: start.Add(left)}).Parts(start, 4)
	}
	for size := 0.01; size < 100; size *= 2 {
		for left := -ms; left < time.Second; left = 2*left + 2*ms {
			if n := parts(size, left); n < 1 || n > 4 || n > parts(2*size, left) || n < parts(size, left+10*ms) {
				t.Errorf("%d parts at size %v with %v left", n, size, left)
			}
		}
	}
	if few, many := parts(0.01, time.Second), parts(10, 40*ms); few != 1 || many != 4 {
		t.Errorf("%d parts for a tiny request, and %d for a huge one", few, many)
	}
}

func TestAStageIsSplitForItsOwnCostAlone(t *testing.T) {
	plan := &choose.Plan{Stages: []choose.Stage{{Cost: 6 * ms}, {Cost: 8 * ms, Kind: choose.AllShards, Sharded: true}, {Cost: 40 * ms}}}
	o := &Order{Plan: plan, Size: 1, Cutoff: start.Add(20 * ms), Shards: make([]string, 8)}
	if got := [...]int{o.Parts(start, 16), o.PartsOf(start, 0, 16), o.PartsOf(start, 1, 16), o.PartsOf(start, 2, 16)}; got != [...]int{1, 2, 1, 10} {
		t.Errorf("the plan and its stages get %v parts", got)
	}
}

func TestTheDispatcherHearsOnceOfAHoldThatEndsBeforeTheCutoff(t *testing.T) {
	late, early, unopened := begin(), begin(), begin()
	late.Open(start)
	early.Open(start)
	if m := late.Hold(late.Cutoff); m != nil {
		t.Errorf("a hold until the cutoff sent %v", m)
	}
	if first, second := early.Hold(start.Add(ms)), early.Hold(start.Add(ms)); first.GetHeldUntil() == 0 || second != nil {
		t.Errorf("it sent %v and %v", first, second)
	}
	if first, open := unopened.Hold(start.Add(ms)), unopened.Open(start); first != nil || open.HeldUntil == 0 {
		t.Errorf("it sent %v and %v", first, open)
	}
}
