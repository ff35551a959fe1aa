package front

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// patience only ends a test that has failed.
const patience = 20 * time.Second

func TestAPlanDoesNotCoverForARefusalThatFollowsAMessage(t *testing.T) {
	for _, pause := range []time.Duration{0, 4 * endWait} {
		_, backend := serveGRPC(t, func(_ any, s grpc.ServerStream) error {
			_ = unary(nil, s)
			time.Sleep(pause)
			return status.Error(codes.PermissionDenied, "no")
		})
		_, addr := startFront(t, backend, ebbtest.Enhanced(t, "heavy", heavy))
		if err := dial(t, addr).Invoke(t.Context(), predict, new(message), new(message)); status.Code(err) != codes.PermissionDenied {
			t.Errorf("a refusal %v after the message came as %v", pause, err)
		}
	}
}

func TestAnAnswerThatIsStillArrivingAtTheCutoffIsPassedOn(t *testing.T) {
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		client.Timeout = patience
		for _, length := range [][]string{nil, {"8"}} {
			heard := make(chan struct{})
			_, addr := startFront(t, serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header()["Content-Length"] = length
				fmt.Fprintln(w, "one")
				_ = http.NewResponseController(w).Flush()
				select {
				case <-heard:
				case <-r.Context().Done():
				}
				fmt.Fprintln(w, "two")
			}), holding(t, 30*time.Millisecond, heavy))
			resp, err := client.Post("http://"+addr+"/predict", "", nil)
			if err != nil {
				t.Fatal(err)
			}
			lines := bufio.NewReader(resp.Body)
			first, _ := lines.ReadString('\n')
			close(heard)
			if rest, err := io.ReadAll(lines); first+string(rest) != "one\ntwo\n" || resp.Header.Get(labelHeader) != "baseline" {
				t.Errorf("%v %q %q: %v", resp.Header, first, rest, err)
			}
			resp.Body.Close()
		}
	})
}

func TestASlowOrLargeAnswerIsReplacedUpToTheLimit(t *testing.T) {
	slowtest.Sweep(t)
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		for size, want := range map[int]int{1: len("heavy:"), 300_000: len("heavy:"), maxHeld + 1<<17: maxHeld + 1<<17} {
			_, addr := startFront(t, serveHTTP(t, func(w http.ResponseWriter, _ *http.Request) {
				_ = http.NewResponseController(w).Flush()
				time.Sleep(3 * endWait)
				_, _ = w.Write(make([]byte, size))
			}), ebbtest.Enhanced(t, "heavy", heavy))
			if h, got := post(t, client, addr+"/predict", nil); len(got) != want {
				t.Errorf("for %d bytes came %d: %v", size, len(got), h)
			}
		}
	})
}

// wire is both ends of one HTTP/1 connection through a front.
type wire struct {
	front          *Front
	caller, server net.Conn
}

func connect(t *testing.T, client *ebb.Client, first string, changes ...func(*Front)) wire {
	backend := listen()
	defer backend.Close()
	f, addr := startFront(t, backend.Addr().String(), client, changes...)
	w := wire{front: f, caller: must(net.Dial("tcp", addr))}
	_, _ = io.WriteString(w.caller, first)
	w.server = must(backend.Accept())
	for _, conn := range []net.Conn{w.caller, w.server} {
		_ = conn.SetDeadline(time.Now().Add(patience))
		t.Cleanup(func() { conn.Close() })
	}
	return w
}

func (w wire) expect(t *testing.T, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(w.server, got); string(got) != want {
		t.Fatalf("the backend got %q, want %q: %v", got, want, err)
	}
}

func (w wire) answer(t *testing.T) (closing bool, header http.Header, body string) {
	t.Helper()
	resp, err := http.ReadResponse(bufio.NewReader(w.caller), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return resp.Close, resp.Header, string(text)
}

const (
	emptyPost   = "POST /predict HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n"
	lightAnswer = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nlight"
)

func TestEbbsLinesReachNoServerWhateverTheyHold(t *testing.T) {
	const start, chunks = "POST /predict HTTP/1.1\r\nHost: a\r\n", "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n"
	for _, c := range []struct{ before, own, after, why string }{
		{start, "Ebb-User: u\x1f1\r\n", "\r\n", "control characters"},
		{start, "ebb-segment: a\r\n \x7f\r\n", "A: 1\r\n\r\n", "control characters"},
		{start, "Ebb-No Such: 1\r\n", "\r\n", "want Ebb-User"},
		{start + chunks, "Ebb-Size: big\r\n", "Sum: 1\r\n\r\n", "Ebb-Size"},
	} {
		request := c.before + c.own + c.after
		w := connect(t, ebbtest.Enhanced(t, "heavy", heavy), request)
		for range 2 {
			w.expect(t, c.before+c.after)
			_, _ = io.WriteString(w.server, lightAnswer)
			if _, h, body := w.answer(t); body != "light" || !strings.Contains(h.Get(errorHeader), c.why) {
				t.Errorf("%q: %v %q", c.own, h, body)
			}
			_, _ = io.WriteString(w.caller, request)
		}
	}
}

func TestAPlanGetsOnlyWhatTheCallerSent(t *testing.T) {
	const request = "POST /predict HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nSum: 1\r\n\r\n"
	w := connect(t, ebbtest.Enhanced(t, "heavy", stage(func(ctx context.Context, method string, in, out proto.Message) error {
		if r := in.(*pb.TunnelRequest); len(r.GetHeaders()) > 0 || len(r.GetTrailers()) != 1 {
			t.Errorf("the plan got %v", r)
		}
		err := heavy(ctx, method, in, out)
		out.(*pb.TunnelResponse).Headers[0] = &pb.TunnelHeader{Name: "Content-Encoding", Value: []byte("gzip")}
		return err
	})), request)
	w.expect(t, request)
	_, _ = io.WriteString(w.server, lightAnswer)
	if _, h, body := w.answer(t); body != "heavy:x" || h.Get("Content-Encoding") != "gzip" {
		t.Errorf("%v %q", h, body)
	}
}

func TestABaselineThatIsCutShortIsNotReplaced(t *testing.T) {
	for _, cut := range []string{"Content-Length: 9\r\n\r\ncut", "Transfer-Encoding: chunked\r\n\r\n3\r\ncut\r\n"} {
		w := connect(t, ebbtest.Enhanced(t, "heavy", heavy), emptyPost)
		w.expect(t, emptyPost)
		_, _ = io.WriteString(w.server, "HTTP/1.1 200 OK\r\n"+cut)
		w.server.Close()
		resp, err := http.ReadResponse(bufio.NewReader(w.caller), nil)
		if err != nil {
			t.Fatal(err)
		}
		if body, err := io.ReadAll(resp.Body); string(body) != "cut" || err == nil || resp.Header.Get(labelHeader) != "baseline" {
			t.Errorf("%v %q: %v", resp.Header, body, err)
		}
		resp.Body.Close()
	}
}
