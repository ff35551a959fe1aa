package rig

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// tellUseEvery is how often a machine passes on what extra work has had of its hosts.
const tellUseEvery = 10 * time.Millisecond

// hypervisors links the labs of many machines, for the pauses that extra work draws on a guest that spans
// several. The machine of its first host hears what the others' hosts have used, and says when to pause.
// Every other pause is in the timetable, so nothing else is ever sent.
type hypervisors struct {
	conn  net.PacketConn
	addrs []net.Addr // by machine
	// extraCPU is the latest word of each host.
	extraCPU []atomic.Int64
	// following holds the guests that another machine decides for, as channels of pauses' lengths by guestID.
	following sync.Map
	listening sync.WaitGroup
}

// word is one datagram: a host's use so far, or else the length of a guest's pause. A lost one costs only that.
type word struct {
	Guest guestID
	Host  int32 // -1 for a pause
	Time  time.Duration
}

// linkHypervisors returns nil if the run needs no such link.
func (p *plan) linkHypervisors() (*hypervisors, error) {
	if !p.many() || !slices.ContainsFunc(p.Scenario.Events, func(e scenario.Event) bool { return e.WithExtra > 0 && e.Scope == scenario.InCell }) {
		return nil, nil
	}
	h := &hypervisors{extraCPU: make([]atomic.Int64, len(p.fleet.Hosts))}
	for _, first := range p.firstPorts {
		addr, err := net.ResolveUDPAddr("udp", first)
		if err != nil {
			return nil, err
		}
		h.addrs = append(h.addrs, addr)
	}
	var err error
	if h.conn, err = net.ListenPacket("udp", p.setup.ListenOn(p.firstPorts[p.Machines.Index])); err != nil {
		return nil, err
	}
	h.listening.Go(h.listen)
	return h, nil
}

func (h *hypervisors) close() {
	if h != nil {
		_ = h.conn.Close() // Nothing is buffered.
		h.listening.Wait()
	}
}

func (h *hypervisors) listen() {
	var w word
	for packet := make([]byte, binary.Size(w)); ; {
		n, _, err := h.conn.ReadFrom(packet)
		if err != nil {
			return
		}
		if _, err := binary.Decode(packet[:n], binary.LittleEndian, &w); err != nil {
			continue
		}
		if w.Host >= 0 && int(w.Host) < len(h.extraCPU) {
			h.extraCPU[w.Host].Store(int64(w.Time))
		} else if following, ok := h.following.Load(w.Guest); ok {
			select {
			case following.(chan time.Duration) <- w.Time:
			default:
			}
		}
	}
}

func (h *hypervisors) send(machine int, w word) {
	packet, _ := binary.Append(nil, binary.LittleEndian, w) // It has a fixed size.
	_, _ = h.conn.WriteTo(packet, h.addrs[machine])
}

// addPauses makes the pauses that extra work draws.
func (g *guest) addPauses(ctx context.Context, added *scenario.Pauses) {
	var others []int
	for _, s := range g.seats {
		if s.machine != g.Machines.Index && !slices.Contains(others, s.machine) {
			others = append(others, s.machine)
		}
	}
	if decider := g.seats[0].machine; decider != g.Machines.Index {
		g.follow(ctx, decider)
		return
	}
	g.keepPausing(ctx, added, func(length time.Duration) {
		for _, machine := range others {
			g.hypervisors.send(machine, word{Guest: g.id, Host: -1, Time: length})
		}
	})
}

// follow pauses when another machine says so, and keeps it told of this one's hosts.
func (g *guest) follow(ctx context.Context, decider int) {
	pauses := make(chan time.Duration, 1)
	g.hypervisors.following.Store(g.id, pauses)
	defer g.hypervisors.following.Delete(g.id)
	tick := time.NewTicker(tellUseEvery)
	defer tick.Stop()
	for g.now() < g.o.End && ctx.Err() == nil {
		select {
		case length := <-pauses:
			g.pause(ctx, g.now(), min(length, g.o.End-g.now()))
		case <-tick.C:
			for _, host := range g.Hosts {
				if p := g.pausables[g.plan.seats[host]]; p != nil {
					g.hypervisors.send(decider, word{Host: int32(host), Time: time.Duration(p.counters.ExtraCPU.Load())})
				}
			}
		}
	}
}
