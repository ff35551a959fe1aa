package agent

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/ebbtest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// mirror answers with all that it was sent, and as the headers that begin with Want- say. It redirects /moved.
func mirror(w http.ResponseWriter, r *http.Request) {
	body := must(io.ReadAll(r.Body))
	if r.RequestURI == "/old/moved" {
		w.Header().Set("Location", strings.ReplaceAll(r.Header.Get("Move-To"), "HOST", r.Host))
		w.WriteHeader(http.StatusTemporaryRedirect)
		return
	}
	w.Header()["Content-Type"] = nil
	for name, values := range r.Header {
		if wanted, is := strings.CutPrefix(name, "Want-"); is {
			w.Header()[wanted] = values
		}
	}
	if status, err := strconv.Atoi(r.Header.Get("Status")); err == nil {
		w.WriteHeader(status)
	}
	r.Header.Del("Content-Length") // Each hop frames a body in its own way.
	fmt.Fprintf(w, "%s %s %s %q %q %q", r.Method, r.RequestURI, r.Host, r.Header, body, r.Trailer)
}

// mirrorStage is mirror behind a gate.
type mirrorStage struct{ grpc.ClientConnInterface }

func (mirrorStage) Invoke(_ context.Context, _ string, in, out any, _ ...grpc.CallOption) error {
	call, answer, w := in.(*pb.TunnelRequest), out.(*pb.TunnelResponse), httptest.NewRecorder()
	unpack := func(packed []*pb.TunnelHeader) http.Header {
		header := http.Header{}
		for _, h := range packed {
			header.Add(h.GetName(), string(h.GetValue()))
		}
		return header
	}
	mirror(w, &http.Request{Method: call.GetMethod(), RequestURI: call.GetTarget(), Host: call.GetHost(),
		Header: unpack(call.GetHeaders()), Trailer: unpack(call.GetTrailers()), Body: io.NopCloser(bytes.NewReader(call.GetBody()))})
	answer.Status, answer.Body = int32(w.Code), w.Body.Bytes()
	for name, values := range w.Header() {
		for _, value := range values {
			answer.Headers = append(answer.Headers, &pb.TunnelHeader{Name: name, Value: []byte(value)})
		}
	}
	return nil
}

// exchange sends a request's very bytes, and describes the answer.
func exchange(to *httptest.Server, method, rest string) string {
	conn := must(net.Dial("tcp", to.Listener.Addr().String()))
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(longEnough))
	fmt.Fprint(conn, method, " ", rest)
	answer := must(http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method})) //nolint:bodyclose // Its connection is closed.
	answer.Header.Del("Date")
	answer.Header.Del("Content-Length")
	return fmt.Sprintf("%s %q %s", answer.Status, answer.Header, must(io.ReadAll(answer.Body)))
}

func variedCall(random *rand.Rand) (method, rest string) {
	one := func(of ...string) string { return of[random.IntN(len(of))] }
	for range 1 + random.IntN(3) {
		rest += one("/a", "/b/", "/c//d", "/.", "/..", "/e%2Ff", "/%c3%a9", "/http://x/y", "/g|h", "/i;j=k", "/l+m%20n")
	}
	rest = one(rest, rest, rest, "/", "//o") + one("", "", "?", "?p=q&p=r", "?s;t=%zz", "?u=/v//w") + " HTTP/1.1\r\nHost: " + one("localhost", "model.example", "Model.Example:8080") + "\r\n"
	for _, header := range []string{
		"Origin: https://shop.example", "Sec-Fetch-Site: cross-site", "X-Forwarded-For: 192.0.2.1", "X-Forwarded-For: 192.0.2.2", "X-Forwarded-Host: shop.example",
		"X-Forwarded-Proto: https", "Forwarded: for=192.0.2.1", "Accept-Encoding: br", "User-Agent: shop", "Cookie: a=b", "Authorization: Bearer x", "Empty:", "Range: bytes=0-",
		"Want-Content-Type: text/x", "Want-Set-Cookie: a=b", "Want-Set-Cookie: c=d", "Want-Location: http://shop.example/made", "Status: " + one("201", "404"),
	} {
		rest += one("", "", header+"\r\n")
	}
	return one("GET", "HEAD", "POST", "PUT", "DELETE", "OPTIONS", "QUERY"), rest + one("\r\n", "Content-Length: 6\r\n\r\n<html>",
		"Transfer-Encoding: chunked\r\n"+one("", "Trailer: Sum\r\n")+"\r\n2\r\n\x00\xff\r\n0\r\nSum: 1\r\n\r\n")
}

func returnedAfterHTTP(scope, calls int64) frame {
	return newFrame(returnFrame, scope).int(0).error(nil).int(0).int(calls)
}

func TestAPlansHTTPCallAndItsAnswerAreThoseOfBaseline(t *testing.T) {
	direct, server := httptest.NewServer(http.HandlerFunc(mirror)), start(t, ebbtest.Enhanced(t, "heavy", mirrorStage{}))
	defer direct.Close()
	a, random := connect(t, server), rand.New(rand.NewPCG(1, 2))
	for id := range int64(200) {
		method, rest := variedCall(random)
		scope := a.plan(id)
		if got, want := exchange(server, method, fmt.Sprint(callsPath, scope, "/model", rest)), exchange(direct, method, rest); got != want {
			t.Fatalf("%s %q\nas a plan:   %s\nas baseline: %s", method, rest, got, want)
		}
		a.send(returnedAfterHTTP(scope, 1))
		a.wantResult("enhanced")
	}
}

func TestARedirectStaysInItsStageOrFailsThePlan(t *testing.T) {
	server := start(t, ebbtest.Enhanced(t, "heavy", mirrorStage{}))
	a := connect(t, server)
	for id, c := range []struct {
		to, answer, result string
		follows            bool
	}{
		{"/new/?a=b", "POST /new/?a=b ", "enhanced", true},
		{"beside", "POST /old/beside ", "enhanced", true},
		{"../../../../../up", "POST /up ", "enhanced", true},
		{"http://HOST/whole", "POST /whole ", "enhanced", true},
		{"/new", "", "did not follow", false},
		{"https://HOST/secure", "ebb: ", "outside its stage", false},
		{"//127.0.0.1:1/own", "ebb: ", "outside its stage", false},
	} {
		scope, library := a.plan(int64(id)), *server.Client()
		if !c.follows {
			library.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
		}
		r := must(http.NewRequest(http.MethodPost, fmt.Sprint(server.URL, callsPath, scope, "/model/old/moved"), strings.NewReader("items")))
		r.Header.Set("Move-To", c.to)
		answer := must(library.Do(r)) //nolint:bodyclose // It is closed below.
		body := string(must(io.ReadAll(answer.Body)))
		answer.Body.Close()
		a.send(returnedAfterHTTP(scope, 1))
		if result := string(a.expect(resultFrame).rest); !strings.HasPrefix(body, c.answer) || !strings.Contains(result, c.result) {
			t.Errorf("%+v: the answer is %q, and the result %q", c, body, result)
		}
	}
}

func TestThePortBoundsHeadersAndTime(t *testing.T) {
	server := start(t, ebbtest.Baseline(t))
	if got := exchange(server, "POST", "/v1/outcomes HTTP/1.1\r\nHost: localhost\r\nLong: "+strings.Repeat("a", 33<<10)+"\r\n\r\n"); !strings.HasPrefix(got, "431") {
		t.Errorf("long headers get %s", got)
	}
	if c := server.Config; c.ReadHeaderTimeout != 5*time.Second || c.ReadTimeout != 30*time.Second || c.IdleTimeout == 0 {
		t.Errorf("headers may take %v, a batch %v, and a pause %v", c.ReadHeaderTimeout, c.ReadTimeout, c.IdleTimeout)
	}
}
