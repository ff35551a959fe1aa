package agent

import (
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/lanternfeed/ebb/transport"
)

// Port is where applications reach an agent. It has the limits of every other HTTP port.
type Port struct {
	net.Listener
	server *http.Server
	routes *http.ServeMux
}

// Listen opens a Port on loopback.
func Listen(addr string) (*Port, error) {
	routes := http.NewServeMux()
	server, l, err := transport.Config{}.HTTPServer(addr, routes)
	if err != nil {
		return nil, err
	}
	server.Protocols.SetUnencryptedHTTP2(false) // A delivery needs a connection to itself.
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) }
	return &Port{l, server, routes}, nil
}

type connKey struct{}

// Accept implements net.Listener.
func (p *Port) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &appConn{Conn: conn, socket: transport.SocketOf(conn)}, nil
}

// Server returns the server that must serve p.
func (a *Agent) Server(p *Port) *http.Server {
	p.routes.HandleFunc("GET /v1/session", a.serveSession)
	p.routes.Handle("/v1/outcomes", a.outcomeHandler(a.client.RecordNamed))
	screened := p.server.Handler
	p.server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A call's path, Host and Origin are for its model to judge. No web page can know the id of a scope.
		if call, isCall := strings.CutPrefix(strings.TrimPrefix(r.RequestURI, "http://"+r.Host), callsPath); isCall {
			a.serveCall(w, r, call)
		} else {
			screened.ServeHTTP(w, r)
		}
	})
	return p.server
}
