package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/statusview"
	"github.com/lanternfeed/ebb/internal/ops/succession"
	"github.com/lanternfeed/ebb/transport"
)

type importCmd struct {
	From        addrList `xor:"source" required:"" placeholder:"ADDR" help:"Servers of the running cluster to import, separated by commas. It takes no write afterwards."`
	FromCluster string   `placeholder:"ID" help:"That cluster's id."`
	Folder      string   `xor:"source" required:"" placeholder:"DIR" help:"The --data folder of a stopped server to import. No server starts on it afterwards."`
	Config      string   `enum:"keep,replace," default:"" placeholder:"keep|replace" help:"What to do if this cluster has another configuration than the source (default for a folder: keep)."`
	LedgerLost  bool     `help:"The folder is a controller's, and no ledger's folder will follow: take outcomes for its tokens now."`
	Who         string   `help:"Who, for the log of changes (default: your login). Under TLS it is your certificate's name."`
	clusterFlags
	Timeout time.Duration `default:"30s" help:"How long to keep trying each step (default ${default}). Copying records takes as long as it needs."`
}

func (c *importCmd) find(ctx context.Context, t transport.Config, addrs []string) (*succession.Cluster, error) {
	if err := t.Validate(); err != nil {
		return nil, badInput(err)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return succession.Find(ctx, t, addrs)
}

func (c *importCmd) Run(ctx context.Context, out *console) error {
	into, err := c.find(ctx, c.transport(), c.Servers)
	if err != nil {
		return fmt.Errorf("--server: %w", err)
	}
	defer into.Close()
	job := succession.Import{
		Into: into, Config: succession.Choice(c.Config), LedgerLost: c.LedgerLost,
		Who: changeFlags{Who: c.Who}.author().Who, Timeout: c.Timeout, Progress: rowProgress(out, "copied"),
	}
	defer out.whenSlow("importing into %v; if this is interrupted, run it again", into.ID)()
	result, err := c.carryOut(ctx, job)
	if errors.Is(err, succession.ErrNoFolder) {
		return badInput(err)
	} else if err != nil && result.Added > 0 {
		return fmt.Errorf("after adding %d rows (it is safe to run again): %w", result.Added, err)
	} else if err != nil {
		return err
	}
	return out.print(result, func(w io.Writer) { writeImport(w, result) })
}

func (c *importCmd) carryOut(ctx context.Context, job succession.Import) (succession.Result, error) {
	if c.Folder != "" {
		return job.FromFolder(ctx, c.Folder)
	}
	t := c.transport()
	t.Cluster = c.FromCluster
	from, err := c.find(ctx, t, c.From)
	if err != nil {
		return succession.Result{}, fmt.Errorf("--from, whose id goes in --from-cluster: %w", err)
	}
	defer from.Close()
	return job.FromCluster(ctx, from)
}

func writeImport(w io.Writer, r succession.Result) {
	if r.KeyAwaitsLedger {
		fmt.Fprintf(w, "Imported %d withdrawals. The source is retired.\n", r.Withdrawals)
		fmt.Fprintln(w, "Outcomes for its tokens wait until you import its ledger's folder. If that is lost, restore any backup, and repeat this with --ledger-lost.")
	} else {
		fmt.Fprintf(w, "Imported %d rows, %d withdrawals and the signing keys. The source is retired.\n", r.Added, r.Withdrawals)
	}
	if r.Pruned > 0 {
		fmt.Fprintf(w, "Left out %d rows from before the last prune of either ledger.\n", r.Pruned)
	}
	if r.Estimates {
		fmt.Fprintln(w, "The estimates are the source's.")
	} else if !r.NoLedger {
		fmt.Fprintln(w, "This cluster keeps its own estimates. `ebb value` counts the imported records too.")
	}
	if r.Config {
		fmt.Fprintln(w, "The configuration is the source's.")
	} else if r.KeptConfig {
		fmt.Fprintln(w, "This cluster keeps its own configuration. To take the source's, repeat this with --config=replace.")
	}
	if r.Stopped {
		fmt.Fprintln(w, "Extra work is stopped: `ebb resume` ends the stop.")
	}
	if r.Limit < 1 {
		fmt.Fprintf(w, "A limit of %s holds: `ebb limit 100%%` lifts it.\n", statusview.Percent(r.Limit))
	}
	fmt.Fprintf(w, "Give the source's clients and gates this cluster's relays, and EBB_CLUSTER=%s.\n", r.Cluster)
}
