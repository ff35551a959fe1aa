//go:build linux

// Command dispatcher measures one `ebb server --role relay`, pinned to one core, under an open loop of
// calls from real clients to real gates. Every answer is checked. The same calls can go straight to the
// hosts, through nginx or HAProxy as gRPC, or through a forwarder that only copies bytes, which is the least that a hop can cost.
//
//	go build -o bin/ ./cmd/ebb && go run -C bench ./dispatcher $PWD/bin/ebb dispatcher:20000:2048 direct:20000:2048
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// The ways that a call can take.
const viaDispatcher, viaForwarder, direct, viaNginx, viaHAProxy = "dispatcher", "forwarder", "direct", "nginx", "haproxy"

// phase is a spell of steady load.
type phase struct {
	Way         string
	Rate, Bytes int
	// Other calls may go the same way meanwhile, untimed.
	OtherRate, OtherBytes int
	Length                time.Duration
}

func (p *phase) UnmarshalText(text []byte) error {
	_, err := fmt.Sscan(strings.ReplaceAll(string(text)+":0:0", ":", " "), &p.Way, &p.Rate, &p.Bytes, &p.OtherRate, &p.OtherBytes)
	if err != nil || !slices.Contains([]string{viaDispatcher, viaForwarder, direct, viaNginx, viaHAProxy}, p.Way) || p.Rate < 1 || p.Bytes < serialBytes {
		return fmt.Errorf("%q is not dispatcher, forwarder, direct, nginx or haproxy, then :RATE:BYTES", text)
	}
	return nil
}

type options struct {
	Ebb         string        `arg:"" type:"existingfile" help:"The ebb program."`
	Phases      []phase       `arg:"" help:"WAY:RATE:BYTES, where WAY is dispatcher, forwarder, direct, nginx or haproxy. A second :RATE:BYTES adds untimed calls."`
	Length      time.Duration `default:"5s" help:"Of each phase."`
	RelayCores  string        `default:"1" help:"The cores of the relay, and of the forwarder."`
	ClientCores []string      `default:"2-4,5-7,8-10,11-13" help:"The cores of each process of clients."`
	HostCores   []string      `default:"14-16,17-19,20-22,23-25" help:"The cores of each process of hosts."`
	OtherCores  string        `default:"0" help:"The cores of the controller and the ledger."`
	Clients     int           `default:"32"`
	Gates       int           `default:"24"`
	Answer      int           `help:"Cut each answer to so many bytes. By default it is as long as its call."`
	TLS         bool          `name:"tls" help:"Use TLS on both sides of the hop. The forwarder does not end it."`
	Burn        time.Duration `help:"Have each call compute for so long, on a gate that slices it."`
	Awake       []int         `help:"Cores to keep from halting, since a virtual machine is slow to wake one."`
}

func main() {
	if role := roles[os.Getenv(roleVariable)]; role != nil {
		role()
		return
	}
	var o options
	kong.Parse(&o)
	r := startRig(&o)
	defer r.close()
	for r.run(phase{Way: viaDispatcher, Rate: 100, Bytes: 2048, Length: time.Second}).failed > 0 {
		if time.Since(r.began) > time.Minute {
			log.Panic("calls still fail after a minute")
		}
	}
	fmt.Println("way         rate  bytes  done/s failed | p50  p99 p99.9 us | CPU us/call: hop client host | hop: reads writes switches")
	for _, p := range o.Phases {
		p.Length = time.Second
		r.run(p)
		p.Length = o.Length
		m := r.run(p)
		slices.Sort(m.took)
		calls := float64(max(len(m.took), 1))
		at := func(q float64) int64 { return append(m.took, 0)[int(q*float64(len(m.took)))].Microseconds() }
		fmt.Printf("%-10s %6d %8d %6.0f %5d | %4d %5d %6d | %6.1f %6.1f %6.1f | %.2f %.2f %.2f\n",
			p.Way, p.Rate, p.Bytes, calls/p.Length.Seconds(), m.failed, at(0.5), at(0.99), at(0.999),
			m.hop.micros/calls, m.clients.micros/calls, m.hosts.micros/calls, m.hop.reads/calls, m.hop.writes/calls, m.hop.switches/calls)
	}
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
