// Package ebbtest forces each outcome of ebb.Do, for the tests of a service that
// uses Ebb. Its clients need no controller and open no connection.
//
//	client := ebbtest.Enhanced(t, "heavy", connToFakeModel)
//	res, err := ebb.Do(ctx, client, req, baseline, plans) // res.Label is ebb.Enhanced
package ebbtest

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/script"
)

// Baseline returns a client that attempts nothing, as one with no lease does.
func Baseline(t testing.TB) *ebb.Client {
	return client(t, "", script.Stub{})
}

// Enhanced returns a client that runs the plan and serves its result. Calls to
// any of its stages go to stages, which may be nil if it makes none. Split uses
// as many parts as it may. If the plan fails or panics, the reply is baseline.
func Enhanced(t testing.TB, plan string, stages grpc.ClientConnInterface) *ebb.Client {
	return client(t, plan, script.Stub{Ending: choose.Enhanced, Conn: stages})
}

// Dark is Enhanced for a plan whose result is computed and discarded.
func Dark(t testing.TB, plan string, stages grpc.ClientConnInterface) *ebb.Client {
	return client(t, plan, script.Stub{Ending: choose.Dark, Conn: stages})
}

// Refused returns a client that attempts the plan, which no gate takes up.
func Refused(t testing.TB, plan string) *ebb.Client {
	return client(t, plan, script.Stub{Ending: choose.Refused})
}

// Late returns a client that starts the plan and abandons it, so that it runs on
// after Do has returned. Use it with -race to find buffers that a plan shares.
func Late(t testing.TB, plan string) *ebb.Client {
	return client(t, plan, script.Stub{Ending: choose.Late})
}

// cutoff is long enough for any test, a debugger included.
const cutoff = time.Hour

func client(t testing.TB, plan string, stub script.Stub) *ebb.Client {
	t.Helper()
	decide := func(in *choose.Input) choose.Decision {
		switch {
		case plan == "":
			return choose.Decision{Reason: choose.NoLease}
		case in.Exclude:
			return choose.Decision{Reason: choose.Excluded}
		case !in.Has(plan):
			return choose.Decision{Reason: choose.NoPlan}
		}
		chosen := &choose.Plan{Name: plan}
		if len(in.Shards) > 0 {
			chosen.Stages = []choose.Stage{{Kind: choose.AllShards}}
		}
		return choose.Decision{Plan: chosen, About: plan, Reason: choose.Chosen, Cutoff: cutoff, Dark: stub.Ending == choose.Dark}
	}
	c, err := ebb.New(ebb.Config{Script: script.Script{Decide: decide, Stub: &stub}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}
