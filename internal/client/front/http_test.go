package front

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/host/conduit/difftest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func post(t *testing.T, client *http.Client, url string, body io.Reader, header ...string) (http.Header, string) {
	t.Helper()
	r := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+url, body))
	for i := 0; i < len(header); i += 2 {
		r.Header.Add(header[i], header[i+1])
	}
	resp, err := client.Do(r)
	if err != nil {
		t.Error(err)
		return nil, ""
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Error(err)
	}
	return resp.Header, string(text)
}

func TestAnHTTPAnswerIsWhollyOneModelsAndSaysWhich(t *testing.T) {
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		for reason, sdk := range endings(t) {
			_, addr := startFront(t, serveHTTP(t, light), sdk)
			model, label := "light", "baseline"
			if reason == "enhanced" {
				model, label = "heavy", "enhanced"
			}
			var callers sync.WaitGroup
			for caller, size := range []int{0, 1, 100, 5000, bufferSize, 300_000} {
				callers.Go(func() {
					for i := range 6 {
						request := strings.Repeat(fmt.Sprint(caller, i), size)[:size]
						var body io.Reader = strings.NewReader(request)
						if i%2 == 1 {
							body = io.MultiReader(body) // chunked
						}
						h, got := post(t, client, addr+"/predict?n=1", body)
						if got != model+":"+request || h.Get("Model") != model || (h.Get("Only-Light") == "") != (model == "heavy") ||
							fmt.Sprint(h[labelHeader]) != "["+label+"]" || h.Get(reasonHeader) != reason {
							t.Errorf("%s, %d bytes: %v %.20q", reason, size, h, got)
						}
					}
				})
			}
			callers.Wait()
		}
	})
}

func TestAPlanGetsTheRequestAndNeitherServerGetsEbbsHeaders(t *testing.T) {
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		backend := serveHTTP(t, func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body) // An answer that comes before the request is whole gets no plan.
			if r.Header.Get("Ebb-User") != "" || r.Header.Get("Authorization") != "secret" {
				t.Errorf("baseline got %v", r.Header)
			}
		})
		_, addr := startFront(t, backend, ebbtest.Enhanced(t, "heavy", stage(func(ctx context.Context, method string, in, out proto.Message) error {
			r := in.(*pb.TunnelRequest)
			if text := fmt.Sprint(r.GetHeaders()); r.GetTarget() != "/heavy?a=%2F" || !strings.Contains(text, "secret") || strings.Contains(text, "Ebb-") {
				t.Errorf("the plan got %v", r)
			}
			return heavy(ctx, method, in, out)
		})))
		if _, got := post(t, client, addr+"/predict?a=%2F", strings.NewReader("x"), "Ebb-User", "u", "Authorization", "secret"); got != "heavy:x" {
			t.Errorf("the answer is %q", got)
		}
		post(t, client, addr+"/other", nil, "Ebb-User", "u", "Authorization", "secret")
	})
}

func TestWhatMustStayBaseline(t *testing.T) {
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		backend := serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			switch r.URL.RawQuery {
			case "denied":
				w.WriteHeader(http.StatusUnauthorized)
			case "events":
				w.Header().Set("Content-Type", "Text/Event-Stream")
			case "denied-in-head":
				w.Header().Set("Grpc-Status", "7")
			case "denied-in-trailer":
				w.Header().Set(http.TrailerPrefix+"Grpc-Status", "7")
			}
			fmt.Fprint(w, "light:", len(body))
		})
		_, addr := startFront(t, backend, ebbtest.Enhanced(t, "heavy", stage(func(ctx context.Context, method string, in, out proto.Message) error {
			err := heavy(ctx, method, in, out)
			a, long := out.(*pb.TunnelResponse), &pb.TunnelHeader{Name: "Trace", Value: bytes.Repeat([]byte("x"), 8<<10)}
			switch strings.TrimPrefix(in.(*pb.TunnelRequest).GetTarget(), "/heavy?") {
			case "lost":
				a.Status = http.StatusNotFound
			case "garbled":
				a.Headers[0].Value = []byte("a\x00")
			case "error-in-head":
				a.Headers[0] = &pb.TunnelHeader{Name: "Grpc-Status", Value: []byte("8")}
			case "long-head":
				a.Headers[0] = long
			case "long-trailer":
				a.Trailers = append(a.Trailers, long)
			case "many":
				a.Headers = slices.Repeat(a.Headers, 100)
			}
			return err
		})))
		for _, c := range []struct {
			target        string
			size          int
			header        []string
			label, reason string
			why           string
		}{
			{target: "/other"},
			{target: "/predict?denied", label: "baseline", reason: "failed"},
			{target: "/predict?events", label: "baseline", reason: "failed"},
			{target: "/predict?garbled", label: "baseline", reason: "failed"},
			{target: "/predict?lost", label: "baseline", reason: "failed"},
			{target: "/predict?denied-in-head", label: "baseline", reason: "failed"},
			{target: "/predict?denied-in-trailer", label: "baseline", reason: "failed"},
			{target: "/predict?error-in-head", label: "baseline", reason: "failed"},
			{target: "/predict?long-head", label: "baseline", reason: "failed"},
			{target: "/predict?long-trailer", label: "baseline", reason: "failed"},
			{target: "/predict?many", label: "baseline", reason: "failed"},
			{target: "/predict", header: []string{"Content-Type", "application/grpc-web+proto"}, label: "baseline", reason: "excluded", why: "gRPC-Web"},
			{target: "/predict", header: []string{"Content-Type", "application/connect+json"}, label: "baseline", reason: "excluded", why: "Connect"},
			{target: "/predict", header: []string{"Sec-Fetch-Site", "cross-site", "Ebb-Size", "big"}, label: "baseline", reason: "excluded", why: "another site"},
			{target: "/predict", header: []string{"Origin", "https://page.example"}, label: "baseline", reason: "excluded", why: "another site"},
			{target: "/predict", header: []string{"Ebb-Segment", "ni\xf1os"}, label: "baseline", reason: "excluded", why: "want UTF-8"},
			{target: "/predict", header: []string{"Ebb-Hints", "h\xe9avy=1"}, label: "baseline", reason: "excluded", why: "want UTF-8"},
			{target: "/predict", size: 3 * maxBody, label: "baseline", reason: "excluded", why: "is over"},
			{target: "/predict", header: []string{"Ebb-Exclude", "True"}, label: "baseline", reason: "excluded"},
			{target: "/predict", header: []string{"Ebb-Size", "big\xff"}, label: "baseline", reason: "excluded", why: `"Ebb-Size" is "big\xff"`},
			{target: "/predict", header: []string{"Ebb-Segmnet", "minors"}, label: "baseline", reason: "excluded", why: "Ebb-Segmnet"},
		} {
			h, got := post(t, client, addr+c.target, io.MultiReader(bytes.NewReader(make([]byte, c.size))), c.header...)
			if got != fmt.Sprint("light:", c.size) || h.Get(labelHeader) != c.label || h.Get(reasonHeader) != c.reason || !strings.Contains(h.Get(errorHeader), c.why) {
				t.Errorf("%+v: %v %q", c, h, got)
			}
		}
	})
}

func TestDuplexAndTrailersOnAndOffTheRoutes(t *testing.T) {
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		_, addr := startFront(t, serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
			control := http.NewResponseController(w)
			_ = control.EnableFullDuplex()
			w.Header().Set("Trailer", "Sum")
			for lines := bufio.NewScanner(r.Body); lines.Scan(); {
				fmt.Fprintln(w, lines.Text())
				_ = control.Flush()
			}
			w.Header().Set("Sum", r.Trailer.Get("Sum"))
		}), ebbtest.Enhanced(t, "heavy", heavy))
		for _, path := range []string{"/predict", "/other"} {
			body, say := io.Pipe()
			r := must(http.NewRequest(http.MethodPost, "http://"+addr+path, body))
			r.Trailer = http.Header{"Sum": {"7"}}
			go fmt.Fprintln(say, 0)
			resp, err := client.Do(r)
			if err != nil {
				t.Fatal(err)
			}
			heard := bufio.NewReader(resp.Body)
			for i := range 3 {
				if line, err := heard.ReadString('\n'); line != fmt.Sprintln(i) {
					t.Fatalf("%s: line %d is %q: %v", path, i, line, err)
				}
				fmt.Fprintln(say, i+1)
			}
			say.Close()
			if rest, err := io.ReadAll(heard); string(rest) != "3\n" || resp.Trailer.Get("Sum") != "7" {
				t.Errorf("%s ends with %q and %v: %v", path, rest, resp.Trailer, err)
			}
			resp.Body.Close()
		}
	})
}

func TestCancellationReachesBaselineAndThePlan(t *testing.T) {
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		var begun, ended sync.WaitGroup
		begun.Add(2)
		ended.Add(2)
		hang := func(ctx context.Context) error { begun.Done(); <-ctx.Done(); ended.Done(); return ctx.Err() }
		f, addr := startFront(t, serveHTTP(t, func(_ http.ResponseWriter, r *http.Request) { _ = hang(r.Context()) }),
			ebbtest.Enhanced(t, "heavy", stage(func(ctx context.Context, _ string, _, _ proto.Message) error { return hang(ctx) })))
		ctx, cancel := context.WithCancel(t.Context())
		go func() { begun.Wait(); cancel() }()
		if resp, err := client.Do(must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+"/predict", nil))); err == nil {
			resp.Body.Close()
			t.Error("a cancelled request was answered")
		}
		ended.Wait()
		f.Drain(t.Context(), time.Millisecond)
	})
}

func TestAnAnswerThatIsCutShortIsNotTakenForWhole(t *testing.T) {
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		_, addr := startFront(t, serveHTTP(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, "half")
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}), ebbtest.Dark(t, "heavy", heavy))
		resp, err := client.Post("http://"+addr+"/predict", "", nil)
		if err == nil {
			defer resp.Body.Close()
			_, err = io.ReadAll(resp.Body)
		}
		if err == nil {
			t.Error("half an answer came as a whole one")
		}
	})
}

// script plays both ends of one connection through a front. Steps alternate: what the caller sends
// and the backend must get, then the reverse. It returns what the caller got, to the connection's end.
func script(t *testing.T, addr string, backend net.Listener, piecemeal bool, steps ...string) string {
	t.Helper()
	send := func(to net.Conn, text string) {
		for piecemeal && len(text) > 1 {
			_, _ = io.WriteString(to, text[:1])
			text = text[1:]
		}
		_, _ = io.WriteString(to, text)
	}
	caller := must(net.Dial("tcp", addr))
	defer caller.Close()
	heard := make(chan string)
	go func() { text, _ := io.ReadAll(caller); heard <- string(text) }()
	var server net.Conn
	for i := 0; i < len(steps); i += 2 {
		if send(caller, steps[i]); server == nil {
			server = must(backend.Accept())
		}
		got := make([]byte, len(steps[i]))
		if _, err := io.ReadFull(server, got); string(got) != steps[i] {
			t.Errorf("the backend got %q, want %q: %v", got, steps[i], err)
		}
		send(server, steps[i+1])
	}
	server.Close()
	return <-heard
}

func TestBaselineIsTheSameByteForByte(t *testing.T) {
	const ask, ok = "POST /predict HTTP/1.1\r\nhOsT: a\r\ncontent-length: 2\r\n\r\nhi", "HTTP/1.1 200 Fine\r\nz: 1\r\nA:  2\r\ncontent-length: 2\r\n\r\nok"
	backend := listen()
	defer backend.Close()
	_, addr := startFront(t, backend.Addr().String(), ebbtest.Dark(t, "heavy", heavy))
	labels := regexp.MustCompile("Ebb-[^\n]*\n")
	for name, c := range map[string]struct {
		labelled int
		steps    []string
	}{
		"kept alive":        {2, []string{ask, ok, ask, ok}},
		"pipelined":         {3, []string{ask + ask + ask, ok + ok + ok}},
		"a stray line":      {2, []string{ask + "\r\n", ok, ask, ok}},
		"bare line feeds":   {1, []string{"POST /predict HTTP/1.1\nHost: a\n\n", "HTTP/1.1 200 OK\nContent-Length: 0\n\n"}},
		"ends by closing":   {1, []string{"POST /predict HTTP/1.0\r\nContent-Length: 0\r\n\r\n", "HTTP/1.0 200 OK\r\n\r\nall of it"}},
		"continue":          {1, []string{"POST /predict HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n", "HTTP/1.1 100 Continue\r\n\r\n", "hi", ok}},
		"refused early":     {1, []string{"POST /predict HTTP/1.1\r\nContent-Length: 9\r\n\r\nhi", "HTTP/1.1 413 No\r\nContent-Length: 0\r\n\r\n"}},
		"chunks":            {2, []string{"POST /predict HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;x=y\r\na\r\n0\r\nT: 1\r\n\r\n", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n02\r\nab\r\n0\r\nT: 2\r\n\r\n", ask, ok}},
		"head":              {1, []string{"HEAD /predict HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n", ask, ok}},
		"a WebSocket":       {0, []string{"GET /ws HTTP/1.1\r\nUpgrade: websocket\r\n\r\n", "HTTP/1.1 101 OK\r\n\r\n\x81\x00", "\x81\x80abcd", "\x81\x01a"}},
		"not HTTP":          {0, []string{"\x16\x03\x01\x00\x05hello", "no", "more", "no"}},
		"an odd answer":     {0, []string{ask, "ICY 200 OK\r\n\r\nmusic"}},
		"a word at parting": {1, []string{ask, ok + "HTTP/1.1 408 Bye\r\n\r\n"}},
		"no answer":         {0, []string{ask, ""}},
	} {
		for _, piecemeal := range []bool{false, true} {
			var want string
			for i := 1; i < len(c.steps); i += 2 {
				want += c.steps[i]
			}
			got := script(t, addr, backend, piecemeal, c.steps...)
			// The last answer tells of the backend's close, if that came while it was held.
			last := max(0, strings.LastIndex(got, labelHeader))
			got = got[:last] + strings.Replace(got[last:], "Ebb-Plan: heavy\r\nConnection: close\r\n", "", 1)
			if labels.ReplaceAllString(got, "") != want || strings.Count(got, labelHeader) != c.labelled {
				t.Errorf("%s: the caller got %q, want %q with %d labels", name, got, want, c.labelled)
			}
		}
	}
}

func TestNothingFollowsTheHeadOfAnEnhanced204(t *testing.T) {
	backend := listen()
	defer backend.Close()
	_, addr := startFront(t, backend.Addr().String(), ebbtest.Enhanced(t, "heavy", stage(func(_ context.Context, _ string, _, out proto.Message) error {
		proto.Merge(out, &pb.TunnelResponse{Status: http.StatusNoContent, Body: []byte("x"), Trailers: []*pb.TunnelHeader{{Name: "Cost", Value: []byte("1")}}})
		return nil
	})))
	if head, rest, _ := strings.Cut(script(t, addr, backend, false, emptyPost, lightAnswer), "\r\n\r\n"); !strings.HasPrefix(head, "HTTP/1.1 204") || rest != "" {
		t.Errorf("%q is followed by %q", head, rest)
	}
}

func TestAnEnhancedAnswerSaysWhenTheBackendCloses(t *testing.T) {
	backend := listen()
	defer backend.Close()
	_, addr := startFront(t, backend.Addr().String(), ebbtest.Enhanced(t, "heavy", heavy))
	for _, answer := range []string{"HTTP/1.0 200 OK\r\n\r\nlight", "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\nl"} {
		got := script(t, addr, backend, false, "POST /predict HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi", answer)
		if !strings.Contains(got, "Connection: close\r\n") || !strings.HasSuffix(got, "\r\n\r\nheavy:hi") {
			t.Errorf("in place of %q came %q", answer, got)
		}
	}
}

func TestADrainServesEveryRequestAndMovesCallersOn(t *testing.T) {
	eachHTTP(t, func(t *testing.T, client *http.Client) {
		arrived, release := make(chan struct{}), make(chan struct{})
		f, addr := startFront(t, serveHTTP(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/slow" {
				close(arrived)
				<-release
			}
			fmt.Fprint(w, r.RemoteAddr)
		}), ebbtest.Baseline(t))
		_, before := post(t, client, addr+"/predict", nil)
		var slow, drain sync.WaitGroup
		slow.Go(func() { post(t, client, addr+"/slow", nil) })
		<-arrived
		drain.Go(func() {
			if f.Drain(t.Context(), time.Millisecond); !isClosed(release) {
				t.Error("the drain ended with a request in hand")
			}
		})
		<-f.draining.Done()
		time.Sleep(20 * time.Millisecond)
		close(release)
		slow.Wait()
		drain.Wait()
		for conn := before; conn == before && !t.Failed(); {
			_, conn = post(t, client, addr+"/predict", nil)
		}
	})
}

func TestNeitherEndCanTell(t *testing.T) {
	difftest.Run(t, func(t *testing.T, backend string, _ bool) string {
		_, addr := startFront(t, backend, ebbtest.Dark(t, "heavy", heavy))
		return addr
	})
}
