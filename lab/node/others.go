package node

import (
	"context"
	"errors"
	"strconv"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/trace"
	"github.com/lanternfeed/ebb/lanternfeed"
)

var errInjected = errors.New("injected failure")

// serveOther answers a request of another service, which uses Ebb's SDK and has no plans.
func (p *clients) serveOther(c *client, r *trace.Request, request lanternfeed.Request, begun *raw.Request) {
	service, other := &p.fleet.Scenario.Service, p.fleet.OtherOf(r.Client)
	delay, fails := p.trace.Load().OtherFate(r)
	baseline := func(ctx context.Context) (none struct{}, err error) {
		ctx, cancel := context.WithDeadline(ctx, request.Start.Add(service.TimeoutMs.Duration()))
		defer cancel()
		if cost := service.OtherCPU(other); cost > 0 {
			err = c.frontend.ReadFeatures(ctx, request, cost)
		}
		switch {
		case err != nil:
		case !wait.Sleep(ctx, delay):
			err = ctx.Err()
		case fails:
			err = errInjected
		}
		return none, err
	}
	asked := ebb.Request{Endpoint: feed.Endpoint(other), User: strconv.FormatUint(r.User, 10), Size: r.Size, Start: request.Start}
	_, err := ebb.Do(context.Background(), c.sdk, asked, baseline, nil)
	row := raw.Other{
		ID: r.ID, Endpoint: other.Name, Client: r.Client, Zone: begun.Zone, Scheduled: r.At, Latency: p.now() - r.At,
		Status: raw.OK, SendLag: begun.SendLag, PickupLag: begun.PickupLag, Diverted: begun.Diverted,
	}
	if err != nil {
		row.Status = err.Error()
	}
	p.report(Report{Other: &row})
}
