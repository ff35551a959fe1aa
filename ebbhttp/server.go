// Package ebbhttp is Ebb for services that speak HTTP: Middleware for baseline requests, Register
// to serve a handler as extra work, and Stage to call one from a plan.
//
// Extra work never arrives on the HTTP port. It travels to the gate's own port, one whole request
// and one whole response at a time, so it cannot stream.
package ebbhttp

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/wire/upgrade"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// ExtraHeader is set to "1" on a request that is extra work, for a backend's logs.
	ExtraHeader = headerPrefix + "Extra"

	headerPrefix = "Ebb-"
)

// Middleware tells g of each baseline request, so that extra work gives way to it. It drops the
// caller's Ebb-* headers, which anyone could have written. Extra work passes through untouched, so
// one wrapped handler may serve both kinds. A request for a WebSocket or a tunnel is not counted, since it
// may idle for hours, and to see it open Middleware would have to hide its ResponseWriter's own methods.
// Put it inside an h2c handler, or a whole connection counts as one request.
func Middleware(g *gate.Gate, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if gate.IsExtra(r.Context()) {
			next.ServeHTTP(w, r)
			return
		}
		if !upgrade.Asked(r.Method, r.Header) {
			defer g.Admit(r.Context()).End()
		}
		clean := withoutEbbHeaders(r)
		if clean != r && r.MultipartForm == nil {
			defer removeUploads(clean)
		}
		next.ServeHTTP(w, clean)
	})
}

// removeUploads does what net/http does only for the request that it made itself.
func removeUploads(r *http.Request) {
	if r.MultipartForm != nil {
		_ = r.MultipartForm.RemoveAll()
	}
}

// withoutEbbHeaders copies r only if it has to change. The copy shares r's Trailer, which reading the body fills.
func withoutEbbHeaders(r *http.Request) *http.Request {
	clean := r
	for name := range r.Header {
		if strings.HasPrefix(name, headerPrefix) {
			if clean == r {
				if r.Trailer == nil && len(r.TransferEncoding) > 0 {
					r.Trailer = http.Header{} // Or net/http would make one for r alone, if trailers come undeclared.
				}
				clean = r.WithContext(r.Context())
				clean.Header = r.Header.Clone()
			}
			delete(clean.Header, name)
		}
	}
	return clean
}

// Register serves handler as extra work on g. A handler that computes must call gate.Yield with
// the request's context between slices. An answer of 429 or 5xx fails the call, so that a server
// which errs quickly is not taken for a fast one. So does 101, or a status under 100.
func Register(g *gate.Gate, handler http.Handler) {
	pb.RegisterTunnelServer(g, tunnel{handler: handler})
}

// noServer stands for the server in a request's context. Middleware takes it to be there, and
// httputil.ReverseProxy reports a broken answer only if it is.
var noServer = new(http.Server)

type tunnel struct {
	pb.UnimplementedTunnelServer
	handler http.Handler
}

func (t tunnel) RoundTrip(ctx context.Context, in *pb.TunnelRequest) (_ *pb.TunnelResponse, err error) {
	ctx, cancel := context.WithCancel(context.WithValue(ctx, http.ServerContextKey, noServer))
	defer cancel()
	r, err := unpackRequest(ctx, in)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	defer func() {
		removeUploads(r)
		if p := recover(); p == http.ErrAbortHandler { //nolint:errorlint // as net/http tests it
			err = status.Error(codes.Aborted, "the handler aborted its answer")
		} else if p != nil {
			panic(p)
		}
	}()
	w := &recorder{request: r, header: http.Header{}}
	t.handler.ServeHTTP(w, r)
	return w.response()
}

// unpackRequest makes the request that net/http's server would, over the connection that the call came by.
func unpackRequest(ctx context.Context, in *pb.TunnelRequest) (*http.Request, error) {
	target, err := url.ParseRequestURI(in.GetTarget())
	if err != nil {
		return nil, err
	}
	from, connected := peer.FromContext(ctx)
	if connected {
		ctx = context.WithValue(ctx, http.LocalAddrContextKey, from.LocalAddr)
	}
	r, err := http.NewRequestWithContext(ctx, in.GetMethod(), "/", bytes.NewReader(in.GetBody()))
	if err != nil {
		return nil, err
	}
	r.URL, r.RequestURI, r.Host = target, in.GetTarget(), in.GetHost()
	r.Header, r.Trailer = unpackHeader(in.GetHeaders()), unpackTrailer(in.GetTrailers())
	r.Header.Set(ExtraHeader, "1")
	switch {
	case r.Trailer != nil:
		r.ContentLength, r.TransferEncoding = -1, []string{"chunked"}
	case r.ContentLength > 0 || r.Method == http.MethodPost || r.Method == http.MethodPut || r.Method == http.MethodPatch:
		r.Header.Set("Content-Length", strconv.Itoa(len(in.GetBody())))
	}
	if connected {
		r.RemoteAddr = from.Addr.String()
		if secure, ok := from.AuthInfo.(credentials.TLSInfo); ok {
			r.TLS = &secure.State
		}
	}
	return r, nil
}
