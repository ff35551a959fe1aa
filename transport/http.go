package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/internal/base/rebinding"
)

const (
	maxHeaderBytes = 32 << 10
	// requestTimeout bounds how long a caller may take to send a whole request.
	requestTimeout = 30 * time.Second
	idleTimeout    = 2 * time.Minute
)

// HTTPServer returns an HTTP server and the listener to serve it on. Under TLS a caller may come
// without a certificate, as a kubelet's probe does, so every other route must be behind Require.
// Writes that another site's page makes a browser send are refused, and on loopback alone so is any Host but localhost or an address.
func (c Config) HTTPServer(addr string, handler http.Handler) (*http.Server, net.Listener, error) {
	secure, err := c.tlsConfig(nil)
	if err != nil {
		return nil, nil, err
	}
	l, err := c.listenTCP(addr)
	if err != nil {
		return nil, nil, err
	}
	server := &http.Server{
		Handler:           http.NewCrossOriginProtection().Handler(c.screen(handler)),
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       requestTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		Protocols:         new(http.Protocols),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	if secure == nil {
		return server, wrapping{newCrowd(l, OpenFiles()), func(conn net.Conn) net.Conn { return halfClosing{c.timeHeaders(conn), conn.(*guest)} }}, nil
	}
	verify := secure.VerifyConnection
	secure.NextProtos = []string{"h2", "http/1.1"}
	secure.ClientAuth = tls.RequestClientCert
	secure.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		return verify(state)
	}
	if err := c.serveHTTP2OverTLS(server); err != nil {
		return nil, nil, errors.Join(err, l.Close())
	}
	return server, wrapping{newCrowd(l, OpenFiles()), func(conn net.Conn) net.Conn { return tls.Server(c.underTLS(conn, secure)) }}, nil
}

// halfClosing lets net/http deliver its refusal of a request that it has not read.
type halfClosing struct {
	net.Conn
	tcp *guest
}

func (h halfClosing) CloseWrite() error { return h.tcp.CloseWrite() }

// serveHTTP2OverTLS puts timedHeaders above TLS, where net/http's own HTTP/2 takes nothing but a *tls.Conn.
//
//nolint:staticcheck // What replaces these functions cannot do that.
func (c Config) serveHTTP2OverTLS(server *http.Server) error {
	h2 := new(http2.Server)
	if err := http2.ConfigureServer(server, h2); err != nil {
		return err
	}
	server.TLSNextProto[http2.NextProtoTLS] = func(_ *http.Server, conn *tls.Conn, handler http.Handler) {
		// This handler gives each request the connection's TLS state, whatever scheme it claims.
		ctx := handler.(interface{ BaseContext() context.Context }).BaseContext()
		h2.ServeConn(c.timeHeaders(conn), &http2.ServeConnOpts{Context: ctx, Handler: handler, BaseConfig: server})
	}
	return nil
}

// screen refuses long headers, on which net/http allows some slack, and a Host that DNS rebinding could have brought here.
func (c Config) screen(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case headerBytes(r) > maxHeaderBytes:
			http.Error(w, "the headers are over 32 KiB", http.StatusRequestHeaderFieldsTooLarge)
		case c.onlyLoopback() && rebinding.Possible(r.Host):
			http.Error(w, fmt.Sprintf("the Host %.100q is neither localhost nor an address: use one of those, or give this server --certs or --insecure", r.Host), http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func headerBytes(r *http.Request) int {
	size := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(": \r\n") + len(value)
		}
	}
	return size
}

// Require answers 403 to a caller that has none of the roles. Without TLS every caller has every role.
func Require(next http.Handler, roles ...Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil {
			if err := checkRoles(*r.TLS, roles); err != nil {
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
