package fanout

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestReportsThatAControllerWouldRefuseTakeTurnsAndNoneIsLost(t *testing.T) {
	const services, rounds = 20, 12
	r, now := relayWith(t, 0)
	r.delegation = &ebbv1.Delegation{Services: []*ebbv1.ServicePools{{}}}
	report := &ebbv1.ClientReport{Requests: 1}
	for i := range meter.MaxShards {
		report.Shards = append(report.Shards, &ebbv1.ShardCount{Name: fmt.Sprintf("%0*d", meter.MaxName, i), Requests: 1})
	}
	var clients []*Peer
	for i := range services {
		name := fmt.Sprintf("s%02d", i)
		r.delegation.Services = append(r.delegation.Services, &ebbv1.ServicePools{Name: name})
		p, err := r.Join(&ebbv1.PeerHello{Protocol: peerwire.Protocol, Service: name})
		if err != nil {
			t.Fatal(err)
		}
		clients = append(clients, p)
	}
	heard := map[string]uint64{}
	for round := range 2 * rounds {
		for _, p := range clients {
			if round < rounds && r.Renew(now, p, &ebbv1.Renewal{Request: 1, ClientReport: report}) != nil {
				t.Fatal("a renewal was refused")
			}
		}
		now = now.Add(unansweredRound)
		req := r.Request(now)
		if size := proto.Size(req); size > 4<<20 || len(req.Services) != services {
			t.Fatalf("a request has %d bytes and %d services", size, len(req.Services))
		}
		for _, s := range req.Services {
			if heard[s.Name] += s.GetReport().GetClients().GetRequests(); round == rounds/2 && heard[s.Name] == 0 {
				t.Errorf("%s has had no turn", s.Name)
			}
		}
	}
	for name, requests := range heard {
		if requests != rounds {
			t.Errorf("%d of %s's %d requests were reported", requests, name, rounds)
		}
	}
}
