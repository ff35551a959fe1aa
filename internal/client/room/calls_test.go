package room

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestARequestsCallsAreToldOfEachOther(t *testing.T) {
	const ms = time.Millisecond
	type told struct {
		partial          bool
		held, sinceStart time.Duration
	}
	alone, inARow := [3]told{}, [3]told{{true, 0, 0}, {true, ms, 0}, {true, 2 * ms, 0}}
	servers := make(chan struct{})
	for name, c := range map[string]struct {
		signs func(request int) Signs
		want  [3]told
	}{
		"a context":            {func(int) Signs { return Signs{Context: make(chan struct{})} }, inARow},
		"a user":               {func(n int) Signs { return Signs{User: fmt.Sprint(n % 100)} }, inARow},
		"a trace":              {func(n int) Signs { return Signs{Trace: fmt.Sprint(n)} }, inARow},
		"a start":              {func(n int) Signs { return Signs{Start: int64(n + 1), User: fmt.Sprint(n)} }, [3]told{{true, 0, 0}, {true, ms, ms}, {false, 2 * ms, 2 * ms}}},
		"nothing":              {func(int) Signs { return Signs{} }, alone},
		"the server's context": {func(int) Signs { return Signs{Context: servers} }, alone},
		"everybody's user":     {func(int) Signs { return Signs{User: "anonymous"} }, alone},
	} {
		var r Room
		var now mono.Time
		for request := range 3 * mostTraces {
			var got [3]told
			signs := c.signs(request)
			for i := range got {
				seat, _ := r.Enter(now.Add(ms), now, "home", signs)
				got[i], now = told{seat.Partial, seat.Held, seat.HeldSinceStart}, now.Add(20*ms)
				r.Leave(now, &seat, ms)
			}
			if request > mostCalls && got != c.want {
				t.Fatalf("calls that share %s, in request %d: got %v, want %v", name, request, got, c.want)
			}
		}
	}
}

func TestOnlyARequestsOwnContextIsWatchedAfterItsLastCall(t *testing.T) {
	servers := make(chan struct{})
	for name, c := range map[string]struct {
		context func() chan struct{}
		want    [2]bool
	}{
		"its own":      {func() chan struct{} { return make(chan struct{}) }, [2]bool{false, true}},
		"the server's": {func() chan struct{} { return servers }, [2]bool{}},
		"none":         {func() chan struct{} { return nil }, [2]bool{}},
	} {
		var r Room
		var now mono.Time
		var got [2]bool
		for range 2 * mostCalls {
			signs := Signs{Context: c.context()}
			for i := range got {
				seat, _ := r.Enter(now, now, "home", signs)
				now = now.Add(restsApart)
				got[i] = r.Leave(now, &seat, 0)
			}
		}
		if got != c.want {
			t.Errorf("with %s, the calls watched are %v", name, got)
		}
	}
}

func TestAUsersCallsAreLinkedAcrossOtherWork(t *testing.T) {
	var r Room
	first, _ := r.Enter(1, 1, "retrieve", Signs{User: "u"})
	r.Leave(2, &first, 0)
	later := mono.Time(80 * time.Millisecond)
	if second, _ := r.Enter(later, later, "rank", Signs{User: "u"}); !second.Partial {
		t.Error("the second call may be held in full")
	}
}
