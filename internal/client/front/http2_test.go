package front

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/host/busy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// side is one end of an HTTP/2 connection, played frame by frame.
type side struct {
	t *testing.T
	*frameWriter
	in         *frameReader
	lastStream *uint32 // of the last GOAWAY
}

func connectHTTP2(t *testing.T, client *ebb.Client, settings ...http2.Setting) (w wire, caller, server side) {
	w = connect(t, client, http2.ClientPreface)
	caller, server = w.greet(t, settings...)
	return w, caller, server
}

// greet exchanges the settings that follow the caller's preface.
func (w wire) greet(t *testing.T, settings ...http2.Setting) (caller, server side) {
	newSide := func(conn net.Conn) side {
		out := newFrameWriter(conn, new(sync.Mutex))
		return side{t, out, newFrameReader(conn, func() {}), new(uint32)}
	}
	caller, server = newSide(w.caller), newSide(w.server)
	_ = caller.WriteSettings(settings...)
	caller.flush()
	w.expect(t, http2.ClientPreface)
	server.until("SETTINGS 0")
	_ = server.WriteSettings()
	_ = server.WriteSettingsAck()
	server.flush()
	caller.until("SETTINGS 0 end")
	_ = caller.WriteSettingsAck()
	caller.flush()
	server.until("SETTINGS 0 end")
	return caller, server
}

// until returns the frames up to the wanted one, each as "TYPE STREAM [end]". The connection's end is "closed".
func (s side) until(want string) (seen []string) {
	s.t.Helper()
	for !slices.Contains(seen, want) {
		frame, err := s.in.next()
		if timeout, ok := err.(net.Error); ok && timeout.Timeout() || slices.Contains(seen, "closed") { //nolint:errorlint // It is not wrapped.
			s.t.Fatalf("no %s after %q: %v", want, seen, err)
		}
		if away, ok := frame.(*http2.GoAwayFrame); ok {
			*s.lastStream = away.LastStreamID
		}
		text := "closed"
		if err == nil {
			h := frame.(interface{ Header() http2.FrameHeader }).Header()
			if text = fmt.Sprint(h.Type, " ", h.StreamID); h.Flags.Has(http2.FlagDataEndStream) { // or the flag of an acknowledgement
				text += " end"
			}
		}
		seen = append(seen, text)
	}
	return seen
}

func (s side) headers(id uint32, end bool, pairs ...string) {
	var fields []hpack.HeaderField
	for pair := range slices.Chunk(pairs, 2) {
		fields = append(fields, hpack.HeaderField{Name: pair[0], Value: pair[1]})
	}
	s.writeHeaders(http2.HeadersFrameParam{StreamID: id, EndStream: end}, fields)
	s.flush()
}

// ask sends a request, and returns when the server has it.
func (s side) ask(server side, id uint32, path string) {
	s.t.Helper()
	s.headers(id, true, ":method", http.MethodPost, ":path", path, ":authority", "a")
	server.until(fmt.Sprint("HEADERS ", id, " end"))
}

// settle returns the frames that other gets before a ping that s sends.
func (s side) settle(other side) []string {
	s.t.Helper()
	_ = s.WritePing(true, [8]byte{})
	s.flush()
	return other.until("PING 0 end")
}

// large answers with more than a stream's window.
var large stage = func(ctx context.Context, method string, in, out proto.Message) error {
	err := heavy(ctx, method, in, out)
	out.(*pb.TunnelResponse).Body = make([]byte, 2*initialWindow)
	return err
}

func TestTheBackendsEndReachesACallerThatKeepsOpeningStreams(t *testing.T) {
	slowtest.Sweep(t)
	for range 100 {
		w, caller, server := connectHTTP2(t, nil)
		var calling sync.WaitGroup
		calling.Go(func() {
			for id := uint32(1); !caller.broken; id += 2 {
				caller.headers(id, true, ":method", http.MethodGet, ":path", "/")
			}
		})
		server.until("HEADERS 21 end")
		_ = w.server.(*net.TCPConn).CloseWrite()
		calling.Go(func() { _, _ = io.Copy(io.Discard, w.server) })
		caller.until("closed")
		w.caller.Close()
		calling.Wait()
	}
}

func TestAfterTheBackendsEndOpenCallsFailAndWholeAnswersGoOn(t *testing.T) {
	w, caller, server := connectHTTP2(t, ebbtest.Enhanced(t, "heavy", large))
	caller.ask(server, 1, "/slow")
	caller.ask(server, 3, "/predict")
	server.headers(3, true, ":status", "200")
	caller.until("DATA 3")
	w.server.Close()
	caller.until("RST_STREAM 1")

	_ = caller.WritePing(false, [8]byte{})
	_ = caller.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2 * initialWindow})
	caller.flush()
	caller.until("SETTINGS 0 end")
	_ = caller.WriteWindowUpdate(0, initialWindow)
	caller.flush()
	caller.until("DATA 3 end")
	caller.until("closed")
}

func TestAHoldEndsBeforeItWouldCostTheCallerAnything(t *testing.T) {
	for name, c := range map[string]struct {
		event func(w wire, caller, server side)
		after string
	}{
		"a GOAWAY":              {func(_ wire, _, server side) { _ = server.WriteGoAway(1, http2.ErrCodeNo, nil); server.flush() }, "GOAWAY 0"},
		"a close":               {func(w wire, _, _ side) { w.server.Close() }, "closed"},
		"the backend's silence": {func(wire, side, side) {}, "HEADERS 1 end"},
		"the last free stream": {func(_ wire, caller, server side) {
			_ = server.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 2})
			server.settle(caller)
			caller.ask(server, 3, "/other")
		}, "HEADERS 1 end"},
	} {
		t.Run(name, func(t *testing.T) {
			w, caller, server := connectHTTP2(t, holding(t, time.Hour, stuck))
			caller.ask(server, 1, "/predict")
			server.headers(1, true, ":status", "200")
			c.event(w, caller, server)
			if seen := caller.until(c.after); !slices.Contains(seen, "HEADERS 1 end") {
				t.Errorf("the caller got %q", seen)
			}
		})
	}
}

// holdGRPC has the front hold a gRPC answer on stream 1, for a plan that lasts until finish.
func holdGRPC(t *testing.T) (caller, server side, finish func()) {
	finished, finish := context.WithCancel(t.Context())
	_, caller, server = connectHTTP2(t, holding(t, time.Hour, func(ctx context.Context, method string, in, out proto.Message) error {
		select {
		case <-finished.Done():
			return heavy(ctx, method, in, out)
		case <-ctx.Done():
			return ctx.Err()
		}
	}))
	caller.headers(1, false, ":method", http.MethodPost, ":path", "/m/Echo", ":authority", "a", "content-type", "application/grpc")
	_ = caller.WriteData(1, true, framed(nil))
	caller.flush()
	server.until("DATA 1 end")
	server.headers(1, false, ":status", "200", "content-type", "application/grpc")
	_ = server.WriteData(1, false, framed(nil))
	server.headers(1, true, "grpc-status", "0")
	server.settle(caller)
	return caller, server, finish
}

// nginx reuses a connection as soon as it has its answer, and repeats no call that then crosses the backend's idle close.
func TestAGRPCHoldEndsBeforeTheBackendCanFindItsConnectionIdle(t *testing.T) {
	t.Parallel()
	caller, _, _ := holdGRPC(t) // The plan never ends.
	if caller.until("HEADERS 1"); field(caller.in.fields, "ebb-label") != "baseline" {
		t.Errorf("the caller got %v", caller.in.fields)
	}
}

// nginx keeps a connection unless the read that ends its answer has the GOAWAY too.
func TestABackendsGOAWAYIsWrittenWithTheAnswerThatWasHeld(t *testing.T) {
	t.Parallel()
	caller, server := net.Pipe() // It keeps writes apart.
	defer caller.Close()
	h := &http2Pair{streams: map[uint32]*stream{}, served: math.MaxInt32, pair: &pair{visitor: &visitor{inHand: busy.Share{Of: new(busy.Load)}}}}
	h.toCaller, h.toBackend, h.changed.L = newFrameWriter(server, &h.mu), newFrameWriter(server, &h.mu), &h.mu
	held := &stream{id: 1, state: racing, heard: whole, answered: true, queue: []piece{{kind: http2.FrameHeaders, end: true}}}
	h.streams[1], held.cancel = held, sync.OnceFunc(func() { go h.act(func() { h.settle(held, verdict{}) }) })
	h.inHand.Add(1)
	var away bytes.Buffer
	_ = http2.NewFramer(&away, nil).WriteGoAway(1, http2.ErrCodeNo, nil)
	go func() { _ = h.relay(bytes.NewReader(away.Bytes()), h.toCaller, h.toBackend, h.fromBackend, func() {}) }()
	got := make([]byte, 100)
	if n, err := caller.Read(got); n <= away.Len() || !bytes.HasSuffix(got[:n], away.Bytes()) {
		t.Errorf("the first write is %q: %v", got[:n], err)
	}
}

// grpclib fails every open call at any GOAWAY.
func TestNoGOAWAYOvertakesAHeldGRPCAnswer(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(server side, finish func()){
		"a long plan ends": func(_ side, finish func()) { time.Sleep(longestSilence); finish() },
		"the backend leaves": func(server side, _ func()) {
			_ = server.WriteGoAway(1, http2.ErrCodeNo, nil)
			server.flush()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			caller, server, finish := holdGRPC(t)
			end(server, finish)
			if seen := caller.until("HEADERS 1 end"); slices.Contains(seen, "GOAWAY 0") {
				t.Errorf("the caller got %q", seen)
			}
		})
	}
}

func TestAPlansHeadersReachHTTP2WithNoBlanksAroundThem(t *testing.T) {
	t.Parallel()
	fields := appendFields(nil, http.Header{"Model": {" \theavy 2 \t"}})
	if got := field(fields, "model"); got != "heavy 2" {
		t.Errorf("got %q", got)
	}
}

func TestAHeldAnswerTakesNoWindowFromOthersAndGivesTheBackendNoneTwice(t *testing.T) {
	fail := make(chan struct{})
	_, caller, server := connectHTTP2(t, holding(t, time.Hour, func(context.Context, string, proto.Message, proto.Message) error { <-fail; return io.EOF }))
	caller.ask(server, 1, "/predict")
	server.headers(1, false, ":status", "200")
	for range creditBatch / maxFrame {
		_ = server.WriteData(1, false, make([]byte, maxFrame))
	}
	server.settle(caller)
	if seen := caller.settle(server); !slices.Contains(seen, "WINDOW_UPDATE 0") || !slices.Contains(seen, "WINDOW_UPDATE 1") {
		t.Errorf("the backend got %q", seen)
	}
	close(fail)
	caller.until("DATA 1")
	_ = caller.WriteWindowUpdate(1, initialWindow)
	if seen := caller.settle(server); slices.Contains(seen, "WINDOW_UPDATE 1") {
		t.Errorf("the backend then got %q", seen)
	}
}

func TestAPlansHeadersKeepToTheCallersStatedLimit(t *testing.T) {
	_, caller, server := connectHTTP2(t, ebbtest.Enhanced(t, "heavy", stage(func(ctx context.Context, method string, in, out proto.Message) error {
		err := heavy(ctx, method, in, out)
		out.(*pb.TunnelResponse).Headers[0].Value = []byte(strings.Repeat("x", 3000))
		return err
	})), http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: 2000})
	caller.ask(server, 1, "/predict")
	server.headers(1, true, ":status", "200")
	if caller.until("HEADERS 1 end"); field(caller.in.fields, "ebb-reason") != "failed" {
		t.Errorf("the caller got %.40q", caller.in.fields)
	}
}

func TestPaddingAloneIsNotPassedOn(t *testing.T) {
	_, caller, server := connectHTTP2(t, nil)
	caller.ask(server, 1, "/other")
	server.headers(1, false, ":status", "200")
	_ = server.WriteDataPadded(1, false, nil, make([]byte, 7))
	if seen := server.settle(caller); slices.Contains(seen, "DATA 1") {
		t.Errorf("the caller got %q", seen)
	}
}

func TestEitherEndMayResizeItsTableOfHeaders(t *testing.T) {
	_, caller, server := connectHTTP2(t, nil)
	caller.ask(server, 1, "/other")
	caller.encoder.SetMaxDynamicTableSize(1024)
	caller.encoder.SetMaxDynamicTableSize(initialTableSize)
	caller.ask(server, 3, "/other")

	resize := func(size uint32) {
		_ = server.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: size})
		server.settle(caller)
	}
	resize(1024)
	_ = caller.WriteSettingsAck()
	caller.ask(server, 5, "/other")
	server.in.decoder.SetAllowedMaxDynamicTableSize(1024) // until the next acknowledgement
	resize(initialTableSize)
	caller.ask(server, 7, "/other")
}

func TestASlowCallerGetsAllOfAnAnswerBeforeAResetOrTheEndOfADrain(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells what is undelivered")
	}
	const size = 300_000
	for _, drain := range []bool{false, true} {
		w := connect(t, nil, plainGet)
		w.expect(t, plainGet)
		for key := range w.front.visitors.Range {
			_ = key.(*visitor).caller.Conn.(*net.TCPConn).SetWriteBuffer(4 * size)
		}
		_, _ = fmt.Fprintf(w.server, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%*s", size, size, "")
		w.front.load.AwaitQuiet(t.Context(), 0)
		if drain {
			limit, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			if w.front.Drain(limit, 0); limit.Err() == nil {
				t.Error("the drain ended with an answer undelivered")
			}
			cancel()
		} else {
			_ = w.server.(*net.TCPConn).SetLinger(0)
			w.server.Close()
			time.Sleep(20 * time.Millisecond)
		}
		if _, _, body := w.answer(t); len(body) != size {
			t.Errorf("the caller got %d bytes", len(body))
		}
	}
}

func TestADrainWarnsACallerBeforeItNamesTheLastStream(t *testing.T) {
	t.Parallel()
	w, caller, server := connectHTTP2(t, nil)
	caller.ask(server, 1, "/other")
	server.headers(1, true, ":status", "200")
	caller.until("HEADERS 1 end")
	w.front.drain()
	if caller.until("GOAWAY 0"); *caller.lastStream != math.MaxInt32 {
		t.Errorf("the first GOAWAY refuses the calls on their way after stream %d", *caller.lastStream)
	}
	if caller.until("GOAWAY 0"); *caller.lastStream != 1 {
		t.Errorf("the last stream is %d", *caller.lastStream)
	}
	caller.headers(3, true, ":method", http.MethodGet, ":path", "/")
	if seen := caller.settle(server); slices.Contains(seen, "HEADERS 3 end") {
		t.Error("the backend got a call that the caller will repeat")
	}
}

func TestADrainSendsABusyCallerAwayAtItsFirstLullOrAtLast(t *testing.T) {
	t.Parallel()
	for _, lull := range []time.Duration{time.Hour, 0} {
		w, caller, server := connectHTTP2(t, nil)
		caller.ask(server, 1, "/other")
		w.front.lull.Store(int64(lull))
		if w.front.drain(); lull > 0 {
			time.Sleep(20 * time.Millisecond) // for a GOAWAY that must not come
			server.headers(1, true, ":status", "200")
			if seen := caller.until("HEADERS 1 end"); slices.Contains(seen, "GOAWAY 0") {
				t.Error("a caller with a call open was sent away")
			}
		}
		caller.until("GOAWAY 0")
	}
}

func TestADrainTakesNoGapBetweenOverlappingCallsForALull(t *testing.T) {
	t.Parallel()
	w, caller, server := connectHTTP2(t, nil)
	caller.ask(server, 1, "/other")
	caller.ask(server, 3, "/other")
	w.front.lull.Store(int64(time.Hour))
	w.front.drain()
	time.Sleep(20 * time.Millisecond) // for the drain to begin
	began := time.Now()
	server.headers(1, true, ":status", "200")
	server.headers(3, true, ":status", "200")
	caller.until("HEADERS 3 end")
	caller.ask(server, 5, "/other")
	server.headers(5, true, ":status", "200")
	if seen := caller.until("HEADERS 5 end"); slices.Contains(seen, "GOAWAY 0") && time.Since(began) < busyFor {
		t.Error("a busy caller was sent away")
	}
}

func TestADrainSendsAwayABusyCallerThatRests(t *testing.T) {
	t.Parallel()
	w, caller, server := connectHTTP2(t, nil)
	caller.ask(server, 1, "/other")
	caller.ask(server, 3, "/other")
	server.headers(1, true, ":status", "200")
	server.headers(3, true, ":status", "200")
	caller.until("HEADERS 3 end")
	w.front.lull.Store(int64(time.Hour))
	w.front.drain()
	caller.until("GOAWAY 0")
}

func TestADrainSendsAwayACallerWhoseBackendGreetsLate(t *testing.T) {
	t.Parallel()
	w := connect(t, nil, http2.ClientPreface, func(f *Front) { f.lull.Store(int64(time.Hour)) })
	w.front.drain()
	time.Sleep(20 * time.Millisecond) // for the drain to find no greeting
	_ = http2.NewFramer(w.server, nil).WriteSettings()
	in := http2.NewFramer(nil, w.caller)
	for _, want := range []http2.FrameType{http2.FrameSettings, http2.FrameGoAway} {
		if frame, err := in.ReadFrame(); err != nil || frame.Header().Type != want {
			t.Fatalf("got %v and %v, want %v", frame, err, want)
		}
	}
}

func TestACallerThatLeavesDuringAHoldEndsItsPlan(t *testing.T) {
	for name, leave := range map[string]func(w wire, caller side){
		"a reset": func(_ wire, caller side) { _ = caller.WriteRSTStream(1, http2.ErrCodeCancel); caller.flush() },
		"a close": func(w wire, _ side) { w.caller.Close() },
	} {
		started, ended := make(chan struct{}), make(chan struct{})
		w, caller, server := connectHTTP2(t, holding(t, time.Hour, func(ctx context.Context, method string, in, out proto.Message) error {
			close(started)
			defer close(ended)
			return stuck(ctx, method, in, out)
		}))
		caller.ask(server, 1, "/predict")
		<-started
		server.headers(1, true, ":status", "200")
		server.settle(caller)
		leave(w, caller)
		select {
		case <-ended:
		case <-time.After(patience):
			t.Errorf("the plan outlived %s", name)
		}
	}
}

func TestNoFrameReachesAStreamThatTheBackendClosedBeforeAHold(t *testing.T) {
	_, caller, server := connectHTTP2(t, ebbtest.Enhanced(t, "heavy", large))
	caller.ask(server, 1, "/predict")
	server.headers(1, true, ":status", "200")
	caller.until("DATA 1")
	for range 2 { // The second time, the front has forgotten the stream too.
		_ = caller.WriteWindowUpdate(1, 1)
		_ = caller.WriteRSTStream(1, http2.ErrCodeCancel)
	}
	if seen := caller.settle(server); len(seen) > 1 {
		t.Errorf("the backend got %q", seen)
	}

	caller.headers(3, false, ":method", http.MethodPost, ":path", "/upload")
	server.until("HEADERS 3")
	server.headers(3, true, ":status", "202")
	caller.until("HEADERS 3 end")
	_ = caller.WriteRSTStream(3, http2.ErrCodeCancel)
	caller.flush()
	server.until("RST_STREAM 3")
}
