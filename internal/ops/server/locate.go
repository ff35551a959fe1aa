package server

import (
	"context"

	"github.com/lanternfeed/ebb/internal/control/controller"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/wire/roster"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// followGroups lets the server find the groups when the nodes in its flags are gone.
func (s *Server) followGroups() {
	if s.ledgers != nil {
		s.spawn(func(ctx context.Context) { roster.Follow(ctx, s.ledgers.Learn) })
	}
	if s.controllers != nil {
		s.spawn(func(ctx context.Context) { roster.Follow(ctx, s.controllers.Learn) })
	}
}

// locate names the groups' voters, and after them the other nodes in the flags.
func (s *Server) locate() *ebbv1.Location {
	where := &ebbv1.Location{Controllers: s.cfg.Controllers}
	if s.ledgers != nil {
		where.Ledgers = s.ledgers.Addrs()
	}
	if s.controller != nil {
		w := s.controller.Group().Word()
		where.ControllerGroup, where.ControllerVoters, where.ControllerSelf, where.ControllerHeld = w.Group, w.Voters, w.Self, w.Held
		where.Controllers = roster.Joined(where.ControllerVoters, where.Controllers)
		view, _ := s.controller.Group().Leadership()
		where.Roles, where.ControllerLeader = append(where.Roles, admin.ControllerGroup), view.Leader
	}
	if s.ledger != nil {
		where.Ledgers = roster.Joined(s.ledger.Group().Voters(), where.Ledgers)
		view, _ := s.ledger.Group().Leadership()
		where.Roles, where.LedgerLeader = append(where.Roles, admin.LedgerGroup), view.Leader
	}
	if s.cfg.Relay {
		where.Roles = append(where.Roles, "relay")
	}
	return where
}

// signpost is the Admin service of a server that is no controller. It answers
// Locate, and the client takes its UNIMPLEMENTED for the rest as a cue to call that.
type signpost struct {
	ebbv1.UnimplementedAdminServer
	locate func() *ebbv1.Location
}

func (s signpost) Locate(ctx context.Context, _ *ebbv1.LocateRequest) (*ebbv1.Location, error) {
	if err := controller.MayRead(ctx); err != nil {
		return nil, err
	}
	return s.locate(), nil
}
