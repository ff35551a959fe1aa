package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/lanternfeed/ebb/lab/swarm"
)

type swarmCmd struct {
	Clients  int           `default:"10000" help:"How many clients (default ${default})."`
	Gates    int           `default:"3000" help:"How many gates, a fifth of them replicas (default ${default})."`
	Relays   int           `help:"How many relays (default: one for every 2,000 peers)."`
	Services int           `help:"How many services share the fleet, each with a pool of its own (default: one)."`
	Plans    int           `help:"How many plans each service has (default: two, or three for a lone service)."`
	Segments int           `help:"How many segments each service's requests name (default: four)."`
	StandIns bool          `help:"Keep one real relay, and play the others and their peers in this process. The steps are then leader, flood, stop, reconnect and decay."`
	Rate     float64       `help:"With stand-ins, the requests a second of each client (default: one)."`
	Served   float64       `placeholder:"RATE" help:"With stand-ins, add a service that really serves this many requests a second."`
	Strict   bool          `help:"With stand-ins, fail if any lease lapses while there is a controller."`
	Records  float64       `placeholder:"RATE" help:"Start a ledger too, and record this many outcomes a second."`
	Steady   time.Duration `default:"10s" help:"How long to measure before any failure (default ${default})."`
	Steps    []string      `placeholder:"STEP" help:"The failures, of stall, reclaim, leader, relay-kill, relay-hang and restart (default: all)."`
	Part     bool          `hidden:""`
}

func (c *swarmCmd) Run(ctx context.Context, out *console) error {
	if c.Part {
		return swarm.Part(os.Stdin, out.Out)
	}
	o := swarm.Options{
		Clients: c.Clients, Gates: c.Gates, Relays: c.Relays, StandIns: c.StandIns, Records: c.Records, Steady: c.Steady, Steps: c.Steps,
		Shape: swarm.Shape{Services: c.Services, Plans: c.Plans, Segments: c.Segments}, Rate: c.Rate, Served: c.Served, Strict: c.Strict,
		PartArgs: []string{"lab", "swarm", "--part"}, Progress: func(text string) { out.progress("%s", text) },
	}
	if err := o.Validate(); err != nil {
		return badInput(fmt.Errorf("--%w", err))
	}
	figures, err := swarm.Run(ctx, o)
	return errors.Join(err, out.print(figures, func(w io.Writer) {
		for _, f := range figures {
			fmt.Fprintf(w, "%s\t%s\t%.5g %s\n", f.Step, f.Name, math.Round(f.Value*1000)/1000, f.Unit)
		}
	}))
}
