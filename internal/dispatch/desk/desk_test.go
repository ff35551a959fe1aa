package desk

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/dispatch"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const gateID = 7

// listen serves each connection to a new address until the test ends.
func listen(t *testing.T, serve func(*link.Conn)) string {
	l, err := transport.Config{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var acceptor lanewire.Acceptor
	var running sync.WaitGroup
	running.Go(func() { acceptor.Serve(l, func(c net.Conn) { serve(link.New(c, lanewire.MaxDispatchFrame)) }) })
	t.Cleanup(func() { acceptor.Close(); running.Wait() })
	return l.Addr().String()
}

func state(m *pb.FromGate) *pb.FromGate {
	m.Clock, m.Intake, m.Open, m.Spare = int64(mono.Now()), pb.Intake_INTAKE_ALL, 64, 64
	return m
}

// answering is a gate that answers each job at once.
func answering(id uint64, reply func(*pb.Job) []byte) func(*link.Conn) {
	return func(c *link.Conn) {
		out, seen := link.NewQueue(), uint64(0)
		out.Put(lanewire.FromGate, state(&pb.FromGate{Gate: id}), 0)
		_ = link.Converse(context.Background(), c, out, gather, lanewire.ToGate, func(m *pb.ToGate) error {
			news := &pb.FromGate{Pong: m.Ping}
			if m.Job != nil {
				seen, news.Job, news.News, news.Reply = m.Job.Id, m.Job.Id, pb.JobNews_JOB_NEWS_ANSWERED, reply(m.Job)
			}
			news.Seen = seen
			out.Put(lanewire.FromGate, state(news), 0)
			return nil
		}, nil)
	}
}

type fixture struct {
	*Desk
	t      *testing.T
	addr   string
	usable atomic.Bool
}

// start runs a desk whose cell has one gate. It does not look for silence, which a busy machine could feign.
func start(t *testing.T, gate func(*link.Conn)) *fixture {
	members := []directory.Member{{ID: gateID, Addr: listen(t, gate), Pool: "p", Cores: 64, Usable: true}}
	f := &fixture{t: t}
	f.Desk = New(Config{
		Logger: slog.New(slog.DiscardHandler), NoDetection: true, OnGate: func(_ string, using bool) { f.usable.Store(using) },
		Brief: func(string, uint64) Briefing { return Briefing{1, members, mono.Now().Add(time.Hour)} },
	})
	t.Cleanup(f.Close)
	f.addr = listen(t, func(c *link.Conn) { _ = f.Serve(c, &pb.DispatchHello{}) })
	return f
}

func (f *fixture) await(what string, done func() bool) {
	f.t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			f.t.Fatal("waited in vain for", what)
		}
	}
}

func (f *fixture) clients() int { _, n, _ := f.Stats(); return n }
func (f *fixture) held() int64  { _, _, n := f.Stats(); return n }

type client struct {
	*link.Conn
	raw net.Conn
}

func (f *fixture) connect() client {
	raw, err := transport.Config{}.Dial(f.t.Context(), f.addr)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = raw.Close() })
	c := client{link.New(raw, lanewire.MaxDispatchFrame), raw}
	f.receive(c, 0)
	return c
}

func (f *fixture) receive(c client, id uint64) *pb.ToClient {
	f.t.Helper()
	for {
		m := new(pb.ToClient)
		if _, body, err := c.Receive(); err != nil || proto.Unmarshal(body, m) != nil {
			f.t.Fatal("no frame from the desk:", err)
		}
		if m.Id == id {
			return m
		}
	}
}

func (c client) call(id uint64, calls ...[]byte) error {
	var steps []*pb.Step
	for _, call := range calls {
		steps = append(steps, &pb.Step{Call: call})
	}
	_ = transport.Flushed(context.Background(), c.raw)
	return c.SendProto(lanewire.FromClient, &pb.FromClient{
		Id: id, Part: &pb.Part{Share: 1, Steps: steps},
		Order: &pb.Order{Stages: []*pb.OrderStage{{Pool: "p"}}, Size: 1, Begun: true, Sent: int64(mono.Now()), Cutoff: int64(mono.Now().Add(time.Minute))},
	})
}

func TestAStrangerAtAGatesAddressIsHungUpOn(t *testing.T) {
	var hangups atomic.Int32
	f := start(t, func(c *link.Conn) {
		answering(gateID+1, func(*pb.Job) []byte { t.Error("the stranger got a job"); return nil })(c)
		hangups.Add(1)
	})
	c := f.connect()
	f.await("two hangups", func() bool { return hangups.Load() >= 2 })
	_ = c.call(1, nil)
	if m := f.receive(c, 1); m.Verdict != pb.Verdict_VERDICT_NO_HOST || m.Closed == "" {
		t.Errorf("the client was told %v", m)
	}
}

func TestClientsThatReadNothingAreHungUpOnWithinOneLimitForAll(t *testing.T) {
	reply := make([]byte, 1<<20)
	var answered atomic.Int64
	f := start(t, answering(gateID, func(*pb.Job) []byte { answered.Add(1); return reply }))
	reader := f.connect()
	f.await("the gate", f.usable.Load)
	// Each stays under its own limit.
	const each, clients = link.MaxQueued>>20 - 4, 6
	for range clients {
		c := f.connect()
		for id := range uint64(each) {
			before := answered.Load()
			if c.call(id+1, nil) != nil {
				break
			}
			for end := time.Now().Add(50 * time.Millisecond); answered.Load() == before && time.Now().Before(end); {
				time.Sleep(100 * time.Microsecond)
			}
			if held := f.held(); held > link.MaxShared+clients*2<<20 {
				t.Fatalf("the desk holds %d MB", held>>20)
			}
		}
	}
	f.await("a hangup", func() bool { return f.clients() <= clients })
	_ = reader.call(1, nil)
	if m := f.receive(reader, 1); len(m.Replies) != 1 {
		t.Errorf("a client that reads was told %v", m)
	}
}

func TestRepliesThatFindNoRoomCostTheirPlansAndNotTheConnection(t *testing.T) {
	const calls = 30
	reply := make([]byte, 3<<20)
	var answered atomic.Uint64
	f := start(t, answering(gateID, func(*pb.Job) []byte { answered.Add(1); return reply }))
	c := f.connect()
	f.await("the gate", f.usable.Load)
	for id := uint64(1); id <= calls; id++ {
		_ = c.call(id, nil)
		f.await("the answer", func() bool { return answered.Load() == id })
	}
	f.await("a plan's end", func() bool {
		_, verdicts := f.Orders()
		return verdicts[pb.Verdict_VERDICT_DROPPED] > 0 || f.clients() == 0
	})
	for id := uint64(1); id <= calls; id++ {
		if m := f.receive(c, id); len(m.Replies) != 1 && (id <= 20 || m.Verdict != pb.Verdict_VERDICT_DROPPED) {
			t.Errorf("call %d ended as %v", id, m.Verdict)
		}
	}
}

func TestAGateThatReadsNothingCannotFillTheDesk(t *testing.T) {
	f := start(t, func(c *link.Conn) {
		_ = c.SendProto(lanewire.FromGate, state(&pb.FromGate{Gate: gateID}))
		<-t.Context().Done()
	})
	c := f.connect()
	f.await("the gate", f.usable.Load)
	const calls = 2 * dispatch.MaxClientHeld >> 20
	for id := range uint64(calls) {
		if err := c.call(id+1, make([]byte, 1<<20)); err != nil {
			t.Fatal(err)
		}
	}
	if m := f.receive(c, calls); m.Verdict == pb.Verdict_VERDICT_UNSPECIFIED || f.held() > dispatch.MaxClientHeld+8<<20 {
		t.Errorf("the desk holds %d MB, and said %v of the last call", f.held()>>20, m)
	}
	_ = c.Close()
	f.await("the client's calls to go", func() bool { return f.held() < 8<<20 })
}

func TestGarbageEndsOneConnection(t *testing.T) {
	f := start(t, answering(gateID, func(j *pb.Job) []byte { return j.Call }))
	good, bad := f.connect(), f.connect()
	f.await("the gate", f.usable.Load)
	_ = bad.Send(200, []byte("a kind from a later version"))
	_ = bad.call(1, []byte("bad"))
	f.receive(bad, 1)
	_ = bad.Send(lanewire.FromClient, []byte{0xff})
	f.await("a hangup", func() bool { return f.clients() == 1 })
	_ = good.call(1, []byte("good"))
	if m := f.receive(good, 1); len(m.Replies) != 1 || string(m.Replies[0]) != "good" {
		t.Errorf("the other client was told %v", m)
	}
	_ = good.Close()
	f.await("every byte to be released", func() bool { return f.held() == 0 })
}

// Each order's second call waits in the desk while other orders come and go, and a client that reads late leaves answers there too.
func TestReusedMemoryNeverMixesTwoOrders(t *testing.T) {
	const clients, rounds, together = 3, 6, 8
	f := start(t, answering(gateID, func(j *pb.Job) []byte { return j.Call }))
	payload := func(id uint64, step int) []byte {
		return bytes.Repeat([]byte{byte(id), byte(step)}, []int{20 << 10, 150 << 10}[id%2])
	}
	var running sync.WaitGroup
	for n := range uint64(clients) {
		c := f.connect()
		f.await("the gate", f.usable.Load)
		running.Go(func() {
			for first := 1 + n*rounds*together; first <= (n+1)*rounds*together; first += together {
				for id := first; id < first+together; id++ {
					_ = c.call(id, payload(id, 0), payload(id, 1))
				}
				for answered := 0; answered < together; {
					var m pb.ToClient
					if _, body, err := c.Receive(); err != nil || proto.Unmarshal(body, &m) != nil {
						t.Error("no frame from the desk:", err)
						return
					}
					if m.Id == 0 {
						continue
					}
					if answered++; !slices.EqualFunc(m.Replies, [][]byte{payload(m.Id, 0), payload(m.Id, 1)}, bytes.Equal) {
						t.Errorf("order %d got another's bytes, or the verdict %v", m.Id, m.Verdict)
					}
				}
			}
		})
	}
	running.Wait()
}

func TestAClientThatStatesNoLimitGetsAnErrorForAnAnswerOver4MiB(t *testing.T) {
	f := start(t, answering(gateID, func(*pb.Job) []byte { return make([]byte, 5<<20) }))
	c := f.connect()
	f.await("the gate", f.usable.Load)
	_ = c.call(1, nil)
	if m := f.receive(c, 1); len(m.Replies) != 1 || !bytes.Contains(m.Replies[0], []byte("the limit is")) {
		t.Errorf("it got %d bytes of replies, and the verdict %v", lanewire.Size(m.Replies), m.Verdict)
	}
}

func (f *fixture) cell() *cell {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.cells[""]
}

func TestAnAnsweredCallsMemoryIsFreeLongBeforeItsCutoff(t *testing.T) {
	f := start(t, answering(gateID, func(j *pb.Job) []byte { return j.Call }))
	c := f.connect()
	f.await("the gate", f.usable.Load)
	_ = c.call(1, make([]byte, 400<<10))
	if m := f.receive(c, 1); len(m.Replies) != 1 {
		t.Fatalf("the call ended as %v", m.Verdict)
	}
	cell := f.cell()
	cell.step(func(mono.Time) {
		if len(cell.loans) > 0 {
			t.Errorf("%d frames are still kept", len(cell.loans))
		}
	})
}

func TestACellIsKeptUntilItsLastClientsPlansAreOver(t *testing.T) {
	f := start(t, answering(gateID, func(*pb.Job) []byte { return nil }))
	c := f.connect()
	_ = c.SendProto(lanewire.FromClient, &pb.FromClient{Id: 1, Order: &pb.Order{
		Stages: []*pb.OrderStage{{Pool: "front", Local: true}}, Size: 1, Value: 1, Awaits: true, Sent: int64(mono.Now()), Cutoff: int64(mono.Now().Add(time.Minute)),
	}})
	if m := f.receive(c, 1); !m.Start {
		t.Fatalf("the client was told %v", m)
	}
	cell := f.cell()
	_ = c.Close()
	f.await("the client to leave", func() bool { return f.clients() == 0 })
	f.mu.Lock()
	cell.left = cell.left.Add(-2 * linger)
	f.mu.Unlock()
	if f.retire(cell) {
		t.Error("the cell was closed while a plan could be running, so that plan would never end")
	}
	if cell.step(func(now mono.Time) { cell.core.Advance(now.Add(time.Hour)) }); !f.retire(cell) {
		t.Error("the cell is kept after that")
	}
}
