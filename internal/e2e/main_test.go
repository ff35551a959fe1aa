// Package e2e_test runs whole clusters in one process: a real server, gates and clients.
// Tests of what Ebb decides run on virtual time. Those on real sockets script their decisions, so a slow machine changes no ending.
package e2e_test

import (
	"context"
	"testing"

	"go.uber.org/goleak"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

func TestMain(m *testing.M) {
	slowtest.AssumeCalm()
	slowtest.Overlap()
	goleak.VerifyTestMain(m)
}

type planFunc = func(context.Context) (string, error)

func answer(s string) planFunc { return func(context.Context) (string, error) { return s, nil } }
