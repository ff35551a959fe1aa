package agent

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/script"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	goleak.VerifyTestMain(m)
}

// longEnough only ends a test that has failed.
const longEnough = 20 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// echo is a stage that answers with its metadata and its request, and fails the method "/fail".
type echo struct{ grpc.ClientConnInterface }

func (echo) Invoke(ctx context.Context, method string, in, out any, _ ...grpc.CallOption) error {
	if method == "/fail" {
		return errors.New("no model")
	}
	if answer, ok := out.(*pb.TunnelResponse); ok {
		answer.Status, answer.Body = http.StatusOK, []byte("scores")
		return nil
	}
	md, _ := metadata.FromOutgoingContext(ctx)
	*out.(*[]byte) = fmt.Appendf(nil, "%s%s", md["trace"], *in.(*[]byte))
	return nil
}

func start(t testing.TB, sdk *ebb.Client) *httptest.Server {
	a := New(sdk, slog.Default())
	port := must(Listen("127.0.0.1:0"))
	server := &httptest.Server{Config: a.Server(port), Listener: port}
	server.Start()
	t.Cleanup(func() { a.Close(); server.Close() })
	return server
}

// app is an application's end of a session.
type app struct {
	testing.TB
	conn   net.Conn
	frames *link.Conn
}

func connect(t testing.TB, server *httptest.Server) app {
	conn := must(net.Dial("tcp", server.Listener.Addr().String()))
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(longEnough))
	fmt.Fprintf(conn, "GET /v1/session HTTP/1.1\r\nHost: localhost\r\nUpgrade: %s\r\n\r\n", protocol)
	must(http.ReadResponse(bufio.NewReader(conn), nil)) //nolint:bodyclose // A 101 has none.
	return app{t, conn, link.New(conn, maxFrame)}
}

func (a app) send(frames ...frame) {
	var all []byte
	for _, f := range frames {
		all = append(all, f.sealed()...)
	}
	_, _ = a.conn.Write(all)
}

// expect returns the next frame's fields after its id.
func (a app) expect(want byte) *reader {
	a.Helper()
	kind, body, err := a.frames.Receive()
	if kind != want {
		a.Fatalf("got a frame of kind %d, want %d: %q, %v", kind, want, body, err)
	}
	return &reader{rest: body[8:]}
}

func begin(id int64) frame {
	return newFrame(beginFrame, id).int(0).int(0).int(0).int(0).text("home").text("u").text("").text("").length(1).text("Heavy").length(0).length(0).text("").length(0)
}

func end(id, served int64) frame {
	return newFrame(endFrame, id).int(served).int(0).int(1).int(0).length(0)
}

func call(id, scope int64, method string) frame {
	return newFrame(callFrame, id).int(scope).text("model").text(method).length(2).text("Trace").text("7").text("x")
}

func returned(scope, unfinished int64, err error) frame {
	return newFrame(returnFrame, scope).int(unfinished).error(err).int(0).int(0)
}

// plan begins a request, and returns its plan's scope.
func (a app) plan(id int64) int64 {
	a.Helper()
	a.send(begin(id))
	a.expect(holdFrame)
	run := a.expect(runFrame)
	scope := run.int()
	if name := run.text(); name != "Heavy" {
		a.Errorf("the plan is called %q, and not what the application called it", name)
	}
	return scope
}

func (a app) wantResult(reason string) {
	a.Helper()
	result := a.expect(resultFrame)
	if _, _, got := result.int(), result.text(), result.text(); got != reason {
		a.Errorf("the result is %q, want %q: %q", got, reason, result.rest)
	}
}

func awaitCounted(t *testing.T, sdk *ebb.Client, reason string) {
	t.Helper()
	for began := time.Now(); len(sdk.Stats().Requests) == 0 && time.Since(began) < longEnough; {
		time.Sleep(time.Millisecond)
	}
	if counted := fmt.Sprint(sdk.Stats().Requests); !strings.Contains(counted, reason) {
		t.Errorf("the request counts as %s, want %s", counted, reason)
	}
}

func TestAVerdictWaitsForNoBaselineAndWhatWasServedIsWhatCounts(t *testing.T) {
	for served, counted := range map[int64]string{servedPlan: "enhanced", servedBaseline: "late", baselineFailed: "failed"} {
		sdk := ebbtest.Enhanced(t, "heavy", echo{})
		a := connect(t, start(t, sdk))
		scope := a.plan(1)
		a.send(call(2, scope, "/m"))
		if reply := a.expect(replyFrame); reply.int() != 0 || reply.text() != "" || reply.text() != "[7]x" {
			t.Error("the call was not passed on whole")
		}
		a.send(returned(scope, 0, nil))
		a.wantResult("enhanced")
		a.send(end(1, served))
		awaitCounted(t, sdk, counted)
	}
}

// askToRead reports whether the read may begin.
func (a app) askToRead(id, scope int64) bool {
	a.send(newFrame(workFrame, id).int(scope).int(storeRead).text("features"))
	return a.expect(replyFrame).int() == 0
}

func TestOnlyAWholePlanIsServed(t *testing.T) {
	a := connect(t, start(t, ebbtest.Enhanced(t, "heavy", echo{})))
	for i, plan := range []func(scope int64){
		func(scope int64) { a.send(returned(scope, 0, io.EOF)) },
		func(scope int64) { a.send(returned(scope, 1, nil)) },
		func(scope int64) { a.send(newFrame(returnFrame, scope).int(0).error(nil).int(0).int(1)) }, // An HTTP call never arrived.
		func(scope int64) {
			a.askToRead(100, scope)
			a.send(returned(scope, 0, nil))
		},
		func(scope int64) {
			a.askToRead(101, scope)
			a.send(newFrame(workedFrame, 101).int(1).error(io.EOF), returned(scope, 0, nil))
		},
	} {
		plan(a.plan(int64(i)))
		a.wantResult("failed")
	}
}

func TestAReadIsAnsweredBeforeItIsMade(t *testing.T) {
	a := connect(t, start(t, ebbtest.Enhanced(t, "heavy", echo{})))
	scope := a.plan(1)
	if a.askToRead(100, scope+1) || !a.askToRead(101, scope) {
		t.Error("only a running plan's read should have leave")
	}
	a.send(newFrame(workedFrame, 101).int(1).error(nil), returned(scope, 0, nil))
	a.wantResult("enhanced")
}

func TestAnHTTPCallCountsOnlyIfItsAnswerWasRead(t *testing.T) {
	server := start(t, ebbtest.Enhanced(t, "heavy", echo{}))
	a := connect(t, server)
	for id, c := range []struct {
		read    bool
		counted int64
		reason  string
	}{{true, 1, "enhanced"}, {false, 1, "failed"}, {true, 0, "failed"}} {
		scope, conn := a.plan(int64(id)), must(net.Dial("tcp", server.Listener.Addr().String()))
		fmt.Fprintf(conn, "GET %s%d/model/score HTTP/1.1\r\nHost: localhost\r\n\r\n", callsPath, scope)
		if c.read {
			must(io.ReadAll(must(http.ReadResponse(bufio.NewReader(conn), nil)).Body)) //nolint:bodyclose // Its connection is closed.
		} else {
			must(conn.Read(make([]byte, 1)))
		}
		conn.Close()
		a.send(newFrame(returnFrame, scope).int(0).error(nil).int(0).int(c.counted))
		a.wantResult(c.reason)
	}
}

func TestAPlanThatRanOutOfTimeInTheApplicationHasNotFailed(t *testing.T) {
	sdk := ebbtest.Enhanced(t, "heavy", echo{})
	a := connect(t, start(t, sdk))
	a.send(newFrame(returnFrame, a.plan(1)).int(1).error(errPlanOver).int(1).int(0))
	a.plan(2) // and no verdict on the first
	a.send(end(1, servedBaseline))
	awaitCounted(t, sdk, "late")
}

func TestAPlanMayReturnRightBehindItsParts(t *testing.T) {
	a := connect(t, start(t, ebbtest.Enhanced(t, "heavy", echo{})))
	for id := range int64(20) {
		scope := a.plan(id)
		a.send(newFrame(splitFrame, -id).int(scope).int(2))
		a.send(returned(a.expect(partFrame).int(), 0, nil), returned(a.expect(partFrame).int(), 0, nil), returned(scope, 0, nil))
		a.wantResult("enhanced")
	}
}

func TestARequestThatHasEndedUnheardStartsNoPlan(t *testing.T) {
	decided := make(chan choose.Input, 1)
	sdk := must(ebb.New(ebb.Config{Script: script.Script{Decide: func(in *choose.Input) choose.Decision {
		decided <- *in
		return choose.Decision{Reason: choose.NoPlan}
	}}}))
	defer sdk.Close()
	a := connect(t, start(t, sdk))
	const two = 0x4000000000000000
	a.send(newFrame(beginFrame, 1).int(0).int(5).int(two).int(1).text("e").text("u").text("s").text("3").
		length(1).text("heavy").length(1).text("a").length(1).text("heavy").int(two).text("").
		length(2).text("age").int(0).float(31).text("device").int(1).text("tv").text("a field of a later version"), newFrame(40, 1), end(1, servedBaseline))
	got := <-decided
	if got.Has("heavy") {
		t.Error("the plan was offered")
	}
	want := choose.Input{Endpoint: "e", User: "u", Segment: "s", Shard: "3", Shards: []string{"a"}, Size: 2, Deadline: 5, Exclude: true, Hints: []ebb.Hint{{Plan: "heavy", Value: 2}}}
	want.Features = []ebb.Feature{ebb.Number("age", 31), ebb.Category("device", "tv")}
	if got.Has = nil; !reflect.DeepEqual(got, want) {
		t.Errorf("the request is %+v", got)
	}
}

func TestAFeatureThatWouldBeIgnoredIsNamedInTheResult(t *testing.T) {
	a, plain := connect(t, start(t, ebbtest.Baseline(t))), begin(1)
	a.send(plain[:len(plain)-4].length(1).text("").int(0).float(1))
	if result := a.expect(resultFrame); !strings.Contains(string(result.rest), `feature 1 is ""`) {
		t.Errorf("the result is %q", result.rest)
	}
}

func TestANameThatCouldEscapeItsLimitGetsNoPlan(t *testing.T) {
	a := connect(t, start(t, ebbtest.Enhanced(t, "heavy", echo{})))
	for id, c := range []struct{ endpoint, user, segment, want string }{
		{"h\x00o\x00m\x00e\x00", "u", "", "the endpoint is"},
		{"home", "u", "ni\xf1os", "the segment is"},
	} {
		a.send(newFrame(beginFrame, int64(id+1)).int(0).int(0).int(0).int(0).text(c.endpoint).text(c.user).text(c.segment).text("").
			length(1).text("heavy").length(0).length(0).text("").length(0))
		if result := string(a.expect(resultFrame).rest); !strings.Contains(result, c.want) || !strings.Contains(result, "excluded") {
			t.Errorf("%+v: the result is %q", c, result)
		}
	}
}

func TestAnyTextIsAName(t *testing.T) {
	server := start(t, ebbtest.Enhanced(t, "heavy", echo{}))
	for _, name := range []string{"[18-24]", "'90s", "shop.Ranker@2", "[GET] /home", `"\xfe\x9c`, "1234.0"} {
		a := connect(t, server)
		a.send(newFrame(beginFrame, 1).int(0).int(0).int(0).int(0).text(name).text(name).text(name).text("").
			length(1).text("heavy").length(0).length(0).text("").length(0))
		a.expect(holdFrame)
		a.expect(runFrame)
	}
}

func TestAProcessThatGoesEndsOnlyItsOwnPlans(t *testing.T) {
	sdk := ebbtest.Enhanced(t, "heavy", echo{})
	server := start(t, sdk)
	leaves, stays := connect(t, server), connect(t, server)
	leaves.plan(1)
	scope := stays.plan(1)
	leaves.send(returned(scope, 0, io.EOF), begin(1))
	if _, _, err := leaves.frames.Receive(); err == nil {
		t.Error("a request was opened twice")
	}
	awaitCounted(t, sdk, "late")
	stays.send(returned(scope, 0, nil))
	stays.wantResult("enhanced")
}

func TestWhatHTTPRefuses(t *testing.T) {
	server := start(t, ebbtest.Baseline(t))
	for _, c := range []struct {
		method, path, host, origin string
		status                     int
	}{
		{"POST", "/v1/outcomes", "localhost", "", http.StatusOK},
		{"POST", "/v1/outcomes", "page.example", "", http.StatusForbidden},
		{"POST", "/v1/outcomes", "localhost", "https://page.example", http.StatusForbidden},
		{"POST", "/v1/calls/1/model/predict", "localhost", "", http.StatusGone},
		{"GET", "/v1/session", "localhost", "", http.StatusUpgradeRequired},
	} {
		r, w := httptest.NewRequest(c.method, "http://"+c.host+c.path, strings.NewReader(`{"outcomes": [{"token": "x", "outcome": 1}]}`)), httptest.NewRecorder()
		r.Header.Set("Origin", c.origin)
		if server.Config.Handler.ServeHTTP(w, r); w.Code != c.status || w.Code == http.StatusOK && !strings.Contains(w.Body.String(), "malformed") {
			t.Errorf("%+v: %d %s", c, w.Code, w.Body)
		}
	}
}

func TestOnlyAnEndpointWithPlansWaitsForTheAgentAndNoLongerThanAHold(t *testing.T) {
	var p patience
	for hold, want := range map[client.Hold]time.Duration{{Cutoff: time.Second}: mostPatience, {Cutoff: 2 * ms}: 2 * ms, {Cutoff: time.Second, MaxWait: ms}: ms} {
		if p.held(1, "home", hold); p.of(2, "home") != want || p.of(2, "other") != 0 || p.of(mono.Time(1).Add(patienceLasts), "home") != 0 {
			t.Errorf("%+v gives %v", hold, p.of(2, "home"))
		}
	}
}

// One process's mistake must not end the agent of the others.
func FuzzAnyFrames(f *testing.F) {
	for _, whole := range []frame{begin(2), end(1, 1), call(2, 0, "/fail"), newFrame(splitFrame, 2).int(0).int(0), newFrame(workFrame, 2).int(0).int(1).text("x"), newFrame(loadFrame, 0).int(-1).int(-1)} {
		for _, cut := range []int{len(whole), len(whole) - 1, frameHeader + 3} {
			f.Add(whole[frameHeader-1], []byte(whole[frameHeader:cut]))
		}
	}
	server := start(f, ebbtest.Enhanced(f, "heavy", echo{}))
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		a := connect(t, server)
		odd, scope := append(newFrame(kind, 0)[:frameHeader], body...), frame{}.int(a.plan(1))
		if kind >= callFrame && len(body) >= 16 {
			copy(odd[frameHeader+8:], scope)
		}
		a.send(odd)
		_ = a.conn.(*net.TCPConn).CloseWrite()
		if _, err := io.ReadAll(a.conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the session hangs")
		}
	})
}
