package leader_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/renew"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// dispatch has a relay's dispatcher do so many cores of work for the formed cells.
func (f *fleet) dispatch(r *relay, load float64) {
	const every = 20 * time.Millisecond
	f.every(&r.process, every, func() { r.Worked(f.clock(&r.process), "", time.Duration(load*float64(every))) })
}

func TestCellsFormAndOutliveLeadersAndRelays(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const count = 4
	f := newFleet(t, 1, true)
	f.directory = directory.New(f.clock(&f.board))
	for i := range uint64(102) {
		gate := &ebbv1.GateRecord{Id: 100 + i, Addr: fmt.Sprint("host:", i), Pool: "serving", Cores: 3}
		if i < 6 {
			gate.Pool, gate.Shard = "feature", fmt.Sprint(i%2)
		}
		f.addPeer(gate)
	}
	f.addPeer(&ebbv1.GateRecord{Id: 99, Addr: "east:1", Pool: "serving", Cores: 8, Cell: "east"})
	eastern := f.addPeer(nil)
	eastern.hello.Cell = "east"
	var clients []*peer
	for range 80 {
		clients = append(clients, f.addPeer(nil))
		clients[len(clients)-1].report = &ebbv1.ClientReport{ClientSeconds: 0.5, Requests: uint64(100 * math.Exp(f.rnd.NormFloat64()))}
	}
	layout := func(r *relay) (members [count][]directory.Member, homes []string) {
		for cell := range uint32(count) {
			members[cell] = r.Members(cells.Name(cell))
		}
		for _, p := range clients {
			homes = append(homes, p.client.Cell())
		}
		return members, homes
	}

	f.dispatch(f.relays[1], 1.99)
	f.run(25*time.Second, nil)
	members, homes := layout(f.relays[0])
	var demand [count]float64
	for i, p := range clients {
		demand[numberOf(homes[i])] += float64(p.report.GetRequests())
		gates, pools := p.client.Supply()
		if len(pools) != 3 || len(pools[0].LostShards) > 0 || slices.ContainsFunc(gates, func(g renew.Gate) bool {
			return !slices.ContainsFunc(members[numberOf(homes[i])], func(m directory.Member) bool { return m.ID == g.ID })
		}) {
			t.Fatalf("a client of cell %q has the gates %v and the pools %v", homes[i], gates, pools)
		}
	}
	if slices.Max(demand[:]) > 1.25*slices.Min(demand[:]) {
		t.Errorf("the cells' demand is %v", demand)
	}
	if east := f.relays[1].Members("east"); len(east) != 1 || eastern.client.Cell() != "east" {
		t.Errorf("the named cell has %v, and its client is in %q", east, eastern.client.Cell())
	}

	f.elect()
	f.relays[0].frozen = f.now + 3*time.Second
	f.run(12*time.Second, func() {
		if f.now%(50*time.Millisecond) == 0 {
			if now, nowHomes := layout(f.relays[1]); !reflect.DeepEqual(now, members) || !slices.Equal(nowHomes, homes) {
				t.Fatalf("at %v the cells are %v with the clients %q, and were %v with %q", f.now, now, nowHomes, members, homes)
			}
		}
	})
	if woken, _ := layout(f.relays[0]); !reflect.DeepEqual(woken, members) {
		t.Errorf("the relay that was frozen has the cells %v, and the other %v", woken, members)
	}
}

func TestGatesThatCanTakeNoWorkOpenNoCells(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, true)
	f.directory = directory.New(f.clock(&f.board))
	const replicas = 8
	for i := range uint64(replicas) {
		f.addPeer(&ebbv1.GateRecord{Id: 100 + i, Addr: fmt.Sprint("host:", i), Pool: "serving", Cores: 1})
	}
	for i := range uint64(cells.Gates) {
		f.addPeer(&ebbv1.GateRecord{Id: 1000 + i, Addr: fmt.Sprint("unlisted:", i), Pool: "unlisted", Cores: 2048})
		f.addPeer(&ebbv1.GateRecord{Id: 2000 + i, Addr: fmt.Sprint("misfit:", i), Pool: "ranker", Shard: "a", Cores: 2048})
	}
	f.run(5*time.Second, nil)
	if members := f.relays[0].Members(cells.Name(1)); len(members) > 0 {
		t.Errorf("a second cell has %v", members)
	}
}

func TestAHeavyLoadOpensNoMoreCellsThanThereAreClients(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, true)
	f.directory = directory.New(f.clock(&f.board))
	for i := range uint64(8) {
		f.addPeer(&ebbv1.GateRecord{Id: 100 + i, Addr: fmt.Sprint("proxy:", i), Pool: "ranker", Cores: 512})
	}
	const clients = 6
	f.dispatch(f.relays[0], 20)
	f.run(5*time.Second, nil)
	if last, beyond := f.relays[0].Members(cells.Name(clients-1)), f.relays[0].Members(cells.Name(clients)); len(last) == 0 || len(beyond) > 0 {
		t.Errorf("the last client's cell has %v, and one beyond it %v", last, beyond)
	}
}

func TestAGateWithAShardInAnUnshardedPoolIsNoCapacityToAnybody(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, true)
	f.directory = directory.New(f.clock(&f.board))
	stray, client := f.addPeer(&ebbv1.GateRecord{Id: 99, Addr: "stray:1", Pool: "serving", Shard: "a", Cores: 64}), f.addPeer(nil)
	f.run(8*time.Second, nil)
	gates, pools := client.client.Supply()
	if len(gates) != 6 || pools[1].Pool != "serving" || pools[1].Cores != 4 || len(f.relays[0].Members("")) != 6 {
		t.Errorf("a client has the gates %v and the pools %v, and a dispatcher %v", gates, pools, f.relays[0].Members(""))
	}
	if held := stray.gate.Grant().Slices; len(held) > 0 {
		t.Errorf("the gate holds %v", held)
	}
	if notes := fmt.Sprint(f.status().GetPolicy().GetNotes()); !strings.Contains(notes, "gives a shard") {
		t.Errorf("the notes are %s", notes)
	}
}

func numberOf(cell string) uint32 {
	_, number, _ := cells.Parse(cell)
	return number
}
