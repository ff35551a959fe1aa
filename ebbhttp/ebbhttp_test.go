package ebbhttp

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/lane"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

var model = &http.Client{Transport: Stage("model")}

// callAsPlan posts body to handler from inside a plan. It returns the reply, and the plan's error.
func callAsPlan(t *testing.T, handler http.HandlerFunc, body string) (ebb.Result[string], error) {
	return runAsPlan(t, handler, func(ctx context.Context) (string, error) {
		r, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://model/a%2Fb?q=1", strings.NewReader(body))
		r.Header["X-Many"] = []string{"one", "tw\xf6"}
		resp, err := model.Do(r)
		if err != nil {
			return "", err
		}
		defer resp.Body.Close()
		answer, err := io.ReadAll(resp.Body)
		return fmt.Sprint(resp.Status, " ", resp.Header.Get("X-Model"), " ", string(answer)), err
	})
}

// runAsPlan runs plan with handler behind its stage.
func runAsPlan(t *testing.T, handler http.HandlerFunc, plan func(context.Context) (string, error)) (ebb.Result[string], error) {
	l, err := transport.Config{}.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	server := lane.NewServer(nil)
	pb.RegisterTunnelServer(server, tunnel{handler: handler})
	go func() { _ = server.Serve(l) }()
	defer server.Close()
	conn := lane.Dial(transport.Config{}, l.Addr().String())
	defer conn.Close()

	planErr := make(chan error, 1)
	res, _ := ebb.Do(t.Context(), ebbtest.Enhanced(t, "plan", conn), ebb.Request{},
		func(context.Context) (string, error) { return "baseline", nil },
		ebb.Plans[string]{"plan": func(ctx context.Context) (string, error) {
			answer, err := plan(ctx)
			planErr <- err
			return answer, err
		}})
	return res, <-planErr
}

func TestAnExchangeArrivesWhole(t *testing.T) {
	res, err := callAsPlan(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("X-Model", "v7")
		w.WriteHeader(http.StatusEarlyHints)
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprintf(w, "%s %s %s %q %s %s", r.Method, r.Host, r.URL.RequestURI(), r.Header["X-Many"], r.Header.Get(ExtraHeader), body)
	}, "payload")
	if want := `404 Not Found v7 POST model /a%2Fb?q=1 ["one" "tw\xf6"] 1 payload`; err != nil || res.Value != want {
		t.Errorf("got %q, %v\nwant %q", res.Value, err, want)
	}
}

func TestFailuresAndOversizedBodiesLeaveBaseline(t *testing.T) {
	tooBig := strings.Repeat("x", MaxBody+1)
	for name, c := range map[string]struct {
		status            int
		request, response string
		cause             string
	}{
		"server error":       {http.StatusInternalServerError, "", "out of memory", "out of memory"},
		"overloaded":         {http.StatusTooManyRequests, "", "", "429"},
		"oversized request":  {http.StatusOK, tooBig, "", "16 MiB"},
		"oversized response": {http.StatusOK, "", tooBig, "16 MiB"},
	} {
		res, err := callAsPlan(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			_, _ = io.WriteString(w, c.response)
		}, c.request)
		if res.Value != "baseline" || err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s: reply %.20q and error %v; want baseline and %q", name, res.Value, err, c.cause)
		}
	}
}

func TestStageFailsOutsideAPlan(t *testing.T) {
	resp, err := model.Get("http://model/")
	if err == nil {
		resp.Body.Close()
		t.Fatal("a request from outside a plan was sent")
	}
}

func TestMiddlewareCountsBaselineAndDropsForgedHeaders(t *testing.T) {
	g, err := gate.New(gate.Config{Pool: "web"})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	server := httptest.NewServer(Middleware(g, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "%q %q %v", r.Header.Get(ExtraHeader), r.Header.Get("Ebbing"), gate.IsExtra(r.Context()))
	})))
	r, _ := http.NewRequest(http.MethodGet, server.URL, nil)
	r.Header["eBB-exTRA"], r.Header["Ebbing"] = []string{"1"}, []string{"kept"}
	resp, err := server.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	seen, err := io.ReadAll(resp.Body)
	if err := errors.Join(err, resp.Body.Close()); err != nil {
		t.Fatal(err)
	}
	server.Close()
	if want := `"" "kept" false`; string(seen) != want {
		t.Errorf("the handler saw %s, want %s", seen, want)
	}
	if calls := g.Stats().BaselineCalls; calls != 1 {
		t.Errorf("%d baseline calls counted, want 1", calls)
	}
}

func FuzzTunnel(f *testing.F) {
	f.Add("POST", "/predict?x=1", "Ebb-Extra", []byte("0"))
	f.Add("BAD METHOD", "no slash", "", []byte{0xff})
	f.Add("", "http://elsewhere/%zz", "a\nb", []byte(nil))
	f.Fuzz(func(t *testing.T, method, target, name string, value []byte) {
		called := false
		_, err := tunnel{handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			called = true
			if marks := r.Header.Values(ExtraHeader); len(marks) != 1 || marks[0] != "1" {
				t.Errorf("%s = %q", ExtraHeader, marks)
			}
		})}.RoundTrip(t.Context(), &pb.TunnelRequest{Method: method, Target: target, Headers: []*pb.TunnelHeader{{Name: name, Value: value}}})
		if called == (err != nil) {
			t.Errorf("handler called: %v, with error %v", called, err)
		}
	})
}

func TestARequestThatLosesAHeaderKeepsItsTrailersAndLeavesNoFiles(t *testing.T) {
	g, err := gate.New(gate.Config{Pool: "web"})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	uploads := t.TempDir()
	t.Setenv("TMPDIR", uploads)
	server := httptest.NewServer(Middleware(g, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := r.ParseMultipartForm(0)
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, err, r.Trailer)
	})))
	const form = "--b\r\nContent-Disposition: form-data; name=f; filename=f\r\n\r\nupload\r\n--b--\r\n"
	r, _ := http.NewRequest(http.MethodPost, server.URL, io.NopCloser(strings.NewReader(form)))
	r.Header, r.Trailer = http.Header{ExtraHeader: {"1"}, "Content-Type": {"multipart/form-data; boundary=b"}}, http.Header{"Sum": {"3"}}
	resp, err := server.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if seen, _ := io.ReadAll(resp.Body); string(seen) != "<nil> map[Sum:[3]]" {
		t.Errorf("the handler saw %s", seen)
	}
	server.Close()
	if left, _ := os.ReadDir(uploads); len(left) > 0 {
		t.Errorf("%v is left behind", left)
	}
}

func TestARequestThatLosesAHeaderKeepsUndeclaredTrailers(t *testing.T) {
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader("POST / HTTP/1.1\r\nEbb-User: 1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nSum: 3\r\n\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	clean := withoutEbbHeaders(r)
	if _, err := io.ReadAll(clean.Body); err != nil || clean.Trailer.Get("Sum") != "3" || len(clean.Header) > 0 {
		t.Errorf("the handler sees the header %v and the trailer %v (%v)", clean.Header, clean.Trailer, err)
	}
}
