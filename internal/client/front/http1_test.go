package front

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/ebbtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// serveTCP is a backend that runs serve on each connection, and then closes it.
func serveTCP(t testing.TB, serve func(*net.TCPConn)) string {
	l := listen()
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() { defer conn.Close(); serve(conn.(*net.TCPConn)) }()
		}
	}()
	return l.Addr().String()
}

// caller is a wire whose backend's end is not the test's.
func caller(t *testing.T, addr string) wire {
	w := wire{caller: must(net.Dial("tcp", addr))}
	t.Cleanup(func() { w.caller.Close() })
	_ = w.caller.SetDeadline(time.Now().Add(patience))
	return w
}

func (w wire) send(text string) wire {
	_, _ = io.WriteString(w.caller, text)
	return w
}

func (w wire) request(t *testing.T) {
	t.Helper()
	if _, err := http.ReadRequest(bufio.NewReader(w.server)); err != nil {
		t.Fatal(err)
	}
}

// wantKept reads an answer that must leave the caller its connection.
func (w wire) wantKept(t *testing.T, want string) {
	t.Helper()
	if closing, h, body := w.answer(t); closing || body != want {
		t.Errorf("%v %q, want %q, and it says close: %v", h, body, want, closing)
	}
}

func TestAnHTTP1MessageKeepsItsMeaning(t *testing.T) {
	const (
		ask      = "POST /predict HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nhi"
		ok       = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
		chunks   = "Transfer-Encoding: chunked\r\n\r\n"
		head     = "HEAD /predict HTTP/1.1\r\nHost: a\r\n\r\n"
		headOK   = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n"
		pragma   = "Content-Length: 0\r\nPragma: no-cache\r\n\r\n"
		get, got = "GET / HTTP/1.1\r\nHost: a\r\n", "HTTP/1.1 200 OK\r\n"
		noCache  = "Cache-Control: no-cache\r\n" + pragma
		same     = "HTTP/1.1 304 Not Modified\r\nContent-Length: 5\r\nContent-Type: a/b\r\n\r\n"
		likeEbbs = "POST /predict HTTP/1.1\r\nHost: a\r\nContent-Length: 11\r\n\r\n\nEbb-A: \x01\r\n"
	)
	labels := regexp.MustCompile("Ebb-[^\n]*\n")
	// The caller sends sent and closes its half. The backend's steps alternate: what it must get, and what it answers.
	for name, c := range map[string]struct {
		sent, want string
		labelled   int
		steps      []string
	}{
		"odd spelling": {"POST /predict?a=%zz;b HTTP/1.1\nhOsT: a\nx_y: 1\n\t2\n\n", "HTTP/1.1 200 Fine\r\nA: 2\r\nContent-Length: 1\r\n\r\n.", 1,
			[]string{"POST /predict?a=%zz;b HTTP/1.1\r\nHost: a\r\nX_y: 1 2\r\n\r\n", "HTTP/1.1 200 Fine\na:  2\ncontent-length: 1\n\n."}},
		"pipelined":                    {ask + head + ask + "\r\n" + ask, ok + headOK + ok + ok, 3, []string{ask, ok, head, headOK, ask, ok, ask, ok}},
		"a body that looks like Ebb's": {likeEbbs + likeEbbs, ok + ok, 2, []string{likeEbbs, ok, likeEbbs, ok}},
		"HTTP 1.0": {strings.Replace(ask, "1.1", "1.0", 1), "HTTP/1.0 200 OK\r\n\r\nall of it", 1,
			[]string{closing(ask), "HTTP/1.0 200 OK\r\n\r\nall of it"}},
		"continue": {strings.Replace(ask, "Host", "Expect: 100-continue\r\nHost", 1), "HTTP/1.1 100 Continue\r\n\r\n" + ok, 1, []string{ask, ok}},
		"chunks": {"POST /predict HTTP/1.1\r\nHost: a\r\n" + chunks + "1;x=y\r\na\r\n0\r\nT: 1\r\n\r\n", "HTTP/1.1 200 OK\r\n" + chunks + "1\r\nb\r\n0\r\nT: 2\r\n\r\n", 1,
			[]string{"POST /predict HTTP/1.1\r\nHost: a\r\n" + chunks + "1\r\na\r\n0\r\nT: 1\r\n\r\n", "HTTP/1.1 200 OK\r\n" + chunks + "01;c\r\nb\r\n0\r\nT: 2\r\n\r\n"}},
		"pragma":              {get + noCache + get + pragma, got + noCache + got + pragma, 0, []string{get + noCache, got + noCache, get + pragma, got + pragma}},
		"not modified":        {plainGet + ask, same + ok, 1, []string{plainGet, same, ask, ok}},
		"an answer too many":  {ask + ask, ok + ok, 2, []string{ask, ok + "HTTP/1.1 408 Bye\r\n\r\n", ask, ok}},
		"two lengths":         {get + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n", badRequest, 0, nil},
		"a signed length":     {get + "Content-Length: +1\r\n\r\n", badRequest, 0, nil},
		"a spaced name":       {get + "Transfer-Encoding : chunked\r\n\r\n", badRequest, 0, nil},
		"no last chunk":       {get + "Transfer-Encoding: chunked, gzip\r\n\r\n", badRequest, 0, nil},
		"a length and chunks": {get + "Content-Length: 3\r\n" + chunks + "0\r\n\r\n", ok, 0, []string{get + chunks + "0\r\n\r\n", ok}},
		"kept in HTTP 1.0":    {"GET / HTTP/1.0\r\nHost: a\r\nConnection: Keep-Alive\r\n\r\n", "HTTP/1.0 200 OK\r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\nok", 0, []string{plainGet, ok}},
		"an odd answer":       {ask, "", 0, []string{ask, "ICY 200 OK\r\n\r\nmusic"}},
		"not HTTP":            {"\x16\x03\x01 hello\n", "HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n400 Bad Request", 0, nil},
	} {
		for _, piece := range []int{len(c.sent), 1} {
			steps := make(chan string, len(c.steps))
			for _, step := range c.steps {
				steps <- step
			}
			close(steps)
			_, addr := startFront(t, serveTCP(t, func(server *net.TCPConn) {
				for in := bufio.NewReader(server); ; {
					if _, err := in.Peek(1); err != nil {
						return
					}
					want := <-steps
					if got := must(io.ReadAll(io.LimitReader(in, int64(len(want))))); string(got) != want || want == "" {
						t.Errorf("%s: the backend got %q, want %q", name, got, want)
						return
					}
					_, _ = io.WriteString(server, <-steps)
				}
			}), ebbtest.Dark(t, "heavy", heavy))
			w := caller(t, addr)
			for rest := c.sent; rest != ""; rest = rest[piece:] {
				w.send(rest[:piece])
			}
			_ = w.caller.(*net.TCPConn).CloseWrite()
			got, _ := io.ReadAll(w.caller)
			if labels.ReplaceAllString(string(got), "") != c.want || strings.Count(string(got), labelHeader) != c.labelled {
				t.Errorf("%s: the caller got %q, want %q with %d labels", name, got, c.want, c.labelled)
			}
		}
	}
}

func TestWhatALenientBackendServesIsServedThroughTheFront(t *testing.T) {
	const coded = "Transfer-Encoding: gzip, chunked\r\n\r\n1\r\nz\r\n0\r\n\r\n"
	for _, request := range []string{
		"GET /a/50%off HTTP/1.1\r\nHost: a\r\n\r\n", "GET /\xff\x7f HTTP/1.1\r\nHost: a/b\r\nA[0]: \x01\r\n\r\n",
		"POST / HTTP/1.1\r\nHost: a\r\n" + coded, "POST /predict HTTP/1.1\r\nHost: a\r\n" + coded,
	} {
		w := connect(t, ebbtest.Enhanced(t, "heavy", heavy), request)
		w.expect(t, request)
		_, _ = io.WriteString(w.server, "HTTP/1.1 200 OK\r\n"+coded)
		_ = w.caller.(*net.TCPConn).CloseWrite()
		if got := string(must(io.ReadAll(w.caller))); !strings.HasPrefix(got, "HTTP/1.1 200") || !strings.HasSuffix(got, coded) {
			t.Errorf("%q got %q", request, got)
		}
	}
}

func TestNothingFollowsTheHeadOfAnEnhanced204(t *testing.T) {
	_, addr := startFront(t, serveHTTP(t, light), ebbtest.Enhanced(t, "heavy", stage(func(_ context.Context, _ string, _, out proto.Message) error {
		proto.Merge(out, &pb.TunnelResponse{Status: http.StatusNoContent, Body: []byte("x"), Trailers: []*pb.TunnelHeader{{Name: "Cost", Value: []byte("1")}}})
		return nil
	})))
	got := must(io.ReadAll(caller(t, addr).send(strings.Replace(emptyPost, "Host", "Connection: close\r\nHost", 1)).caller))
	if head, rest, _ := strings.Cut(string(got), "\r\n\r\n"); !strings.HasPrefix(head, "HTTP/1.1 204") || rest != "" {
		t.Errorf("%q is followed by %q", head, rest)
	}
}

func TestAnEarlyRefusalReachesACallerThatSendsNoMore(t *testing.T) {
	const start = "POST /predict HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nhi"
	for _, framing := range []string{"Content-Length: 2\r\n\r\nno", "Transfer-Encoding: chunked\r\n\r\n2\r\nno\r\n0\r\n\r\n"} {
		w := connect(t, ebbtest.Enhanced(t, "heavy", heavy), start)
		w.expect(t, start)
		_, _ = io.WriteString(w.server, "HTTP/1.1 413 No\r\n"+framing)
		if _, h, body := w.answer(t); body != "no" || h.Get(reasonHeader) != "excluded" {
			t.Errorf("%v %q", h, body)
		}
	}
}

func TestAnUploadOutlastsItsAnswerForAsLongAsTheBackendReads(t *testing.T) {
	const start = "POST /predict HTTP/1.1\r\nHost: a\r\nContent-Length: 6\r\n\r\nhi"
	for name, framing := range map[string]string{
		"closing": "Connection: close\r\nContent-Length: 2\r\n\r\nno", "chunked": "Transfer-Encoding: chunked\r\n\r\n2\r\nno\r\n0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := connect(t, ebbtest.Baseline(t), start)
			w.expect(t, start)
			_, _ = io.WriteString(w.server, "HTTP/1.1 413 No\r\n"+framing)
			closing, _, body := w.answer(t)
			if body != "no" || closing != (name == "closing") {
				t.Fatalf("the caller got %q, and it says close: %v", body, closing)
			}
			time.Sleep(2 * uploadGrace)
			if w.send("more").expect(t, "more"); !closing {
				w.send(plainGet).expect(t, plainGet)
				_, _ = io.WriteString(w.server, lightAnswer)
				w.wantKept(t, "light")
			}
		})
	}
}

func TestARequestPipelinedBehindAHoldEndsItAndIsNotHeld(t *testing.T) {
	for _, together := range []bool{false, true} {
		f, addr := startFront(t, serveHTTP(t, light), holding(t, time.Hour, stuck))
		w := caller(t, addr)
		if together {
			w.send(emptyPost + emptyPost)
		} else {
			w.send(emptyPost)
			awaitIdle(t, f, 1)
			w.send(emptyPost)
		}
		answers := bufio.NewReader(w.caller)
		for _, why := range []string{"", errPipelined.Error()} {
			resp, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatal(err)
			}
			if body := must(io.ReadAll(resp.Body)); string(body) != "light:" || resp.Close || resp.Header.Get(errorHeader) != why {
				t.Errorf("%v %q, and it says close: %v", resp.Header, body, resp.Close)
			}
			resp.Body.Close()
		}
	}
}

func TestARequestPipelinedBehindAnAnswerThatHasLeftIsServed(t *testing.T) {
	pool, open := gated()
	f, addr := startFront(t, serveHTTP(t, light), holding(t, time.Hour, pool))
	w := caller(t, addr).send(emptyPost)
	awaitIdle(t, f, 1)
	open()
	_, _ = w.caller.Read(make([]byte, 1)) // until the answer has left
	w.send("GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
	if rest, _ := io.ReadAll(w.caller); !strings.Contains(string(rest), "heavy:") || !strings.HasSuffix(string(rest), "light:") {
		t.Errorf("the caller got %q", rest)
	}
}

// A plan may outlive its request, and another request may by then have taken a buffer from the pool.
func TestALatePlanStillHasItsOwnRequestsBody(t *testing.T) {
	var calls sync.WaitGroup
	for _, planned := range []bool{true, false, false, false} {
		calls.Go(func() {
			for i := range 100 {
				c, text := new(call), strings.Repeat(fmt.Sprint(planned, i), socketRoom)
				c.expect(len(text))
				c.collect([]byte(text))
				c.planned.Store(planned)
				c.recycle()
				recycleBytes(append(takeBytes(len(text)), "another"...))
				if planned && string(c.body) != text {
					t.Error("a plan's body was overwritten")
				}
			}
		})
	}
	calls.Wait()
}
