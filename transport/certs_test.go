package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// selfSigned is a set whose certificate is its own CA.
func selfSigned(t *testing.T, notAfter time.Time) files {
	public, private, err := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: rand.Text()}, NotAfter: notAfter}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	if err := errors.Join(err, certErr, keyErr); err != nil {
		t.Fatal(err)
	}
	text := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}))
	return files{cert: text, key: string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), ca: text}
}

func (f files) write(t *testing.T, dir string) {
	for name, text := range map[string]string{CertFile: f.cert, KeyFile: f.key, CAFile: f.ca} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyASetThatPeersWouldTakeReplacesAGoodOne(t *testing.T) {
	now := time.Now()
	good, other := selfSigned(t, now.Add(time.Hour)), selfSigned(t, now.Add(time.Hour))
	for name, c := range map[string]struct {
		set   files
		taken bool
	}{
		"another CA":               {other, true},
		"two CAs, with a comment":  {files{good.cert, good.key, other.ca + "# old\n" + good.ca}, true},
		"expired":                  {selfSigned(t, now.Add(-time.Hour)), false},
		"not signed by its ca.crt": {files{other.cert, other.key, good.ca}, false},
		"a second CA cut off":      {files{good.cert, good.key, good.ca + other.ca[:100]}, false},
		"a second CA just begun":   {files{good.cert, good.key, good.ca + other.ca[:7]}, false},
		"an intermediate cut off":  {files{good.cert + other.cert[:100], good.key, good.ca}, false},
	} {
		folder := &certFolder{dir: t.TempDir()}
		good.write(t, folder.dir)
		_, _ = folder.current(now)
		c.set.write(t, folder.dir)
		if id, err := folder.current(now.Add(reloadEvery)); err != nil || (id.from == c.set) != c.taken {
			t.Errorf("%s: want it taken: %v (%v)", name, c.taken, err)
		}
		// At a start there is no other set, and baseline must be served.
		fresh := Config{CertDir: folder.dir}
		if valid, loaded := fresh.Validate(), fresh.Load(); (valid == nil) != c.taken || loaded != nil {
			t.Errorf("%s: at a start, Validate gives %v and Load %v", name, valid, loaded)
		}
	}
}

func TestEveryCertificateHasAName(t *testing.T) {
	for want, cert := range map[string]*x509.Certificate{
		"bob":           {Subject: pkix.Name{CommonName: "bob"}, DNSNames: []string{"ops.example"}},
		"bob@a.example": {EmailAddresses: []string{"bob@a.example"}},
		"ops.example":   {Subject: pkix.Name{CommonName: " "}, DNSNames: []string{"ops.example"}},
		"serial FF":     {SerialNumber: big.NewInt(255)},
	} {
		caller := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: credentials.TLSInfo{State: tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}}}})
		if got := Name(caller); got != want {
			t.Errorf("the name is %q, want %q", got, want)
		}
	}
}
