package server

import (
	"context"

	"github.com/lanternfeed/ebb/internal/control/controller"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// followGroups lets the server find the groups when the nodes in its flags are gone.
func (s *Server) followGroups() {
	s.spawn(func(ctx context.Context) { s.failIfIDRequired(ctx, identity.Controller, s.cfg.Controllers) })
	s.spawn(func(ctx context.Context) { s.failIfIDRequired(ctx, identity.Ledger, s.cfg.Ledgers) })
	if s.ledgers != nil {
		s.spawn(s.ledgers.Follow)
	}
	if s.controllers != nil {
		s.spawn(s.controllers.Follow)
	}
}

// locate names the groups' voters, and after them the other nodes in the flags.
func (s *Server) locate() *ebbv1.Location {
	where := &ebbv1.Location{Controllers: s.cfg.Controllers, Cluster: s.ID().String()}
	if s.ledgers != nil {
		where.Ledgers = s.ledgers.Addrs()
	}
	if s.controller != nil {
		group := s.controller.Group()
		where.ControllerGroup, where.ControllerVoters, where.ControllerSelf, where.ControllerHeld = group.History(), group.Voters(), s.cfg.Advertise, group.Claim().Former
		where.RequiresId = s.requiresID(group)
		where.Controllers = identity.Joined(where.ControllerVoters, where.Controllers)
		view, _ := s.controller.Group().Leadership()
		where.Roles, where.ControllerLeader = append(where.Roles, admin.ControllerGroup), view.Leader
	}
	if s.ledger != nil {
		where.Ledgers = identity.Joined(s.ledger.Group().Voters(), where.Ledgers)
		where.RequiresId = where.RequiresId || s.requiresID(s.ledger.Group())
		where.LedgerHeld = s.ledger.Group().Claim().Former
		view, _ := s.ledger.Group().Leadership()
		where.Roles, where.LedgerLeader = append(where.Roles, admin.LedgerGroup), view.Leader
	}
	if s.cfg.Relay {
		where.Roles = append(where.Roles, "relay")
	}
	return where
}

// requiresID goes by the server's flags while the node has no folder to go by.
func (s *Server) requiresID(n *quorum.Node) bool {
	claim := n.Claim()
	return claim.RequiresID || !claim.ID.Known() && s.cfg.Transport.Cluster != ""
}

// signpost is the Admin service of a server that is no controller. It answers only Locate.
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
