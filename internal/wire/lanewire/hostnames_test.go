package lanewire

import (
	"fmt"
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAGatesAddressIsSentOnlyWhenTheClientLacksIt(t *testing.T) {
	var dispatcher, client HostNames
	for _, c := range []struct {
		gates      []uint64
		sent, want string
	}{
		{[]uint64{1, 2, 1}, "[1 2 1]", "[1 2 1]"},
		{[]uint64{2, 1}, "[]", "[2 1]"},
		{[]uint64{1 + hostSlots, 2, 1}, "[1025 2 1]", "[1025 2 1]"},
	} {
		m := &pb.ToClient{Gates: c.gates}
		dispatcher.Tell(m, func(gate uint64) string { return fmt.Sprint(gate) })
		if sent, got := fmt.Sprint(m.Hosts), fmt.Sprint(client.Hear(m, nil)); sent != c.sent || got != c.want {
			t.Errorf("for %v, %s were sent and %s understood", c.gates, sent, got)
		}
	}
}

func TestAFrameThatOvertakesAnotherGetsNoWrongAddress(t *testing.T) {
	var dispatcher, client HostNames
	first, second := &pb.ToClient{Gates: []uint64{1}}, &pb.ToClient{Gates: []uint64{1, 2}}
	for _, m := range []*pb.ToClient{first, second} {
		dispatcher.Tell(m, func(gate uint64) string { return fmt.Sprint(gate) })
	}
	if got := fmt.Sprint(client.Hear(second, nil), client.Hear(first, nil)); got != "[1 2] [1]" {
		t.Errorf("got %s", got)
	}
}
