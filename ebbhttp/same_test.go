package ebbhttp

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// handlers each use something that net/http gives them.
var handlers = map[string]http.HandlerFunc{
	"the request": func(w http.ResponseWriter, r *http.Request) {
		host, _, err := net.SplitHostPort(r.RemoteAddr)
		body, _ := io.ReadAll(r.Body)
		r.Header.Del(ExtraHeader)
		_, local := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
		_, server := r.Context().Value(http.ServerContextKey).(*http.Server)
		w.Header().Set("Saw", fmt.Sprintln(host, err, r.Method, r.Proto, r.Host, r.RequestURI, r.Header, r.ContentLength, r.TransferEncoding, string(body), r.Trailer, local, server))
	},
	"control": func(w http.ResponseWriter, _ *http.Request) {
		c, later := http.NewResponseController(w), time.Now().Add(time.Hour)
		_, notifies := w.(interface{ CloseNotify() <-chan bool })
		w.Header().Set("Saw", fmt.Sprint(c.SetReadDeadline(later), c.SetWriteDeadline(later), c.EnableFullDuplex(), notifies))
		w.(http.Flusher).Flush()
		w.Header().Set("Late", "1")
		w.WriteHeader(http.StatusTeapot)
	},
	"a guessed type": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>") },
	"no type": func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Content-Type"] = nil
		fmt.Fprint(w, "<html>")
	},
	"no content": func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNoContent)
		fmt.Fprint(w, "ignored")
	},
	"a trailer with no body to follow": func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			w.WriteHeader(http.StatusNoContent)
		}
		w.(http.Flusher).Flush()
		w.Header().Set(http.TrailerPrefix+"Cost", "2")
	},
	"trailers": func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			w.Header().Set("Trailer", "sum")
			fmt.Fprint(w, "body")
			w.Header().Set("Sum", "1")
			w.Header().Set(http.TrailerPrefix+"Cost", "2")
		}
	},
	"gzip": func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Accept-Encoding") == "gzip" {
			w.Header().Set("Content-Encoding", "gzip")
			z := gzip.NewWriter(w)
			fmt.Fprint(z, "squeezed")
			_ = z.Close()
		}
	},
	"a redirect with a cookie": func(w http.ResponseWriter, r *http.Request) {
		if http.SetCookie(w, &http.Cookie{Name: "a", Value: r.Method}); r.URL.Path != "/there" {
			http.Redirect(w, r, "/there", http.StatusSeeOther)
		}
	},
	"a body cut short": func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "10")
		fmt.Fprint(w, "half")
	},
	"a write past the length": func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "4")
		for _, piece := range []string{"ab", "too long", "cd"} {
			fmt.Fprint(w, piece)
		}
	},
	"an abort": func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "half")
		panic(http.ErrAbortHandler)
	},
}

var requests = map[string]func(*http.Request){
	"GET":  func(*http.Request) {},
	"HEAD": func(r *http.Request) { r.Method = http.MethodHead },
	"POST": func(r *http.Request) {
		r.Method, r.Body, r.ContentLength = http.MethodPost, io.NopCloser(strings.NewReader("body")), 4
		r.Header = http.Header{"Accept-Encoding": {"gzip"}, "User-Agent": {"own"}, "Traceparent": {"00-1"}}
	},
	"PUT with trailers": func(r *http.Request) {
		r.Method, r.Body, r.Trailer = http.MethodPut, io.NopCloser(strings.NewReader("body")), http.Header{"Sum": {"3"}}
	},
}

// observe tells all that a caller can see, but for the date and for whether the answer came in chunks.
func observe(ctx context.Context, client *http.Client, url string, shape func(*http.Request)) string {
	r, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/here?q=1", nil)
	shape(r)
	resp, err := client.Do(r)
	if err != nil {
		return "failed"
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return "failed"
	}
	_, undated := http.ParseTime(resp.Header.Get("Date"))
	resp.Header.Del("Date")
	resp.Header.Del("Content-Length")
	if saw := resp.Header.Get("Saw"); saw != "" {
		resp.Header.Set("Saw", strings.TrimSpace(saw))
	}
	return fmt.Sprintf("%s %v %v %q %v %t", resp.Status, undated, resp.Header, body, resp.Trailer, resp.Uncompressed)
}

func TestHandlersAndClientsActAsUnderNetHTTP(t *testing.T) {
	for name, handler := range handlers {
		plain := httptest.NewServer(handler)
		// net/http's own server panics if it keeps a connection whose full-duplex handler has left the body unread.
		plain.Config.SetKeepAlivesEnabled(name != "control")
		for method, shape := range requests {
			want := observe(t.Context(), plain.Client(), plain.URL, shape)
			res, _ := runAsPlan(t, handler, func(ctx context.Context) (string, error) { return observe(ctx, model, plain.URL, shape), nil })
			if want == "failed" {
				want = "baseline"
			}
			if res.Value != want {
				t.Errorf("%s, to %s:\n got %s\nwant %s", name, method, res.Value, want)
			}
		}
		plain.Close()
	}
}

func TestAnAnswerToHEADHasTheLengthThatItsHandlerGave(t *testing.T) {
	for want, stated := range map[string][]string{"5000000": {"5000000"}, "0": {"0"}, "-1": nil} {
		res, _ := runAsPlan(t, func(w http.ResponseWriter, _ *http.Request) { w.Header()["Content-Length"] = stated }, func(ctx context.Context) (string, error) {
			r, _ := http.NewRequestWithContext(ctx, http.MethodHead, "http://model", nil)
			resp, err := model.Do(r)
			if err != nil {
				return "", err
			}
			return fmt.Sprint(resp.ContentLength), resp.Body.Close()
		})
		if res.Value != want {
			t.Errorf("the length is %s, want %s", res.Value, want)
		}
	}
}

func TestAPlanCannotIgnoreABodyThatWasNotCarried(t *testing.T) {
	notGzip := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		fmt.Fprint(w, "plain")
	}
	for _, size := range []int{1, MaxBody + 1} {
		res, _ := runAsPlan(t, notGzip, func(ctx context.Context) (string, error) {
			return observe(ctx, model, "http://model", func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader(strings.Repeat("x", size))) }), nil
		})
		if res.Value != "baseline" {
			t.Errorf("a request of %d bytes: the reply is %q", size, res.Value)
		}
	}
}

func TestAStatusUnder200IsNoAnswer(t *testing.T) {
	for _, code := range []int{-1, 0, 99, http.StatusSwitchingProtocols} {
		res, err := callAsPlan(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "the model failed", code) }, "")
		if res.Value != "baseline" || err == nil || !strings.Contains(err.Error(), "the model failed") {
			t.Errorf("status %d: got %q, %v", code, res.Value, err)
		}
	}
}
