package ebb

import (
	"context"
	"errors"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/script"
)

// This file is what a client from package ebbtest does in place of the network.

// follow ends at once an attempt that is not to finish. Its plan still runs,
// with a context that has ended, as an abandoned plan may.
func (a *attempt) follow(s *script.Stub) {
	if s.Ending != choose.Enhanced && s.Ending != choose.Dark {
		a.step(func(mono.Time) { a.endLocked(s.Ending) })
	}
}

func (a *attempt) invokeStub(ctx context.Context, s *script.Stub, method string, in, out any) error {
	if err := a.ctx.Err(); err != nil {
		return err
	}
	if s.Conn == nil {
		return errors.New("ebbtest: the plan called a stage, and the client was given no connection")
	}
	return s.Conn.Invoke(ctx, method, in, out)
}
