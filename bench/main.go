// Command bench compares Ebb with its peers and ablations in Ebb's own lab.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternfeed/ebb/bench/peers"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/rig"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func main() {
	peers.Rival.Intercept()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var commands struct {
		Compare compareCmd `cmd:"" help:"Run Ebb and each peer in turn, and write compare.json."`
		Suite   suiteCmd   `cmd:"" help:"Compare on several scenarios, and print Ebb's ratio to the best peer."`
		Search  searchCmd  `cmd:"" help:"Look for one entry's best setting over the compared scenarios, and print each trial as a line of JSON."`
	}
	k := kong.Parse(&commands, kong.Vars{"scenarios": comparedScenarios}, kong.BindTo(ctx, (*context.Context)(nil)), kong.Exit(func(code int) { os.Exit(min(code, 2)) }))
	k.FatalIfErrorf(k.Run())
}

// lab is the flags that the commands share. All runs of one scenario are judged against the same controls.
type lab struct {
	Out       string        `required:"" help:"Folder for the results."`
	Hosts     int           `help:"How many hosts (default: the scenario's, or 25)."`
	HostCores int           `help:"Cores for each host (default: the scenario's, or 1)."`
	Shards    int           `help:"How many feature shards (default: the scenario's)."`
	Work      string        `default:"burn" enum:"burn,timed" help:"Burn real CPU, or hold virtual cores."`
	Transport string        `default:"lane" enum:"lane,grpc" help:"What carries baseline's calls, and the peers' calls to hosts."`
	Duration  float64       `placeholder:"S" help:"Run only the scenario's first seconds."`
	RoundTrip time.Duration `placeholder:"2ms" help:"Add this round trip, and up to a fifth more, to every link between two nodes."`

	// controls has, for each scenario, the folder whose controls are reused.
	controls map[string]string
}

// run judges one setting, or Ebb if its name is empty, in a folder under Out.
func (l *lab) run(ctx context.Context, name, folder string, s peers.Setting, pairs int) (*report.Report, error) {
	loaded, err := scenario.Load(name)
	if err == nil && l.Duration != 0 {
		loaded, err = rig.Shorten(loaded, scenario.Seconds(l.Duration))
	}
	if err != nil {
		return nil, err
	}
	o := rig.Options{
		Scenario: loaded, Shape: scenario.Shape{Hosts: l.Hosts, HostCores: l.HostCores, Shards: l.Shards}, Out: filepath.Join(l.Out, folder),
		Pairs: pairs, ExactPairs: true, Timed: l.Work == "timed", ControlFrom: l.controls[name], RoundTrip: scenario.RoundTrip(l.RoundTrip),
		GRPC:     l.Transport == "grpc",
		Observer: rig.Observer{Step: func(text string) { fmt.Fprintf(os.Stderr, "%s: %s\n", folder, text) }},
	}
	if s.Name != "" {
		entry, err := peers.Find(s.Name)
		if err != nil {
			return nil, err
		}
		o.Strategy, o.Ungated = s.String(), entry.Kind != peers.Ablation
	}
	r, err := rig.Run(ctx, o)
	if err == nil && o.ControlFrom == "" {
		l.controls[name] = o.Out
	}
	return r, err
}
