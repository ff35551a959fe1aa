package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// The files in Config.CertDir, named as in a Kubernetes TLS secret.
const (
	CAFile   = "ca.crt"
	CertFile = "tls.crt"
	KeyFile  = "tls.key"
)

// reloadEvery is how stale the certificates used in a handshake may be.
const reloadEvery = time.Second

// tlsConfig serves both ends of a connection. It is nil when TLS is off.
func (c Config) tlsConfig(want []Role) (*tls.Config, error) {
	if c.CertDir == "" {
		return nil, nil
	}
	folder := folderAt(c.CertDir)
	if _, err := folder.current(time.Now()); err != nil {
		return nil, err
	}
	own := func() (*tls.Certificate, error) {
		id, err := folder.current(time.Now())
		if err != nil {
			return nil, err
		}
		return &id.cert, nil
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return own() },
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return own() },
		// The built-in checks cannot reload their roots, and insist on host names, which replicas
		// that come and go do not have. VerifyConnection takes their place at both ends.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			id, err := folder.current(time.Now())
			if err != nil {
				return err
			}
			if err := id.verify(state.PeerCertificates); err != nil {
				return err
			}
			return checkRoles(state, want)
		},
	}, nil
}

// identity is the content of a certificate folder at one moment.
type identity struct {
	cert  tls.Certificate
	roots *x509.CertPool
}

func loadIdentity(dir string) (*identity, error) {
	cert, err := tls.LoadX509KeyPair(filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile))
	if err != nil {
		return nil, err
	}
	ca, err := os.ReadFile(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	id := &identity{cert: cert, roots: x509.NewCertPool()}
	if !id.roots.AppendCertsFromPEM(ca) {
		return nil, errors.New(CAFile + " holds no PEM certificate")
	}
	return id, nil
}

func (id *identity) verify(chain []*x509.Certificate) error {
	if len(chain) == 0 {
		return errors.New("the peer sent no certificate")
	}
	options := x509.VerifyOptions{
		Roots:         id.roots,
		Intermediates: x509.NewCertPool(),
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	_, err := chain[0].Verify(options)
	return err
}

// certFolder remembers the last good identity in a folder, so that a rotation caught half way,
// or a bad one, breaks nothing.
type certFolder struct {
	dir string

	mu     sync.Mutex
	good   *identity
	readAt time.Time
}

// folders maps a path to its *certFolder. Config is a plain value, so the memory lives here.
var folders sync.Map

func folderAt(dir string) *certFolder {
	folder, _ := folders.LoadOrStore(dir, &certFolder{dir: dir})
	return folder.(*certFolder)
}

func (f *certFolder) current(now time.Time) (*identity, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.good != nil && now.Sub(f.readAt) < reloadEvery {
		return f.good, nil
	}
	f.readAt = now
	switch id, err := loadIdentity(f.dir); {
	case err == nil:
		f.good = id
	case f.good == nil:
		return nil, fmt.Errorf("certificates in %s: %w", f.dir, err)
	default:
		slog.Warn("keeping the previous certificates", "dir", f.dir, "error", err)
	}
	return f.good, nil
}
