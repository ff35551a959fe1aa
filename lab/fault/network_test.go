package fault

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// wire is a connection from "a" to "b" whose ends are read in the background.
type wire struct {
	*Network
	a, b     net.Conn
	atA, atB chan string
}

func onWire(t *testing.T, test func(*testing.T, wire)) {
	synctest.Test(t, func(t *testing.T) {
		inner, b := net.Pipe()
		w := wire{Network: NewNetwork(1, aToB(Condition{})), b: b}
		w.a = w.Wrap("a")(inner, "b")
		w.atA, w.atB = listen(w.a), listen(w.b)
		test(t, w)
		w.SetRules(nil)
		w.a.Close()
		w.b.Close()
		time.Sleep(time.Minute)
		w.mu.Lock()
		defer w.mu.Unlock()
		if len(w.conns) != 0 {
			t.Error("the network still tracks a closed connection")
		}
	})
}

func listen(c net.Conn) chan string {
	heard := make(chan string, 1000)
	go func() {
		buf := make([]byte, 64)
		for {
			n, err := c.Read(buf)
			if err != nil {
				heard <- "<end>"
				return
			}
			heard <- string(buf[:n])
		}
	}()
	return heard
}

func expect(t *testing.T, heard chan string, want string) {
	t.Helper()
	synctest.Wait()
	got := ""
	for len(heard) > 0 {
		got += <-heard
	}
	if got != want {
		t.Fatalf("heard %q, want %q", got, want)
	}
}

func aToB(c Condition) []Rule { return []Rule{{From: Named("a"), To: Named("b"), Condition: c}} }

func TestDelayHoldsBothDirectionsOfATargetsLinks(t *testing.T) {
	onWire(t, func(t *testing.T, w wire) {
		w.SetRules([]Rule{{From: Named("b"), To: Ends{All: true}, BothWays: true, Condition: Condition{Delay: 20 * time.Millisecond}}})
		say(t, w.a, "ping")
		say(t, w.b, "pong")
		time.Sleep(19 * time.Millisecond)
		expect(t, w.atB, "")
		expect(t, w.atA, "")
		time.Sleep(time.Millisecond)
		expect(t, w.atB, "ping")
		expect(t, w.atA, "pong")
	})
}

func TestLossAndJitterDelayButKeepOrder(t *testing.T) {
	onWire(t, func(t *testing.T, w wire) {
		w.SetRules(aToB(Condition{Jitter: 10 * time.Millisecond, Loss: 0.5}))
		const text = "abcdefghijklmnopqrstuvwxyz"
		start := time.Now()
		for _, letter := range text {
			say(t, w.a, string(letter))
		}
		for _, letter := range text {
			if got := <-w.atB; got != string(letter) {
				t.Fatalf("heard %q, want %q", got, letter)
			}
		}
		if took := time.Since(start); took < retransmitAfter {
			t.Errorf("took %v with half of all writes lost", took)
		}
	})
}

func TestOneWayCutDropsAndThenResets(t *testing.T) {
	onWire(t, func(t *testing.T, w wire) {
		w.SetRules(aToB(Condition{Cut: true}))
		say(t, w.a, "lost")
		say(t, w.b, "heard")
		time.Sleep(time.Hour)
		expect(t, w.atB, "")
		expect(t, w.atA, "heard")
		w.SetRules(nil)
		expect(t, w.atB, "<end>")
		expect(t, w.atA, "<end>")
	})
}

func TestDeliverLateReleasesDataAndTheClose(t *testing.T) {
	onWire(t, func(t *testing.T, w wire) {
		w.SetRules(aToB(Condition{Cut: true, DeliverLate: true}))
		say(t, w.a, "old news")
		w.a.Close()
		time.Sleep(time.Hour)
		expect(t, w.atB, "")
		w.SetRules(nil)
		expect(t, w.atB, "old news<end>")
	})
}

func TestRulesForOtherEndsChangeNothing(t *testing.T) {
	onWire(t, func(t *testing.T, w wire) {
		w.SetRules([]Rule{{From: Named("a"), To: Named("c"), BothWays: true, Condition: Condition{Cut: true}}})
		say(t, w.a, "hello")
		expect(t, w.atB, "hello")
	})
}

func TestLinksThatNoRuleCanCoverAreNotWrapped(t *testing.T) {
	inner, _ := net.Pipe()
	if NewNetwork(1, aToB(Condition{})).Wrap("a")(inner, "c") != inner {
		t.Error("the link from a to c was wrapped")
	}
}

func TestHeldDataIsBounded(t *testing.T) {
	onWire(t, func(t *testing.T, w wire) {
		w.SetRules(aToB(Condition{Cut: true, DeliverLate: true}))
		if _, err := w.a.Write(make([]byte, maxHeld+1)); !errors.Is(err, errOverflow) {
			t.Errorf("Write = %v, want %v", err, errOverflow)
		}
	})
}

func TestReadKeepsItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner, _ := net.Pipe()
		c := NewNetwork(1, aToB(Condition{})).Wrap("a")(inner, "b")
		defer c.Close()
		_ = c.SetDeadline(time.Now().Add(time.Second))
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("Read = %v, want a timeout", err)
		}
	})
}

func TestClockStepShowsInIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Clock
		before := c.Now()
		c.SetOffset(-2 * time.Minute)
		if got := c.Now().Sub(before); got != -2*time.Minute {
			t.Errorf("the clock moved by %v", got)
		}
	})
}

func say(t *testing.T, c net.Conn, text string) {
	t.Helper()
	if _, err := io.WriteString(c, text); err != nil {
		t.Fatal(err)
	}
}
