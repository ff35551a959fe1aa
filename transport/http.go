package transport

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	maxHeaderBytes = 32 << 10
	// requestTimeout bounds how long a caller may take to send a whole request.
	requestTimeout = 30 * time.Second
	idleTimeout    = 2 * time.Minute
)

// HTTPServer returns an HTTP server and the listener to serve it on. Under TLS a caller may come
// without a certificate, as a kubelet's probe does, so every other route must be behind Require.
// Writes that another site's page makes a browser send are refused.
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
		Handler:           http.NewCrossOriginProtection().Handler(handler),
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
		return server, l, nil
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
	return server, tls.NewListener(l, secure), nil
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
