// Package catest hands certificates to tests.
package catest

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/trialca"
	"github.com/lanternfeed/ebb/transport"
)

// New makes a CA for one test. The function it returns issues a certificate with the given roles,
// valid for 127.0.0.1 and named after them, such as "[operator]".
func New(t testing.TB) func(roles ...transport.Role) transport.Config {
	t.Helper()
	ca, err := trialca.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return func(roles ...transport.Role) transport.Config {
		t.Helper()
		dir, err := ca.Issue(trialca.Holder{Name: fmt.Sprint(roles), Roles: roles, Hosts: []string{"127.0.0.1"}, Life: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		return transport.Config{CertDir: dir}
	}
}
