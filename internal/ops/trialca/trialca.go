// Package trialca is a certificate authority for trials and tests. Its key is a file.
package trialca

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/transport"
)

const (
	keyFile  = "ca.key"
	certKind = "CERTIFICATE"
	caLife   = 5 * 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = time.Hour
)

// CA issues certificate folders beneath its own folder.
type CA struct {
	dir  string
	pair tls.Certificate
	// trusted is all of its ca.crt, which holds two CAs during a change of CA.
	trusted [][]byte
}

// Holder describes one certificate.
type Holder struct {
	// Name is the folder's name, and what the log of changes calls the holder.
	Name  string
	Roles []transport.Role
	// Hosts are names and addresses for HTTP clients, which check them. Ebb's own peers do not.
	Hosts []string
	Life  time.Duration
}

// Open returns the CA in dir. It makes one only if neither of its files is there.
func Open(dir string) (*CA, error) {
	certPath, keyPath := filepath.Join(dir, transport.CAFile), filepath.Join(dir, keyFile)
	if missing(certPath) && missing(keyPath) {
		template := newTemplate("Ebb trial CA", caLife)
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := writePair(certPath, keyPath, template, nil); err != nil {
			return nil, err
		}
	}
	ca := &CA{dir: dir}
	if err := ca.load(certPath, keyPath); err != nil {
		return nil, fmt.Errorf("the CA in %s: %w", dir, err)
	}
	return ca, nil
}

// load signs with whichever certificate the key belongs to.
func (ca *CA) load(certPath, keyPath string) error {
	key, err := os.ReadFile(keyPath)
	if err != nil {
		return err
	}
	if ca.trusted, err = readCerts(certPath); err != nil {
		return err
	}
	err = errors.New(transport.CAFile + " holds no PEM certificate")
	for _, cert := range ca.trusted {
		if ca.pair, err = tls.X509KeyPair(encodePEM(certKind, cert), key); err == nil {
			break
		}
	}
	return err
}

// Issue writes, or renews, the holder's folder and returns its path, for transport.Config.CertDir.
func (ca *CA) Issue(h Holder) (string, error) {
	if !filepath.IsLocal(h.Name) || h.Name != filepath.Base(h.Name) || h.Name == "." {
		return "", fmt.Errorf("name %q cannot be a folder's name", h.Name)
	}
	template := newTemplate(h.Name, h.Life)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	for _, role := range h.Roles {
		template.URIs = append(template.URIs, role.URI())
	}
	for _, host := range h.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	dir := filepath.Join(ca.dir, h.Name)
	if err := writePair(filepath.Join(dir, transport.CertFile), filepath.Join(dir, transport.KeyFile), template, &ca.pair); err != nil {
		return "", err
	}
	return dir, ca.beTrusted(filepath.Join(dir, transport.CAFile))
}

// beTrusted leaves alone a ca.crt that holds this CA, since peers may still need the others in it.
// Any other is replaced, so that a CA which was deleted is trusted no longer.
func (ca *CA) beTrusted(path string) error {
	held, _ := readCerts(path)
	if slices.ContainsFunc(held, func(cert []byte) bool { return bytes.Equal(cert, ca.pair.Leaf.Raw) }) {
		return nil
	}
	return writePEM(path, certKind, ca.trusted...)
}

func newTemplate(name string, life time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             now.Add(-backdate),
		NotAfter:              now.Add(life),
		BasicConstraintsValid: true,
	}
}

// writePair makes a key and its certificate, which signs itself if issuer is nil.
func writePair(certPath, keyPath string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", keyBytes); err != nil {
		return err
	}
	return writePEM(certPath, certKind, cert)
}

func readCerts(path string) (certs [][]byte, err error) {
	text, err := os.ReadFile(path)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certKind {
			certs = append(certs, block.Bytes)
		}
	}
	return certs, err
}

func encodePEM(kind string, blocks ...[]byte) (text []byte) {
	for _, der := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
	}
	return text
}

func writePEM(path, kind string, blocks ...[]byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, encodePEM(kind, blocks...), 0o600)
}

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
