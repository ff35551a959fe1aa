//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/transport"
)

// One server is both models, and answers with all that it was sent. So two answers are equal only if
// the server got the same call, and the caller got the same answer back.
func TestAPlansCallThroughAFrontAndAProxyIsBaselines(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const config = `
pools: {model: {kind: opportunistic}}
plans: {better: {uses: {model: 1ms}, mode: live}}
endpoints: {home: {cutoff: 3s, allow_slower_p99: true}}
`
	for name, c := range map[string]struct {
		scheme string
		serve  func(*testing.T) string
		call   variedCall
	}{"HTTP1": {"http", serveHTTPEcho, variedHTTP(false)}, "HTTP2": {"http", serveHTTPEcho, variedHTTP(true)}, "gRPC": {"grpc", serveGRPCEcho, variedGRPC}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			at, backend := startPilot(t, writeFile(t, "ebb.yaml", config), transport.Config{}), c.scheme+"://"+c.serve(t)
			spawnReplicas(t, 1, backend, at.Relay)
			_, front := spawnFront(t, backend, at.Relay)
			for seed := range uint64(60) {
				got := map[string]string{}
				eventually(t, "both answers", func() bool {
					label, answer := c.call(t, front.Listen, rand.New(rand.NewPCG(seed, 0)), len(got) == 0)
					got[label] = answer
					return len(got) == 2
				})
				if got["baseline"] != got["enhanced"] {
					t.Fatalf("call %d:\nbaseline %s\nenhanced %s", seed, got["baseline"], got["enhanced"])
				}
			}
		})
	}
}

// variedCall makes a random call, and returns its label and all else that came back.
type variedCall func(t *testing.T, addr string, rnd *rand.Rand, exclude bool) (label, answer string)

func oneOf[T any](rnd *rand.Rand, choices ...T) T { return choices[rnd.IntN(len(choices))] }

func variedBody(rnd *rand.Rand) []byte {
	return bytes.Repeat([]byte{byte(rnd.Int()), 0, '\n'}, oneOf(rnd, 0, 1, 2000, 40_000))
}

// meaning leaves out Ebb's fields, and those that only say how one hop carries a message.
func meaning[M ~map[string][]string](fields M) string {
	kept := maps.Clone(fields)
	maps.DeleteFunc(kept, func(name string, _ []string) bool {
		name = strings.ToLower(name)
		return strings.HasPrefix(name, "ebb-") || slices.Contains([]string{"content-length", "date", "te", "grpc-accept-encoding"}, name)
	})
	return fmt.Sprintf("%q", map[string][]string(kept))
}

func serveHTTPEcho(t *testing.T) string {
	l, server := must(net.Listen("tcp", "127.0.0.1:0")), &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header()["Set-Cookie"], w.Header()["Content-Type"] = []string{"a=1", "b=2"}, r.Header["Accept"]
		w.Header()["Content-Encoding"], w.Header()["Echo"] = r.Header["Accept-Encoding"], r.Header["X-List"]
		if len(r.Trailer) > 0 {
			w.Header().Set("Trailer", "Cost")
			defer w.Header().Set("Cost", "1")
		}
		w.WriteHeader(http.StatusOK + len(r.RequestURI)%3)
		fmt.Fprintf(w, "%s %s %s %s %x %s", r.Method, r.Host, r.RequestURI, meaning(r.Header), sha256.Sum256(body), meaning(r.Trailer))
	})}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { server.Close() })
	return l.Addr().String()
}

var variedHeaders = http.Header{
	"Accept": {"a/b"}, "Accept-Encoding": {"gzip"}, "Authorization": {"Bearer x"}, "Content-Encoding": {"gzip"}, "Content-Type": {"text/csv"},
	"Cookie": {"a=1; b=2"}, "Empty": {""}, "Forwarded": {"for=192.0.2.1"}, "Proxy-Authorization": {"Basic eA=="}, "Range": {"bytes=0-"},
	"Traceparent": {"00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"}, "User-Agent": {"tv-app/2"}, "Te": {"trailers"},
	"X-Forwarded-For": {"192.0.2.1", "192.0.2.2"}, "X-Forwarded-Proto": {"https"}, "X-List": {"b", "a, c", "caf\xe9"},
}

func variedHTTP(http2 bool) variedCall {
	return func(t *testing.T, addr string, rnd *rand.Rand, exclude bool) (string, string) {
		via := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true}
		via.Protocols.SetHTTP1(!http2)
		via.Protocols.SetUnencryptedHTTP2(http2)
		defer via.CloseIdleConnections()
		target := oneOf(rnd, scorePath, "/test.Model/%53core", "/test.Model%2FScore") + oneOf(rnd, "", "?", "?a=1&a=%zz;b", "?next=//x/../y+z")
		r := must(http.NewRequest(http.MethodPost, "http://"+addr+target, bytes.NewReader(variedBody(rnd))))
		r.Host, r.Header = oneOf(rnd, "", "kids.shop.example", "[::1]:81"), http.Header{"User-Agent": nil, "Ebb-Exclude": {fmt.Sprint(exclude)}}
		for _, name := range slices.Sorted(maps.Keys(variedHeaders)) {
			if rnd.IntN(3) == 0 {
				r.Header[name] = variedHeaders[name]
			}
		}
		if rnd.IntN(2) == 0 && r.Host != "kids.shop.example" { // With a name, an Origin on loopback may be a page's, by DNS rebinding.
			r.Header.Set("Origin", "http://"+cmp.Or(r.Host, addr))
		}
		if rnd.IntN(3) == 0 && r.ContentLength > 0 {
			r.ContentLength, r.Trailer = -1, oneOf(rnd, nil, http.Header{"Sum": {"7"}})
		}
		resp, err := via.RoundTrip(r)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		body := must(io.ReadAll(resp.Body))
		return resp.Header.Get("Ebb-Label"), fmt.Sprintf("%s; answer %d %s %s", body, resp.StatusCode, meaning(resp.Header), meaning(resp.Trailer))
	}
}

func serveGRPCEcho(t *testing.T) string {
	l, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "test.Model", Methods: []grpc.MethodDesc{{MethodName: "Score",
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var in wrapperspb.BytesValue
			err := decode(&in)
			md, _ := metadata.FromIncomingContext(ctx)
			_, _ = grpc.SetHeader(ctx, metadata.MD{"echo": md["x-list"]}), grpc.SetTrailer(ctx, metadata.MD{"echo-bin": md["x-bin"]})
			return wrapperspb.String(fmt.Sprintf("%s %x", meaning(md), sha256.Sum256(in.GetValue()))), err
		}}}}, nil)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	return l.Addr().String()
}

func variedGRPC(t *testing.T, addr string, rnd *rand.Rand, exclude bool) (string, string) {
	conn := must(grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithUserAgent(oneOf(rnd, "tv-app/2", "shop")), grpc.WithAuthority(oneOf(rnd, addr, "kids.shop.example"))))
	defer conn.Close()
	md := metadata.Pairs("ebb-exclude", fmt.Sprint(exclude))
	for _, pair := range [][]string{{"x-list", "b", "a, c"}, {"x-bin", "\x00\xff,", ""}, {"authorization", "Bearer x"}, {"cookie", "a=1; b=2"}, {"empty", ""}, {"grpc-trace-bin", "\x00\x01"}, {"x-forwarded-for", "192.0.2.1"}} {
		if rnd.IntN(2) == 0 {
			md[pair[0]] = pair[1:]
		}
	}
	var out wrapperspb.StringValue
	var header, trailer metadata.MD
	how := oneOf[grpc.CallOption](rnd, grpc.EmptyCallOption{}, grpc.UseCompressor("gzip"), grpc.CallContentSubtype("proto"))
	if err := conn.Invoke(metadata.NewOutgoingContext(t.Context(), md), scorePath, wrapperspb.Bytes(variedBody(rnd)), &out, how, grpc.Header(&header), grpc.Trailer(&trailer)); err != nil {
		t.Fatal(err)
	}
	return strings.Join(header["ebb-label"], ""), fmt.Sprintf("%s; answer %s %s", out.GetValue(), meaning(header), meaning(trailer))
}
