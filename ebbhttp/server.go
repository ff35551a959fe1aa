// Package ebbhttp is Ebb for services that speak HTTP: Middleware for baseline requests, Register
// to serve a handler as extra work, and Stage to call one from a plan.
//
// Extra work never arrives on the HTTP port. It travels to the gate's own port, one whole request
// and one whole response at a time, so it cannot stream.
package ebbhttp

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/gate"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// ExtraHeader is set to "1" on a request that is extra work, for a backend's logs.
	ExtraHeader = headerPrefix + "Extra"

	headerPrefix = "Ebb-"
)

// Middleware tells g of each baseline request, so that extra work gives way to it. It drops the
// caller's Ebb-* headers, which anyone could have written. Extra work passes through untouched, so
// one wrapped handler may serve both kinds.
func Middleware(g *gate.Gate, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if gate.IsExtra(r.Context()) {
			next.ServeHTTP(w, r)
			return
		}
		call := g.Baseline()
		defer call.End()
		next.ServeHTTP(w, withoutEbbHeaders(r))
	})
}

// withoutEbbHeaders copies r only if it has to change.
func withoutEbbHeaders(r *http.Request) *http.Request {
	clean := r
	for name := range r.Header {
		if strings.HasPrefix(name, headerPrefix) {
			if clean == r {
				clean = r.Clone(r.Context())
			}
			delete(clean.Header, name)
		}
	}
	return clean
}

// Register serves handler as extra work on g. A handler that computes must call gate.Yield with
// the request's context between slices. An answer of 429 or 5xx fails the call, so that a server
// which errs quickly is not taken for a fast one.
func Register(g *gate.Gate, handler http.Handler) {
	pb.RegisterTunnelServer(g, tunnel{handler: handler})
}

type tunnel struct {
	pb.UnimplementedTunnelServer
	handler http.Handler
}

func (t tunnel) RoundTrip(ctx context.Context, in *pb.TunnelRequest) (*pb.TunnelResponse, error) {
	r, err := unpackRequest(ctx, in)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	r.Header.Set(ExtraHeader, "1")
	w := recorder{header: http.Header{}}
	t.handler.ServeHTTP(&w, r)
	code := cmp.Or(w.status, http.StatusOK)
	switch {
	case w.overflowed:
		return nil, status.Error(codes.ResourceExhausted, ErrBodyTooLarge.Error())
	case code == http.StatusTooManyRequests || code >= http.StatusInternalServerError:
		return nil, status.Errorf(codes.Unavailable, "%d %s: %.200q", code, http.StatusText(code), w.body.Bytes())
	}
	return &pb.TunnelResponse{Status: int32(code), Headers: packHeader(w.header), Body: w.body.Bytes()}, nil
}

func unpackRequest(ctx context.Context, in *pb.TunnelRequest) (*http.Request, error) {
	target, err := url.ParseRequestURI(in.GetTarget())
	if err != nil {
		return nil, err
	}
	r, err := http.NewRequestWithContext(ctx, in.GetMethod(), "/", bytes.NewReader(in.GetBody()))
	if err != nil {
		return nil, err
	}
	r.URL, r.RequestURI, r.Host, r.Header = target, in.GetTarget(), in.GetHost(), unpackHeader(in.GetHeaders())
	return r, nil
}

// recorder is a ResponseWriter that keeps the whole response, up to MaxBody.
type recorder struct {
	header     http.Header
	status     int
	body       bytes.Buffer
	overflowed bool
}

func (w *recorder) Header() http.Header { return w.header }

func (w *recorder) WriteHeader(code int) {
	if w.status == 0 && code >= http.StatusOK {
		w.status = code
	}
}

func (w *recorder) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.overflowed = w.overflowed || w.body.Len()+len(p) > MaxBody; w.overflowed {
		return 0, ErrBodyTooLarge
	}
	return w.body.Write(p)
}
