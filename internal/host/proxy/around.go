package proxy

import (
	"context"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

// ErrUnprobed, from Config.Around, leaves the backend's health as it was.
var ErrUnprobed = errUnprobed

// Around runs each call to a backend whose process the sidecar owns. A probe's context has a deadline.
type Around func(ctx context.Context, probe bool, call func(ctx context.Context) error) error

// owned is a backend with an Around.
type owned struct {
	backend
	around Around
}

func (o owned) attach(g *gate.Gate, guard guard) {
	o.backend.attach(g, func(ctx context.Context, route ration.Route, call func(context.Context) error) error {
		return guard(ctx, route, func(ctx context.Context) error { return o.around(ctx, false, call) })
	})
}

func (o owned) probe(ctx context.Context) error { return o.around(ctx, true, o.backend.probe) }

func (o owned) warm(ctx context.Context, w Warmup) error {
	return o.around(ctx, false, func(ctx context.Context) error { return o.backend.warm(ctx, w) })
}
