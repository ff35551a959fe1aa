package trialca

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/transport"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func caText(dir string) string {
	return string(must(os.ReadFile(filepath.Join(dir, transport.CAFile))))
}

func TestAChangeOfCAKeepsBothInEveryFolder(t *testing.T) {
	old, dir := must(Open(t.TempDir())), t.TempDir()
	issue := func(name string) string {
		ca := must(Open(dir))
		folder := must(ca.Issue(Holder{Name: name, Life: time.Hour}))
		pair := must(tls.LoadX509KeyPair(filepath.Join(folder, transport.CertFile), filepath.Join(folder, transport.KeyFile)))
		if err := pair.Leaf.CheckSignatureFrom(ca.pair.Leaf); err != nil {
			t.Error(err)
		}
		return folder
	}
	put := func(folder, text string) {
		if err := os.WriteFile(filepath.Join(folder, transport.CAFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	server := issue("server")
	both := caText(old.dir) + caText(dir)

	if put(server, caText(old.dir)); caText(issue("server")) != caText(dir) {
		t.Error("a folder that knew only another CA did not get this one in its place")
	}
	if put(server, both); caText(issue("server")) != both {
		t.Error("a renewal took a CA out of the holder's folder")
	}
	if put(dir, both); caText(issue("gate")) != both {
		t.Error("a new holder did not get both CAs")
	}
}
