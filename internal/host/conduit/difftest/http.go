package difftest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
)

// site is an HTTP backend as its caller sees it.
type site struct {
	*http.Client
	url string
}

func (s site) request(method string, body io.Reader) *http.Request {
	return must(http.NewRequest(method, s.url, body))
}

// tell makes a request, and describes all of its answer.
func (s site) tell(r *http.Request) string {
	resp, err := s.Do(r)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if len(body) > 1000 {
		body = fmt.Appendf(nil, "%x", sha256.Sum256(body))
	}
	return fmt.Sprintf("%s %s %v %q %v %v", resp.Proto, resp.Status, resp.Header, body, resp.Trailer, err)
}

func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	_, _ = w.Write(body)
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func httpCases(h2 bool) map[string]scenario {
	against := func(handler http.HandlerFunc, talk func(site) string) scenario {
		return func(t *testing.T, via Via) string {
			var protocols http.Protocols
			protocols.SetHTTP1(!h2)
			protocols.SetUnencryptedHTTP2(h2)
			l := listen(t)
			server := &http.Server{Handler: handler, Protocols: &protocols, ReadHeaderTimeout: patience}
			go func() { _ = server.Serve(l) }()
			defer server.Close()
			client := &http.Client{Timeout: patience, Transport: &http.Transport{Protocols: &protocols, ExpectContinueTimeout: patience}}
			defer client.CloseIdleConnections()
			return talk(site{client, "http://" + via(t, l.Addr().String(), h2) + "/a%2Fb//c?x=1;y=%zz"})
		}
	}
	cancelled := make(chan struct{}, 2)
	return map[string]scenario{
		"headers and trailers": against(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			w.Header()["Set-Cookie"], w.Header()["Content-Type"] = []string{"a=1", "b=2"}, nil
			w.Header().Set("Trailer", "Sum")
			fmt.Fprint(w, r.Proto, r.Host, r.RequestURI, r.Header, r.Trailer, string(body))
			w.Header().Set("Sum", "7")
		}, func(s site) string {
			r := s.request(http.MethodPost, io.MultiReader(strings.NewReader("body")))
			r.Header = http.Header{"X-Forwarded-For": {"10.0.0.1"}, "Proxy-Authorization": {"x"}, "Ebbing": {"1", "2"}, "User-Agent": nil}
			r.Trailer = http.Header{"Sum": {"3"}}
			return s.tell(r)
		}),
		"answers with no body": against(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Length", "5")
			w.WriteHeader(http.StatusEarlyHints)
			w.WriteHeader(map[string]int{"HEAD": 200, "GET": 304, "PUT": 204}[r.Method])
		}, func(s site) string {
			return s.tell(s.request("HEAD", nil)) + s.tell(s.request("GET", nil)) + s.tell(s.request("PUT", nil))
		}),
		"a large body after 100 Continue": against(echo, func(s site) string {
			r := s.request(http.MethodPost, bytes.NewReader(noise(6<<20)))
			r.Header.Set("Expect", "100-continue")
			return s.tell(r)
		}),
		"many at once": against(echo, func(s site) string {
			return crowd(100, 5, func() string { return s.tell(s.request(http.MethodPost, bytes.NewReader(noise(10_000)))) })
		}),
		"a backend that closes after each answer": against(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Connection", "close")
		}, func(s site) string {
			return crowd(1, 20, func() string { defer s.CloseIdleConnections(); return s.tell(s.request(http.MethodGet, nil)) })
		}),
		"a backend that breaks off before it answers": against(func(http.ResponseWriter, *http.Request) {
			panic(http.ErrAbortHandler)
		}, func(s site) string { return s.tell(s.request(http.MethodPost, nil)) }),
		"a backend that breaks off in its answer": against(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, "half")
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}, func(s site) string { return s.tell(s.request(http.MethodPost, nil)) }),
		"both directions in lockstep": against(func(w http.ResponseWriter, r *http.Request) {
			control := http.NewResponseController(w)
			_ = control.EnableFullDuplex()
			for control.Flush() == nil {
				if _, err := io.CopyN(w, r.Body, 1); err != nil {
					return
				}
			}
		}, lockstep),
		"cancellation": against(func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			if happens(r.Context().Done()) {
				cancelled <- struct{}{}
			}
		}, func(s site) string {
			ctx, cancel := context.WithCancel(context.Background())
			resp, err := s.Do(s.request(http.MethodGet, nil).WithContext(ctx))
			if cancel(); err != nil {
				return err.Error()
			}
			defer resp.Body.Close()
			return fmt.Sprint("the backend heard: ", happens(cancelled))
		}),
	}
}

// lockstep sends each byte only once the one before has come back.
func lockstep(s site) string {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	body, more := io.Pipe()
	defer more.Close()
	context.AfterFunc(ctx, func() { _ = more.CloseWithError(ctx.Err()) })
	resp, err := s.Do(s.request(http.MethodPost, body))
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	var heard strings.Builder
	for _, b := range []byte("in turn") {
		_, _ = more.Write([]byte{b})
		_, _ = io.CopyN(&heard, resp.Body, 1)
	}
	return heard.String()
}
