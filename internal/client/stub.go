package client

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/script"
)

// This file is what a client from package ebbtest does in place of the network.

// followLocked ends at once an attempt that is not to finish. Its plan still runs,
// with a context that has ended, as an abandoned plan may.
func (a *attempt) followLocked(now mono.Time, s *script.Stub) {
	if s.Ending != choose.Enhanced && s.Ending != choose.Dark {
		a.endLocked(now, s.Ending)
	}
}

func (a *attempt) invokeStub(ctx context.Context, s *script.Stub, calls []call) error {
	if err := a.ctx.Err(); err != nil {
		return err
	}
	if s.Conn == nil {
		return errors.New("ebbtest: the plan called a stage, and the client was given no connection")
	}
	for _, c := range calls {
		if len(c.carries) > 0 {
			in := proto.Clone(c.in.(proto.Message))
			for _, carry := range c.carries {
				from := calls[carry.Step].out.(proto.Message).ProtoReflect()
				if field := fieldsOf(from.Interface()).ByNumber(protoreflect.FieldNumber(carry.From)); from.Has(field) {
					in.ProtoReflect().Set(fieldsOf(in).ByNumber(protoreflect.FieldNumber(carry.To)), from.Get(field))
				}
			}
			c.in = in
		}
		err := s.Conn.Invoke(ctx, c.method, c.in, c.out, c.opts...)
		if err == nil && c.check != nil {
			err = c.check()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
