package dispatch

import (
	"strings"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/directory"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// complaints is how often one client rejects the answers to one plan's orders.
type complaints struct {
	orders int
	share  float64
}

func (client *Client) complaintsOf(plan string) *complaints {
	plan = plan[:min(len(plan), directory.MaxName)]
	if client.complaints[plan] == nil {
		if client.complaints == nil || len(client.complaints) >= maxClientPlans {
			client.complaints = map[string]*complaints{}
		}
		client.complaints[strings.Clone(plan)] = &complaints{}
	}
	return client.complaints[plan]
}

// served notes a host's good answer.
func (c *Cell) served(o *order, h *Host) {
	k := o.client.complaintsOf(o.Plan)
	if k.orders >= contentAfter && k.share < contentUnder && len(o.Plan) <= directory.MaxName {
		if h.contentUntil == nil || len(h.contentUntil) >= maxClientPlans {
			h.contentUntil = map[string]mono.Time{}
		}
		h.contentUntil[o.Plan] = c.now.Add(contentFor)
	}
}

// deliver counts an order whose client has had all of its answers. Of any other, it had no chance to complain.
func (o *order) deliver() {
	if k := o.client.complaintsOf(o.Plan); !o.delivered {
		o.delivered, k.orders, k.share = true, k.orders+1, k.share*(1-complaintGain)
	}
}

// blame passes a complaint on to its gate, unless the client rejects most answers while
// another takes that gate's. The fault is then the client's own, such as a bad release.
func (c *Cell) blame(client *Client, h *Host, plan string) {
	k := client.complaintsOf(plan)
	if k.share = min(k.share+complaintGain, 1); k.share <= faultyOver || c.now >= h.contentUntil[plan] {
		c.fx.ToGate(h, &pb.ToGate{Blame: true, BlamePlan: plan})
	}
}
