package front

import (
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// drainNode begins a drain with an idle caller that greets as Node does.
func drainNode(t *testing.T, silentFor, hushFor time.Duration) (caller, server side) {
	w := connect(t, nil, http2.ClientPreface, func(f *Front) { f.silentFor, f.hushFor = silentFor, hushFor; f.lull.Store(int64(time.Hour)) })
	caller, server = w.greetWith(t, nil)
	w.front.drain()
	return caller, server
}

// repliesUntilWarned fails unless only pings come ahead of the GOAWAY. It calls before ahead of each reply.
func (s side) repliesUntilWarned(before func(round int)) (rounds int) {
	s.t.Helper()
	for {
		switch f := must(s.in.next()).(type) {
		case *http2.PingFrame:
			rounds++
			before(rounds)
			_ = s.WritePing(true, f.Data)
			s.flush()
		case *http2.GoAwayFrame:
			if f.LastStreamID != math.MaxInt32 {
				s.t.Errorf("the warning refuses the calls after stream %d", f.LastStreamID)
			}
			return rounds
		default:
			s.t.Fatalf("%v came ahead of the warning", f)
		}
	}
}

func TestNodeIsWarnedAheadOfItsAnswersOnceItHasStoppedCalling(t *testing.T) {
	t.Parallel()
	caller, server := drainNode(t, time.Hour, time.Hour)
	caller.ask(server, 1, "/other")
	rounds := caller.repliesUntilWarned(func(round int) {
		switch round {
		case 1:
			server.headers(1, true, ":status", "200")
		case 2: // An earlier answer has set this call off.
			caller.ask(server, 3, "/other")
		}
	})
	if rounds != 2+quietRounds {
		t.Errorf("it was warned after %d pings", rounds)
	}
	server.headers(3, true, ":status", "200")
	if seen := caller.until("HEADERS 3 end"); !slices.Contains(seen, "HEADERS 1 end") {
		t.Errorf("it then got %q", seen)
	}
}

func TestAnIdleNodeIsNotWarnedWhileItMayStillCall(t *testing.T) {
	t.Parallel()
	const silentFor = 2 * leaveWithin
	due := time.Now().Add(busyFor + silentFor)
	caller, _ := drainNode(t, silentFor, time.Hour)
	if caller.repliesUntilWarned(func(int) {}); time.Now().Before(due) {
		t.Errorf("it was warned %v early", time.Until(due))
	}
	if caller.until("GOAWAY 0"); *caller.lastStream != 0 {
		t.Errorf("the last stream is %d", *caller.lastStream)
	}
}

func TestACallerThatRepliesToNoPingStillGetsItsAnswer(t *testing.T) {
	t.Parallel()
	caller, server := drainNode(t, time.Hour, time.Millisecond)
	caller.ask(server, 1, "/other")
	caller.until("PING 0")
	server.headers(1, true, ":status", "200")
	if seen := caller.until("HEADERS 1 end"); !slices.Contains(seen, "GOAWAY 0") {
		t.Errorf("it got %q", seen)
	}
}

// This test is expected to fail: see journal/bugs/bug-drain-loses-node-http2-calls.md.
func TestNodeIsNeverWarnedWhileItIsCalling(t *testing.T) {
	t.Parallel()
	caller, server := drainNode(t, time.Hour, time.Hour)
	caller.ask(server, 1, "/other")
	rounds := caller.repliesUntilWarned(func(round int) { caller.headers(uint32(1+2*round), true, ":method", http.MethodGet, ":path", "/") })
	knownbug.Shows(t, rounds == mostRounds, "calls that wait for no answer leave no safe moment")
}
