package front

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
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
	slowtest.Sweep(t)
	difftest.Run(t, func(t *testing.T, backend string, _ bool) string {
		_, addr := startFront(t, backend, ebbtest.Dark(t, "heavy", heavy))
		return addr
	}, respelled...)
}

// respelled are the cases that compare HTTP/1 byte for byte. TestAnHTTP1MessageKeepsItsMeaning has the front's form of each.
var respelled = []string{"HTTP 1.0, ended by a close", "odd spelling", "pipelining", "chunk extensions", "a body that looks like Ebb's", "another protocol"}
