package fanout

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The relay's main promises are tested with the other cores, in package leader.

func TestFlickeringGateIsGivenMoreTimeUntilItSettles(t *testing.T) {
	var p pulse
	var now time.Duration
	alarms := func(gap time.Duration, times int) (n int) {
		for range times {
			if now += gap; p.fallsSilent(now, gap) {
				n++
			}
			p.revive(now, gap)
		}
		return n
	}
	if got := alarms(5*time.Second, 3) + alarms(80*time.Millisecond, 2); got != 5 {
		t.Errorf("%d alarms for three real stalls and two short ones", got)
	}
	if got := alarms(200*time.Millisecond, 500); got != 1 {
		t.Errorf("%d alarms for a gate that keeps pausing", got)
	}
	if alarms(20*time.Millisecond, 600); alarms(80*time.Millisecond, 1) != 1 {
		t.Error("a gate that has settled is still given more time")
	}
}

func TestRepeatedStallsAreFoundAsSoonAsTheFirst(t *testing.T) {
	for _, stall := range []time.Duration{130 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond} {
		var p pulse
		for now := time.Second; now < 10*time.Second; now += time.Second {
			if !p.fallsSilent(now, silentAfter+TickEvery) {
				t.Errorf("a stall of %v at %v was given more time", stall, now)
			}
			p.revive(now+stall, stall)
		}
	}
}

// relayWith returns a leased relay with that many clients, and its time.
func relayWith(t testing.TB, clients int) (*Relay, mono.Time) {
	t.Helper()
	now := mono.Time(time.Hour)
	r := New(now, Config{})
	r.Granted(now, &ebbv1.RelayGrant{Terms: []byte{1}, Offer: lease.Offer{Request: r.Request(now).GetRequest(), Life: lease.Max}.Proto()})
	for range clients {
		p, err := r.Join(&ebbv1.PeerHello{Protocol: peerwire.Protocol})
		if err != nil || r.Renew(now, p, &ebbv1.Renewal{Request: 1}) != nil {
			t.Fatal("a client was refused")
		}
	}
	return r, now
}

func TestPushesAreBoundedHoweverGatesFlicker(t *testing.T) {
	const clients, seconds = 2000, 4
	r, now := relayWith(t, clients)
	pushes := 0
	for i := range uint64(seconds * time.Second / TickEvery) {
		now = now.Add(TickEvery)
		r.Tick(now)
		r.Hear(nil, &ebbv1.GateNews{Gates: []*ebbv1.GateRecord{{Id: 1, Revision: i, Addr: "a:1", Pool: "p", Cores: 1, Usable: i%2 == 0}}})
		for _, p := range r.Due(now) {
			r.Grant(now, p)
			pushes++
		}
	}
	if each := pushes / clients; each < pushBurst || each > pushBurst+seconds*pushesPerSecond+1 {
		t.Errorf("%d pushes to each client", each)
	}
}

func TestLossThatDragsOnIsPushedToItsEnd(t *testing.T) {
	const gates = 200 // One goes each millisecond.
	for _, clients := range []int{500, 1250, 8000} {
		r, now := relayWith(t, clients)
		hear := func(id uint64, usable bool) {
			r.Hear(nil, &ebbv1.GateNews{Gates: []*ebbv1.GateRecord{{Id: id + 1, Revision: uint64(now), Addr: "a:1", Pool: "p", Cores: 1, Usable: usable}}})
		}
		for id := range uint64(gates) {
			hear(id, true)
		}
		for _, p := range r.clients {
			r.Grant(now, p)
		}
		var next mono.Time
		for ms := range uint64(gates + maxThriftyGap/time.Millisecond) {
			if now = now.Add(time.Millisecond); ms < gates {
				hear(ms, false)
			}
			if r.Tick(now); now >= next {
				due := r.Due(now)
				for _, p := range due {
					r.Grant(now, p)
				}
				next = now.Add(r.PassGap(len(due)))
			}
		}
		if view := r.Grant(now, r.clients[0]).GetView(); view != nil {
			t.Errorf("%d clients: left for the next renewal: %v", clients, view.GetPools())
		}
	}
}

func TestSilentPeersAreDropped(t *testing.T) {
	r := New(0, Config{})
	p, _ := r.Join(&ebbv1.PeerHello{Protocol: peerwire.Protocol})
	for now := mono.Time(0); now.Sub(0) < 2*goneAfter; now = now.Add(TickEvery) {
		if gone := r.Tick(now); len(gone) > 0 {
			if gone[0] != p || now.Sub(0) < goneAfter {
				t.Errorf("dropped after %v", now.Sub(0))
			}
			return
		}
	}
	t.Error("never dropped")
}

func TestAPeerUnderTheMinimumProtocolIsToldWhyItIsRefused(t *testing.T) {
	r, now := relayWith(t, 0)
	for _, hello := range []*ebbv1.PeerHello{{Place: 7}, {Gate: &ebbv1.GateRecord{Id: 1, Addr: "a:1", Pool: "p", Cores: 1}}} {
		if _, err := r.Join(hello); !errors.Is(err, errTooOld) {
			t.Errorf("%v: %v", hello, err)
		}
	}
	if stats := r.Stats(now); stats.Clients+stats.Gates > 0 {
		t.Errorf("the relay has %+v", stats)
	}
}

// BenchmarkPush times one push to 2,000 clients of a cell that has lost a replica, short of the writes.
func BenchmarkPush(b *testing.B) {
	r, now := relayWith(b, 2000)
	hear := func(id, revision uint64, usable bool) {
		record := &ebbv1.GateRecord{Id: id + 1, Revision: revision, Addr: fmt.Sprint("10.0.0.", id, ":7420"), Pool: "serving", Cores: 1, Usable: usable}
		if id < 20 {
			record.Pool = "replica"
		} else if id < 36 {
			record.Pool, record.Shard = "feature", fmt.Sprint(id%4)
		}
		r.Hear(nil, &ebbv1.GateNews{Gates: []*ebbv1.GateRecord{record}})
	}
	for id := range uint64(100) {
		hear(id, 0, true)
	}
	for revision := uint64(1); b.Loop(); revision++ {
		hear(0, revision, revision%2 == 0)
		r.pushed = 0
		for _, p := range r.Due(now) {
			if _, err := proto.Marshal(r.Grant(now, p)); err != nil {
				b.Fatal(err)
			}
		}
	}
}

func TestClientThatComesBackGetsNoLeaseUntilTheLeaderAnswersAgain(t *testing.T) {
	for name, c := range map[string]struct {
		reconnects bool
		request    uint64
	}{"on its old connection": {false, 2}, "on a new one": {true, 2}, "for the first time": {true, 1}} {
		r, now := relayWith(t, 1)
		p := r.clients[0]
		r.Grant(now, p)
		now = now.Add(time.Second)
		late := r.Request(now).GetRequest()
		answer := func(request uint64) {
			r.Granted(now, &ebbv1.RelayGrant{Terms: []byte{1}, Offer: lease.Offer{Request: request, Life: lease.Max}.Proto()})
		}
		if c.reconnects {
			r.Leave(p, false)
			p, _ = r.Join(&ebbv1.PeerHello{Protocol: peerwire.Protocol})
		}
		now = now.Add(time.Second)
		if err := r.Renew(now, p, &ebbv1.Renewal{Request: c.request}); err != nil {
			t.Fatal(err)
		}
		if answer(late); r.Grant(now, p).GetOffer() != nil || len(r.Due(now)) > 0 {
			t.Errorf("%s: it was given a lease from before its return", name)
		}
		if answer(r.Request(now).GetRequest()); len(r.Due(now)) != 1 || r.Grant(now, p).GetOffer() == nil {
			t.Errorf("%s: it was not given the next lease at once", name)
		}
	}
}
