package agent

import (
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/script"
)

// deciding connects to an agent that gives every request a plan, and passes on what each decision was told.
func deciding(t *testing.T, maxHeld int, changes ...func(*Agent)) (app, <-chan choose.Input) {
	told := make(chan choose.Input, 1)
	sdk := must(ebb.New(ebb.Config{Script: script.Script{Stub: &script.Stub{Ending: choose.Enhanced}, Decide: func(in *choose.Input) choose.Decision {
		told <- *in
		return choose.Decision{Plan: &choose.Plan{Name: "heavy"}, Reason: choose.Chosen, Cutoff: time.Hour, SafeCutoff: time.Hour}
	}}}))
	a, port := New(sdk, slog.Default()), must(Listen("127.0.0.1:0"))
	a.MaxHeld = maxHeld
	for _, change := range changes {
		change(a)
	}
	server := &httptest.Server{Config: a.Server(port), Listener: port}
	server.Start()
	t.Cleanup(func() { a.Close(); server.Close(); sdk.Close() })
	return connect(t, server), told
}

// skipTo returns the fields of the next frame of a kind, after its id.
func (a app) skipTo(want byte) *reader {
	a.Helper()
	for {
		kind, body, err := a.frames.Receive()
		if err != nil {
			a.Fatal(err)
		} else if kind == want {
			return &reader{rest: body[8:]}
		}
	}
}

func TestACallerThatLeavesDuringAHoldShortensLaterOnes(t *testing.T) {
	const took, held = 10 * time.Millisecond, 20 * time.Millisecond
	for tokenNumber, shortens := range []bool{true, false} {
		a, told := deciding(t, 0)
		a.plan(1)
		<-told
		time.Sleep(took + held)
		a.send(newFrame(endFrame, 1).int(servedBaseline).int(int64(tokenNumber)).duration(took).duration(held).length(0), begin(2))
		if in := <-told; (in.Deadline > 0) != shortens {
			t.Errorf("after a reply with token %d, the deadline is %v", tokenNumber, in.Deadline)
		}
	}
}

func TestWorkThatAProcessDoesAfterItsCallsIsPassedOn(t *testing.T) {
	a, told := deciding(t, 0)
	rested := func(took time.Duration) frame { return newFrame(restedFrame, 0).text("home").duration(took) }
	a.send(rested(0), rested(time.Second), begin(1))
	if in := <-told; in.RestSpread != time.Second/2 {
		t.Errorf("it is said to vary by %v", in.RestSpread)
	}
}

func TestThreadsThatAreLongAwayLeaveNoRoomUnderThePeak(t *testing.T) {
	const peak = 10
	a, told := deciding(t, 0)
	for id := range int64(peak) {
		a.send(begin(id).duration(time.Hour))
		<-told
	}
	for id := range int64(peak - 2) {
		a.send(end(id, servedBaseline))
	}
	for range peak - 2 {
		a.skipTo(resultFrame)
	}
	a.send(newFrame(doneFrame, peak-1))
	result := a.skipTo(resultFrame)
	if _, _, reason := result.int(), result.text(), result.text(); reason != "late" {
		t.Errorf("the reply is %q", reason)
	}
}

func TestRequestsPastTheLimitAreRefusedAtOnceUntilOthersEnd(t *testing.T) {
	var agent *Agent
	a, told := deciding(t, 0, func(a *Agent) { agent, a.MaxRequests = a, 1 })
	a.plan(1)
	<-told
	a.send(begin(2))
	a.wantResult("no_agent")
	awaitNoneOpen := func() {
		for began := time.Now(); agent.open.Load() != 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > longEnough {
				t.Fatalf("%d requests are still counted", agent.open.Load())
			}
		}
	}
	a.send(end(2, servedBaseline), end(1, servedBaseline))
	awaitNoneOpen()
	a.send(begin(2))
	a.skipTo(holdFrame)
	<-told
	a.send(end(2, servedBaseline))
	awaitNoneOpen()
	a.send(begin(3), begin(3)) // which ends the session before the first has started
	for _, _, err := a.frames.Receive(); err == nil; _, _, err = a.frames.Receive() {
	}
	awaitNoneOpen()
}

func TestAProcessHoldsAsManyRepliesAsTheAgentIsTold(t *testing.T) {
	const maxHeld = 2
	a, told := deciding(t, maxHeld)
	for id := range int64(maxHeld + 1) {
		a.plan(id)
		<-told
		a.send(newFrame(doneFrame, id))
	}
	result := a.skipTo(resultFrame)
	if _, _, reason := result.int(), result.text(), result.text(); reason != "late" {
		t.Errorf("the reply for which there was no room is %q", reason)
	}
	a.send(begin(maxHeld + 1))
	a.expect(holdFrame) // and no other result
}
