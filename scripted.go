package ebb

import (
	"context"
	"errors"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/script"
)

// This file is what a client from package ebbtest does in place of the network.

// scriptedCutoff is long enough for any test, a debugger included.
const scriptedCutoff = time.Hour

func scripted(s *script.Script, in *choose.Input) choose.Decision {
	switch {
	case in.Exclude:
		return choose.Decision{Reason: choose.Excluded}
	case s.Plan == "":
		return choose.Decision{Reason: s.Ending}
	case !in.Has(s.Plan):
		return choose.Decision{Reason: choose.NoPlan}
	}
	return choose.Decision{
		Plan: &choose.Plan{Name: s.Plan}, About: s.Plan, Reason: choose.Chosen,
		Cutoff: scriptedCutoff, Dark: s.Ending == choose.Dark,
	}
}

// follow ends at once an attempt that is scripted not to finish. Its plan still
// runs, with a context that has ended, as an abandoned plan may.
func (a *attempt) follow(s *script.Script) {
	if s.Ending != choose.Enhanced && s.Ending != choose.Dark {
		a.step(func(mono.Time) { a.endLocked(s.Ending) })
	}
}

func (a *attempt) invokeScripted(ctx context.Context, method string, in, out any) error {
	if err := a.ctx.Err(); err != nil {
		return err
	}
	if a.client.script.Conn == nil {
		return errors.New("ebbtest: the plan called a stage, and the client was given no connection")
	}
	return a.client.script.Conn.Invoke(ctx, method, in, out)
}
