package load

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/transport"
)

func TestWaitIsNeverEarly(t *testing.T) {
	for _, spin := range []bool{false, true} {
		until := mono.Now().Add(3 * time.Millisecond)
		if Wait(until, spin); mono.Now() < until {
			t.Errorf("spin %v: returned early", spin)
		}
	}
}

func TestOrdersFollowAClientProcessThatIsReplaced(t *testing.T) {
	listener, err := transport.Config{}.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	outlet, err := Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	first := outlet.conn.Load()
	dead, _ := listener.Accept()
	dead.Close()
	conn, _ := listener.Accept()
	defer conn.Close()
	for outlet.conn.Load() == first {
		time.Sleep(time.Millisecond)
	}

	want := Order{ID: 7<<32 + 1, Scheduled: time.Second, Sent: time.Second + 40*time.Microsecond}
	outlet.Send(want)
	outlet.End()
	var got []Order
	if err := Receive(conn, func(o Order) { got = append(got, o) }); err != nil || len(got) != 1 || got[0] != want {
		t.Errorf("received %v and %v, want %v and the end", got, err, want)
	}
}
