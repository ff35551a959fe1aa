package transport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"sync"
	"time"
)

// recheckEvery is how long a connection may outlive its peer's certificate.
const recheckEvery = 5 * time.Second

// lapsing is a connection beneath TLS. It closes once its peer's certificate would be refused: that
// has expired, or its CA has been taken out. A peer with a renewed one connects again.
type lapsing struct {
	net.Conn
	folder *certFolder
	every  time.Duration
	lapse  func() // in place of a close, if set

	mu    sync.Mutex
	timer *time.Timer
	ended bool
}

// underTLS returns what to run TLS over and with, in place of conn and shared.
func (c Config) underTLS(conn net.Conn, shared *tls.Config) (net.Conn, *tls.Config) {
	l := &lapsing{Conn: conn, folder: folderAt(c.CertDir), every: cmp.Or(c.haste, recheckEvery), ended: c.patient}
	own := shared.Clone()
	own.VerifyConnection = func(state tls.ConnectionState) error {
		err := shared.VerifyConnection(state)
		if err == nil && len(state.PeerCertificates) > 0 {
			l.watch(state.PeerCertificates, nil, time.Time{})
		}
		return err
	}
	return wrapped{l, conn}, own
}

// watch looks at the chain again later. It is known to be good until then, against the roots of checked.
func (l *lapsing) watch(chain []*x509.Certificate, checked *identity, until time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return
	}
	l.timer = time.AfterFunc(l.every, func() {
		now := time.Now()
		id, err := l.folder.current(now)
		if err == nil && (id != checked || now.After(until)) {
			until, err = id.verify(chain, now)
		}
		if err == nil {
			l.watch(chain, id, until)
			return
		}
		if l.lapse != nil {
			l.lapse()
			return
		}
		slog.Warn("closing a connection whose certificate has lapsed", "peer", l.RemoteAddr(), "name", nameOn(chain[0]), "error", err)
		_ = l.Close()
	})
}

func (l *lapsing) stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended = true; l.timer != nil {
		l.timer.Stop()
	}
}

func (l *lapsing) Close() error {
	l.stop()
	return l.Conn.Close()
}

// OnLapse calls lapse once the certificate of a connection from ListenRaw, which has passed Check, would be refused.
// It does nothing without TLS. stop must be called when the connection ends.
func (c Config) OnLapse(conn net.Conn, lapse func()) (stop func()) {
	secure, ok := conn.(*tls.Conn)
	if !ok || c.CertDir == "" {
		return func() {}
	}
	l := &lapsing{Conn: conn, folder: folderAt(c.CertDir), every: cmp.Or(c.haste, recheckEvery), lapse: lapse}
	l.watch(secure.ConnectionState().PeerCertificates, nil, time.Time{})
	return l.stop
}

// CarriesBaseline lets a connection from Listen outlive its peer's certificate, since a close would fail the calls on it.
func CarriesBaseline(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		if w, ok := secure.NetConn().(wrapped); ok {
			w.Conn.(*lapsing).stop()
		}
	}
}
