// Command ebb runs Ebb's servers and sidecar, operates a cluster, and hosts the lab.
package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/lanternfeed/ebb/lab/node"
)

// commands is the whole command line. A command is a struct whose Run method may ask for a
// context.Context, which ends at SIGINT or SIGTERM, and for the *console.
type commands struct {
	JSON bool `help:"Print results, errors and logs as JSON."`

	Server    serverCmd    `cmd:"" group:"Run" help:"Run a controller, a ledger node, a relay, or all three."`
	Bootstrap bootstrapCmd `cmd:"" group:"Run" help:"Create a cluster out of running servers, unless it exists."`
	ID        idCmd        `cmd:"" group:"Run" help:"Print the cluster's id, or make one for a new cluster."`
	Import    importCmd    `cmd:"" group:"Run" help:"Move another cluster, or a stopped server's folder, into this cluster, and retire it."`
	Proxy     proxyCmd     `cmd:"" group:"Run" help:"Be the gate of a model server that cannot be changed."`
	Twin      twinCmd      `cmd:"" group:"Run" help:"Run a second copy of a server that cannot be changed, on the CPU that baseline leaves."`
	Agent     agentCmd     `cmd:"" group:"Run" help:"Decide for the processes on this machine that use the Python or Java client."`
	Front     frontCmd     `cmd:"" group:"Run" help:"Be the client for a front end in any language, on the way to its model server."`
	Certs     certsCmd     `cmd:"" group:"Run" help:"Make a trial CA and a certificate for each role, or renew them."`

	Status   statusCmd   `cmd:"" group:"On call" help:"Is it Ebb? The latency promise, coverage and each resource."`
	Explain  explainCmd  `cmd:"" group:"On call" help:"Say what keeps a plan's coverage from being higher."`
	Replicas replicasCmd `cmd:"" group:"On call" help:"Say how many cores of replicas are worth having."`
	Stop     stopCmd     `cmd:"" group:"On call" help:"Stop all extra work, until resume."`
	Limit    limitCmd    `cmd:"" group:"On call" help:"Hold extra work to a share of spare capacity."`
	Resume   resumeCmd   `cmd:"" group:"On call" help:"End a stop."`
	Config   configCmd   `cmd:"" group:"On call" help:"Check, apply, show and roll back configuration, and list changes."`
	Members  membersCmd  `cmd:"" group:"On call" help:"Show and change the nodes of the controller and the ledger."`

	Demo demoCmd `cmd:"" group:"Try it" help:"Watch a whole cluster give its extra work back, in about 90 seconds."`
	Up   upCmd   `cmd:"" group:"Try it" help:"Start a whole cluster with Lanternfeed on it, and keep it up."`
	Lab  labCmd  `cmd:"" group:"Try it" help:"Run scenarios, on real processes or simulated, and judge them."`

	Value  valueCmd  `cmd:"" group:"Measure" help:"Does it pay? Uplift with intervals, CPU used and wasted, and value net of cost."`
	Ledger ledgerCmd `cmd:"" group:"Measure" help:"Show, export, back up, restore and prune the records."`

	Version versionCmd `cmd:"" help:"Print the version."`
}

func main() {
	node.Intercept(nil)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Once the first signal has asked for an orderly end, a second one kills the process.
	context.AfterFunc(ctx, stop)
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// run carries out one command line and returns its exit status.
func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	var (
		cli    commands
		helped bool
	)
	parser := kong.Must(&cli,
		kong.Name("ebb"),
		kong.Description("Spend spare, reclaimable compute on optional work, and give it back at once."),
		kong.Writers(stdout, stderr),
		kong.Exit(func(int) { helped = true }),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindFor(ctx),
	)
	parsed, err := parser.Parse(customary(args))
	if helped {
		return 0
	}
	out := &console{Out: stdout, Err: stderr, JSON: cli.JSON || slices.Contains(args, "--json")} // a failed parse sets no flag
	if err != nil {
		return out.fail(badInput(fmt.Errorf("%w (see --help)", err)))
	}
	slog.SetDefault(out.logger())
	if slices.Contains([]string{"server", "proxy", "twin <command>", "front", "agent", "up"}, parsed.Command()) {
		// These outlive the reader of their log. Other commands end quietly in a pipeline, as is usual.
		signal.Ignore(syscall.SIGPIPE)
	}
	if err := parsed.Run(out); err != nil {
		return out.fail(err)
	}
	return 0
}

// customary turns the usual ways to ask for help or the version into those that the parser knows.
func customary(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case args[0] == "help":
		return append(slices.Clone(args[1:]), "--help")
	case slices.Contains([]string{"--version", "-version", "-v", "-V"}, args[0]):
		return append([]string{"version"}, args[1:]...)
	}
	return args
}
