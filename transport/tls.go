package transport

import (
	"crypto/tls"
	"time"
)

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
			if _, err := id.verify(state.PeerCertificates, time.Now()); err != nil {
				return err
			}
			return checkRoles(state, want)
		},
	}, nil
}
