package server

import (
	"context"
	"slices"

	"github.com/lanternfeed/ebb/internal/control/controller"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// locate names the nodes in the flags, and those that have joined the groups since.
func (s *Server) locate() *ebbv1.Location {
	where := &ebbv1.Location{Controllers: s.cfg.Controllers}
	if s.ledgers != nil {
		where.Ledgers = s.ledgers.Addrs()
	}
	if s.controller != nil {
		where.Controllers = joined(where.Controllers, s.controller.Group().Voters())
		view, _ := s.controller.Group().Leadership()
		where.Roles, where.ControllerLeader = append(where.Roles, admin.ControllerGroup), view.Leader
	}
	if s.ledger != nil {
		where.Ledgers = joined(where.Ledgers, s.ledger.Group().Voters())
		view, _ := s.ledger.Group().Leadership()
		where.Roles, where.LedgerLeader = append(where.Roles, admin.LedgerGroup), view.Leader
	}
	if s.cfg.Relay {
		where.Roles = append(where.Roles, "relay")
	}
	return where
}

func joined(addrs, more []string) []string {
	return slices.Concat(addrs, slices.DeleteFunc(more, func(addr string) bool { return slices.Contains(addrs, addr) }))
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
