package controller

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/policy"
	"github.com/lanternfeed/ebb/internal/control/services"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// This file is the controllers' part in an import of one cluster into another.

func (s snapshot) bequest() *ebbv1.Bequest {
	return &ebbv1.Bequest{
		Controls: s.state.GetControls(), Config: s.config, Key: s.state.GetKey(),
		Withdrawals: policy.BelongingsIn(s.saved).Withdrawals, Costs: policy.Costs(s.saved, s.origin()), Belongings: services.Bequeath(s.saved),
	}
}

// origin names the cluster by the end of its key, which no import changes. Unlike the id, that is new if the cluster is created again.
func (s snapshot) origin() uint64 {
	key := s.state.GetKey()
	sum := sha256.Sum256(key[max(len(key)-keySize, 0):])
	return binary.BigEndian.Uint64(sum[:])
}

// SalvageFolder retires a stopped controller's folder, and returns what it holds. If it is damaged, what could be read comes with the error.
func SalvageFolder(ctx context.Context, cfg quorum.Config, successor identity.ID) (*ebbv1.Bequest, error) {
	var held store
	cfg.Group, cfg.StateMachine = identity.Controller, &held
	var bequest *ebbv1.Bequest
	err := quorum.RetireFolder(ctx, cfg, successor, func(db pebble.Reader, unapplied [][]byte) error {
		err := held.Load(db)
		if err != nil {
			return err
		}
		for _, command := range unapplied {
			_, unread := held.Apply(db, new(pebble.Batch), command)
			err = errors.Join(err, unread)
		}
		bequest = held.snapshot().bequest()
		return err
	})
	return bequest, err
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
	err := s.c.save(ctx, func(now mono.Time, t *term) { s.c.inherit(now, t, req) })
	if err == nil && len(req.GetUserKey()) > 0 {
		_, err = s.c.propose(ctx, &ebbv1.ControllerCommand{Command: &ebbv1.ControllerCommand_UserKey{UserKey: req.GetUserKey()}})
	}
	if err != nil {
		return nil, s.redirect(err.Error())
	}
	return &ebbv1.InheritResponse{}, nil
}

func (c *Controller) inherit(now mono.Time, t *term, from *ebbv1.InheritRequest) {
	c.mu.Lock()
	t.imports++
	c.mu.Unlock()
	t.Inherit(now, from, c.store.snapshot().origin())
}
