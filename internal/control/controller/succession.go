package controller

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// This file is the controllers' part in an import of one cluster into another.

func (s snapshot) bequest() *ebbv1.Bequest {
	return &ebbv1.Bequest{Controls: s.state.GetControls(), Config: s.config, Key: s.state.GetKey(), Withdrawals: s.saved.GetWithdrawals()}
}

// SalvageFolder retires a stopped controller's folder, and returns what it holds.
func SalvageFolder(ctx context.Context, cfg quorum.Config, successor identity.ID) (*ebbv1.Bequest, error) {
	var held store
	cfg.Group, cfg.StateMachine = identity.Controller, &held
	if err := quorum.RetireFolder(ctx, cfg, successor, func(pebble.Reader) error { return nil }); err != nil {
		return nil, err
	}
	return held.snapshot().bequest(), nil
}

func (s adminService) Bequeath(ctx context.Context, _ *ebbv1.BequeathRequest) (*ebbv1.Bequest, error) {
	if err := transport.CheckContext(ctx, transport.Operator); err != nil {
		return nil, err
	}
	if err := s.c.node.CatchUp(ctx); err != nil {
		return nil, s.redirect(err.Error())
	}
	return s.c.store.snapshot().bequest(), nil
}

func (s adminService) Inherit(ctx context.Context, req *ebbv1.InheritRequest) (*ebbv1.InheritResponse, error) {
	if err := transport.CheckContext(ctx, transport.Operator); err != nil {
		return nil, err
	}
	if key := req.GetUserKey(); len(key) > 0 && len(key) < keySize {
		return nil, status.Errorf(codes.InvalidArgument, "a key has at least %d bytes", keySize)
	}
	err := s.c.save(ctx, func(now mono.Time, t *term) bool {
		return len(req.GetWithdrawals()) == 0 || t.Inherit(now, req.GetWithdrawals())
	})
	if err == nil && len(req.GetUserKey()) > 0 {
		_, err = s.c.propose(ctx, &ebbv1.ControllerCommand{Command: &ebbv1.ControllerCommand_UserKey{UserKey: req.GetUserKey()}})
	}
	if err != nil {
		return nil, s.redirect(err.Error())
	}
	return &ebbv1.InheritResponse{}, nil
}
