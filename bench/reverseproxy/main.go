// Reverseproxy is the rejected design for ebb front: net/http's server and reverse proxy around ebb.Do.
// It has only the path of a request that attempts nothing, so its time is the least that the design could take.
// See journal/front-reads-along.md.
//
//	reverseproxy LISTEN http://HOST:PORT|grpc://HOST:PORT
package main

import (
	"bytes"
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"os"
	"strings"

	"github.com/lanternfeed/ebb"
)

type racer struct {
	client   *ebb.Client
	baseline http.RoundTripper
}

func (t racer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body != nil { // A plan would need its own copy.
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return nil, err
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	res, err := ebb.Do(r.Context(), t.client, ebb.Request{Endpoint: "home", User: r.Header.Get("Ebb-User")},
		func(context.Context) (*http.Response, error) { return t.baseline.RoundTrip(r) }, nil)
	if err == nil {
		res.Value.Header.Set("Ebb-Label", string(res.Label))
	}
	return res.Value, err
}

func main() {
	client, err := ebb.New(ebb.FromEnv())
	if err != nil {
		log.Fatal(err)
	}
	scheme, backend, _ := strings.Cut(os.Args[2], "://")
	protocols := new(http.Protocols)
	protocols.SetHTTP1(scheme == "http")
	protocols.SetUnencryptedHTTP2(scheme == "grpc")
	server := http.Server{Addr: os.Args[1], Protocols: protocols, Handler: &httputil.ReverseProxy{
		Transport: racer{client, &http.Transport{Protocols: protocols, DisableCompression: true}},
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", backend },
	}}
	log.Fatal(server.ListenAndServe())
}
