package room

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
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

// This is expected to fail: journal/bugs/bug-holds-add-up-across-calls.md.
func TestAHoldBeforeOtherWorkIsBoundedToo(t *testing.T) {
	var r Room
	var seat Seat
	for now := mono.Time(1); now < mono.Time(time.Minute); now = now.Add(40 * time.Millisecond) {
		request := make(chan struct{})
		seat, _ = r.Enter(now, now, "home", Signs{Context: request})
		r.Leave(now.Add(20*time.Millisecond), &seat, 0)
		close(request) // after as long again
	}
	knownbug.Shows(t, !seat.Partial, "a call that other work follows may be held until its cutoff")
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
