package main

import (
	"net/http"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/metrics"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/ops/statuspage"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	"github.com/lanternfeed/ebb/transport"
)

// serverSite is what `ebb server` serves over HTTP.
type serverSite struct {
	id      func() identity.ID
	metrics metrics.Server
	cluster *admin.Client       // on a controller
	page    *statuspage.Page    // on a controller
	ledger  *ledgerclient.Tally // wherever the ledger's addresses are known
}

func newServerSite(cfg server.Config, node *server.Server) *serverSite {
	site := &serverSite{id: node.ID, metrics: metrics.Server{
		Stats: node.Stats,
		Seats: map[string]int{admin.ControllerGroup: len(cfg.Controllers), admin.LedgerGroup: len(cfg.Ledgers)},
	}}
	if ledger := node.Ledger(); ledger != nil {
		site.ledger = ledgerclient.NewTally(ledger)
		site.metrics.Outcomes = site.ledger.Counts
	}
	if cfg.Controller {
		site.cluster = node.Controllers()
		site.metrics.Status, site.page = site.cluster.Status, statuspage.New(site.cluster.Status)
	}
	return site
}

func (s *serverSite) routes() http.Handler {
	mux := newMux(s.metrics.Ready, s.metrics.Collector())
	if s.page != nil {
		mux.Handle("GET /", transport.Require(s.page.Handler(), readers...))
	}
	if s.ledger != nil {
		mux.Handle("POST /v1/outcomes", transport.Require(s.ownCluster(ledgerclient.OutcomeHandler(s.ledger)), transport.Recorder))
	}
	return mux
}

// ownCluster refuses a request whose Ebb-Cluster header names another cluster.
func (s *serverSite) ownCluster(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.id().Accept(r.Header.Get("Ebb-Cluster")); err != nil {
			ledgerclient.Defer(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}
