//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"log"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/lane"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// A call begins with a random number, which its answer has inverted. The rest comes back as it went.
	serialBytes = 8
	// A call has leastCutoff, and cutoffPerByte for each of its bytes.
	leastCutoff, cutoffPerByte = 100 * time.Millisecond, 20 * time.Nanosecond
)

// work is what a host does with a call.
type work struct {
	Burn   time.Duration
	Answer int
}

var quiet = slog.New(slog.DiscardHandler)

var echo = grpc.ServiceDesc{ServiceName: "bench.Echo", HandlerType: (*any)(nil), Methods: []grpc.MethodDesc{{
	MethodName: "Echo",
	Handler: func(w any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var m wrapperspb.BytesValue
		check(decode(&m))
		binary.LittleEndian.PutUint64(m.Value, ^binary.LittleEndian.Uint64(m.Value))
		m.Value = w.(work).cut(m.Value)
		return &m, compute(ctx, w.(work).Burn)
	},
}}}

func (w work) cut(call []byte) []byte { return call[:min(len(call), cmp.Or(w.Answer, len(call)))] }

// compute spins for so long in all, apart from its calls of Yield and any time off the core.
func compute(ctx context.Context, left time.Duration) error {
	const slice, interrupted = 50 * time.Microsecond, 2 * time.Microsecond
	for left > 0 {
		if err := gate.Yield(ctx); err != nil {
			return err
		}
		for until, last := max(0, left-slice), mono.Now(); left > until; {
			now := mono.Now()
			left, last = left-min(now.Sub(last), interrupted), now
		}
	}
	return nil
}

// runHosts serves each host's calls as extra work, on a lane and over gRPC. It gives the lanes' addresses, and then the others.
func runHosts() {
	join(func(s setup) (lanes []string) {
		var servers []string
		for range s.Count {
			cfg := gate.Config{Pool: "echo", NoInterceptors: true, Relays: []string{s.Relay}, Logger: quiet, Transport: transport.FromEnv()}
			if s.Work.Burn == 0 {
				cfg.Slots = 32
			}
			must(gate.New(cfg)).RegisterService(&echo, s.Work)
			server, l := lane.NewServer(nil), must(transport.FromEnv().Listen(""))
			server.RegisterService(&echo, s.Work)
			go func() { check(server.Serve(l)) }()
			lanes = append(lanes, l.Addr().String())
			plain, pl, err := transport.FromEnv().GRPCServer("", grpc.MaxRecvMsgSize(math.MaxInt32))
			check(err)
			plain.RegisterService(&echo, s.Work)
			go func() { check(plain.Serve(pl)) }()
			servers = append(servers, pl.Addr().String())
		}
		return append(lanes, servers...)
	})
	select {}
}

// order is a phase for one process of clients.
type order phase

// tally holds, for each call that was answered, the time since it was due to be made.
type tally struct {
	Took   []time.Duration
	Failed int
}

func runClients() {
	conns := map[string][]grpc.ClientConnInterface{}
	var w work
	in, out := join(func(s setup) []string {
		w = s.Work
		for range s.Count {
			client := must(ebb.New(ebb.Config{Relays: []string{s.Relay}, Logger: quiet, Transport: transport.FromEnv()}))
			conns[viaDispatcher] = append(conns[viaDispatcher], client.Forward(ebb.Hop{Pool: "echo", Cost: s.Work.Burn + 20*time.Microsecond}))
			for way, addresses := range s.GRPC {
				conns[way] = append(conns[way], must(transport.FromEnv().GRPCClient(addresses[0])))
			}
			for way, addresses := range s.Lanes {
				for _, addr := range addresses {
					conns[way] = append(conns[way], lane.Dial(transport.FromEnv(), addr))
				}
			}
		}
		return nil
	})
	for {
		var o order
		check(in.Decode(&o))
		var others sync.WaitGroup
		var untimed tally
		if o.OtherRate > 0 {
			others.Go(func() {
				untimed = offer(order{Rate: o.OtherRate, Bytes: o.OtherBytes, Length: o.Length}, w, conns[o.Way])
			})
		}
		t := offer(o, w, conns[o.Way])
		others.Wait()
		t.Failed += untimed.Failed
		check(out.Encode(t))
	}
}

// offer makes calls at random times, whatever becomes of the earlier ones.
func offer(o order, w work, conns []grpc.ClientConnInterface) (t tally) {
	filler := make([]byte, o.Bytes)
	must(rand.NewChaCha8([32]byte{}).Read(filler))
	var (
		mu     sync.Mutex
		calls  sync.WaitGroup
		failed atomic.Int64
	)
	t.Took = make([]time.Duration, 0, 2*o.Rate*int(o.Length.Seconds()+1))
	start := mono.Now()
	for next := start; next.Sub(start) < o.Length; next = next.Add(time.Duration(rand.ExpFloat64() * 1e9 / float64(o.Rate))) {
		due := next
		for early := due.Sub(mono.Now()); early > 0; early = due.Sub(mono.Now()) {
			_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(early))), nil) // Go's timers are a millisecond coarse.
		}
		calls.Go(func() {
			if !call(conns[rand.N(len(conns))], w, filler, due) {
				failed.Add(1)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			t.Took = append(t.Took, mono.Now().Sub(due))
		})
	}
	calls.Wait()
	t.Failed = int(failed.Load())
	return t
}

// call reports whether an answer came in time. A wrong one ends the run.
func call(conn grpc.ClientConnInterface, w work, filler []byte, due mono.Time) bool {
	cutoff := leastCutoff + time.Duration(len(filler))*cutoffPerByte
	serial, in, out := rand.Uint64(), wrapperspb.Bytes(bytes.Clone(filler)), new(wrapperspb.BytesValue)
	binary.LittleEndian.PutUint64(in.Value, serial)
	ctx := extra.With(context.Background(), extra.Mark{Plan: "echo", Priority: 1, FinishBy: due.Add(cutoff)})
	if conn.Invoke(ctx, "/bench.Echo/Echo", in, out, grpc.MaxCallRecvMsgSize(math.MaxInt32)) != nil || mono.Now().Sub(due) > cutoff {
		return false
	}
	if filler = w.cut(filler); len(out.Value) != len(filler) || binary.LittleEndian.Uint64(out.Value) != ^serial || !bytes.Equal(out.Value[serialBytes:], filler[serialBytes:]) {
		log.Panic("a wrong answer")
	}
	return true
}
