package services

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAStoreIsHeldToAQuickerServiceThatHasNoPlanOnIt(t *testing.T) {
	w := newWorld(t, `
pools: {rows: {kind: store}, model: {kind: opportunistic}}
plans:
  feed: {service: feed, uses: {rows: 20ms}, mode: live}
  ads: {service: ads, uses: {model: 1ms}, mode: live}
`, "feed", "ads")
	took := map[string]time.Duration{"feed": 400 * time.Millisecond, "ads": 20 * time.Millisecond}
	var slowRead time.Duration
	for end := w.now.Add(5 * time.Second); w.now < end; w.now = w.now.Add(round) {
		req := &pb.RelayRequest{}
		for _, n := range w.tenants {
			for range 100 {
				n.meter.Observe(&choose.Input{Endpoint: "home"}, choose.Decision{}, took[n.name], choose.LowValue, 0)
			}
			req.Services = append(req.Services, &pb.ServiceRequest{Name: n.name, Report: &pb.Report{
				Clients: n.meter.Drain(round), Stores: []*pb.StoreReport{{Name: "rows", Endpoints: []string{"home"}}},
			}})
		}
		w.all.Hear(w.now, req, 0)
		changes, _ := w.all.Advance(w.now)
		for _, c := range changes {
			if c.Service == "feed" {
				slowRead = time.Duration(c.Terms.Pools[0].SlowReadUs) * time.Microsecond
			}
		}
	}
	if slowRead < took["ads"]/20 || slowRead > took["ads"]/8 {
		t.Errorf("feed's reads are slow past %v", slowRead)
	}
}
