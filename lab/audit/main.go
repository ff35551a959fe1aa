// Audit records what the users of an Ebb cluster see while its nodes fail, and
// checks that history against docs/guarantees.md.
//
// It is a second opinion on lab/check, and shares no code with it. It uses only
// the public SDK, the gate and the ebb command, and it injects no faults: run
// its parts on the machines of a cluster, break those machines, and bring the
// history files together for "audit check".
package main

import (
	"context"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type cli struct {
	Config   configCmd   `cmd:"" help:"Print the Ebb configuration that the audit needs."`
	Beacon   beaconCmd   `cmd:"" help:"Run beside each controller and each relay, and fail with it."`
	Worker   workerCmd   `cmd:"" help:"Serve extra work behind a gate."`
	Client   clientCmd   `cmd:"" help:"Send requests and record their outcomes."`
	Operator operatorCmd `cmd:"" help:"Stop and resume extra work, and read each ledger node, over and over."`
	Readback readbackCmd `cmd:"" help:"Read every record from each ledger node, once the clients have ended."`
	Check    checkCmd    `cmd:"" help:"Check a history against each promise."`
}

type configCmd struct{ capFlag }

func (c *configCmd) Run() error {
	_, err := fmt.Print(c.config())
	return err
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&cli{}, kong.Name("audit"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Record and check a history. EBB_CERTS and EBB_INSECURE apply as in any service."))
	command.FatalIfErrorf(command.Run())
}
