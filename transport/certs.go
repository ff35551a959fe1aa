package transport

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// files is the content of a certificate folder at one moment.
type files struct{ cert, key, ca string }

func readFiles(dir string) (files, error) {
	cert, certErr := os.ReadFile(filepath.Join(dir, CertFile))
	key, keyErr := os.ReadFile(filepath.Join(dir, KeyFile))
	ca, caErr := os.ReadFile(filepath.Join(dir, CAFile))
	return files{string(cert), string(key), string(ca)}, cmp.Or(certErr, keyErr, caErr)
}

// identity is what a set of files holds.
type identity struct {
	from  files
	cert  tls.Certificate
	chain []*x509.Certificate
	roots *x509.CertPool
}

func parseIdentity(from files) (*identity, error) {
	cert, err := tls.X509KeyPair([]byte(from.cert), []byte(from.key))
	if err != nil {
		return nil, err
	}
	id := &identity{from: from, cert: cert, roots: x509.NewCertPool()}
	if id.chain, err = x509.ParseCertificates(bytes.Join(cert.Certificate, nil)); err != nil {
		return nil, fmt.Errorf("%s: %w", CertFile, err)
	}
	if !id.roots.AppendCertsFromPEM([]byte(from.ca)) {
		return nil, errors.New(CAFile + " holds no PEM certificate")
	}
	return id, nil
}

// flaw returns why peers with the same ca.crt would refuse the identity, or it them.
func (id *identity) flaw(now time.Time) error {
	if !wholePEM(id.from.ca) || !wholePEM(id.from.cert) {
		return fmt.Errorf("%s or %s has a PEM block that is cut off or damaged", CAFile, CertFile)
	}
	if _, err := id.verify(id.chain, now); err != nil {
		return fmt.Errorf("%s does not pass against %s: %w", CertFile, CAFile, err)
	}
	return nil
}

// wholePEM reports whether every block that text begins can be read. The parsers skip those that cannot.
func wholePEM(text string) bool {
	unread := strings.Count(text, "-----BEGIN")
	block, rest := pem.Decode([]byte(text))
	for ; block != nil; block, rest = pem.Decode(rest) {
		unread--
	}
	return unread == 0 && !bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-"))
}

// verify returns the time until which the chain is good.
func (id *identity) verify(chain []*x509.Certificate, now time.Time) (until time.Time, err error) {
	if len(chain) == 0 {
		return until, errors.New("the peer sent no certificate")
	}
	options := x509.VerifyOptions{
		Roots:         id.roots,
		Intermediates: x509.NewCertPool(),
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
		CurrentTime:   now,
	}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	paths, err := chain[0].Verify(options)
	if err != nil {
		return until, err
	}
	return slices.MinFunc(paths[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter, nil
}

// certFolder remembers the last good identity in a folder, so that a rotation caught half way,
// or a bad one, breaks nothing.
type certFolder struct {
	dir string

	mu     sync.Mutex
	inUse  *identity
	readAt time.Time
	warned *files
}

// folders maps a path to its *certFolder. Config is a plain value, so the memory lives here.
var folders sync.Map

func folderAt(dir string) *certFolder {
	folder, _ := folders.LoadOrStore(dir, &certFolder{dir: dir})
	return folder.(*certFolder)
}

// current takes a flawed identity only for want of a better, so that a process that also serves baseline can start.
func (f *certFolder) current(now time.Time) (*identity, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.inUse != nil && now.Sub(f.readAt) < reloadEvery {
		return f.inUse, nil
	}
	f.readAt = now
	read, err := readFiles(f.dir)
	if f.inUse != nil && read == f.inUse.from {
		return f.inUse, nil
	}
	var id *identity
	if err == nil {
		if id, err = parseIdentity(read); err == nil {
			err = id.flaw(now)
		}
	}
	switch {
	case err == nil:
		f.inUse, f.warned = id, nil
	case id != nil && (f.inUse == nil || f.inUse.flaw(now) != nil):
		f.inUse = id
		slog.Warn("peers may refuse these certificates until they are replaced", "dir", f.dir, "error", err)
	case f.inUse == nil:
		return nil, f.explain(err)
	case f.warned == nil || *f.warned != read:
		f.warned = &read
		slog.Warn("keeping the previous certificates", "dir", f.dir, "error", err)
	}
	return f.inUse, nil
}

func (f *certFolder) explain(err error) error {
	return fmt.Errorf("certificates in %s: %w", f.dir, err)
}
