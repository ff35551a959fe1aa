package main

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Beacons tell the checker when a process was cut off, without asking Ebb or
// whatever injects the faults. They echo over UDP along the path of a lease.
// A controller's beacon notes when it last heard from a majority, and each other
// one passes on the latest such moment that it has been told of.
const pingEvery = 25 * time.Millisecond

type echo struct{ Asked, Contact instant }

type beaconCmd struct {
	Listen      string   `required:"" help:"The UDP address to answer on."`
	Controllers []string `required:"" help:"The addresses of every controller's beacon."`
	Controller  bool     `help:"This machine has a controller, and not only a relay."`
}

func (c *beaconCmd) Run(ctx context.Context) error {
	conn, err := net.ListenPacket("udp", c.Listen)
	if err != nil {
		return err
	}
	defer conn.Close()
	var contact atomic.Int64
	go func() {
		for {
			e, from, err := receive(conn)
			if err != nil {
				return
			}
			send(conn, from, echo{e.Asked, instant(contact.Load())})
		}
	}()
	heard := make([]instant, len(c.Controllers))
	return ping(ctx, c.Controllers, func(peer int, e echo) {
		if c.Controller {
			heard[peer] = max(heard[peer], e.Asked)
			e.Contact = slices.Sorted(slices.Values(heard))[(len(heard)-1)/2]
		}
		contact.Store(max(contact.Load(), int64(e.Contact)))
	})
}

// link is how a client or a worker reaches the control plane.
type link struct {
	Relays  []string `required:"" help:"The relays' addresses."`
	Beacons []string `required:"" help:"The addresses of the relays' beacons."`
}

// witness runs work, and meanwhile records this process's contacts, lost relays and stalls.
func (l link) witness(d diary, work func(*recorder) error) error {
	out, err := d.open()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	var pingErr error
	watching.Go(func() { out.noteStalls(ctx) })
	watching.Go(func() {
		var latest instant
		heard, told := make([]instant, len(l.Beacons)), make([]instant, len(l.Beacons))
		pingErr = ping(ctx, l.Beacons, func(peer int, e echo) {
			if e.Contact > told[peer] {
				heard[peer], told[peer] = now(), e.Contact
			}
			for other, at := range heard {
				if at != 0 && e.Asked.sub(at) > lostAfter {
					heard[other] = 0
					out.write(event{Lost: at})
				}
			}
			if e.Contact > latest {
				latest = e.Contact
				out.write(event{Contact: latest})
			}
		})
	})
	err = work(out)
	stop()
	watching.Wait()
	return errors.Join(err, pingErr, out.close())
}

// ping asks each peer over and over until ctx ends, and calls answered from one goroutine.
func ping(ctx context.Context, peers []string, answered func(peer int, e echo)) error {
	addrs := make([]net.Addr, len(peers))
	for i, peer := range peers {
		addr, err := net.ResolveUDPAddr("udp", peer)
		if err != nil {
			return err
		}
		addrs[i] = addr
	}
	conn, err := net.ListenPacket("udp", localFor(addrs[0]))
	if err != nil {
		return err
	}
	go func() {
		defer conn.Close()
		for sleep(ctx, pingEvery) {
			for _, addr := range addrs {
				send(conn, addr, echo{Asked: now()})
			}
		}
	}()
	for {
		e, from, err := receive(conn)
		if err != nil {
			return nil // Only closing ends a read.
		}
		if peer := slices.IndexFunc(addrs, func(a net.Addr) bool { return a.String() == from.String() }); peer >= 0 {
			answered(peer, e)
		}
	}
}

// localFor stays on loopback when the peers do.
func localFor(peer net.Addr) string {
	if peer.(*net.UDPAddr).IP.IsLoopback() {
		return "127.0.0.1:0"
	}
	return ":0"
}

func send(conn net.PacketConn, to net.Addr, e echo) {
	packet, _ := binary.Append(nil, binary.BigEndian, e) // Its size is fixed.
	_, _ = conn.WriteTo(packet, to)                      // A packet that is not sent is one that is lost.
}

// receive skips packets that are too short.
func receive(conn net.PacketConn) (e echo, from net.Addr, err error) {
	packet := make([]byte, binary.Size(e))
	for {
		n, from, err := conn.ReadFrom(packet)
		if err != nil {
			return e, nil, err
		}
		if _, err := binary.Decode(packet[:n], binary.BigEndian, &e); err == nil {
			return e, from, nil
		}
	}
}
