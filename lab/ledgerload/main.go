// Command ledgerload runs a ledger of three real processes on loopback, loads it as relays would,
// and then checks that every node holds each acknowledged record once.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

type options struct {
	Rate    int           `default:"200000" help:"Records a second, open loop. 0 sends as fast as the ledger answers."`
	For     time.Duration `default:"10s" help:"How long to send."`
	Clients int           `default:"10000" help:"How many clients issue the tokens."`
	Batch   int           `default:"500" help:"Records in a batch."`
	Notices bool          `help:"Make half of the records notices of the others' assignments."`
	Thin    bool          `help:"Date the tokens two hours ago and record one named outcome, so that the ledger deletes answered notices during the run."`
	KillAt  time.Duration `help:"Kill the leader at this time, and start it again with an empty disk 2 s later."`
	Dir     string        `default:"." help:"Where to make the data folder, which is removed at the end."`
	Then    string        `help:"A shell command to run at the end, with EBB_SERVERS set."`

	Serve string   `hidden:""`
	Peers []string `hidden:""`
}

func (o *options) Validate() error {
	if o.Rate < 0 || o.For <= 0 || o.Clients < senders || o.Batch < 2 || o.Batch > ledgerclient.MaxBatch || o.KillAt >= o.For {
		return fmt.Errorf("need --rate from 0, --for above --kill-at, --clients from %d and --batch from 2 to %d", senders, ledgerclient.MaxBatch)
	}
	return nil
}

func main() {
	var o options
	cli := kong.Parse(&o)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if o.Serve != "" {
		cli.FatalIfErrorf(serve(ctx, &o))
		return
	}
	cli.FatalIfErrorf(run(ctx, &o))
}

func run(ctx context.Context, o *options) error {
	nodes, err := startNodes(ctx, o.Dir)
	defer nodes.close()
	if err != nil {
		return err
	}
	client, err := ledgerclient.New(ledgerclient.Config{Addrs: nodes.addrs})
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := client.Leader(ctx); err != nil {
		return err
	}

	load := newLoad(o)
	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error { return load.run(running, nodes.addrs) })
	tasks.Go(func() error { return nodes.watchMemory(running, o.For) })
	if o.KillAt > 0 {
		tasks.Go(func() error { return nodes.wipeLeader(running, client, o.KillAt) })
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	load.report()
	if err := verify(ctx, client, nodes.addrs, load.acknowledged); err != nil || o.Then == "" {
		return err
	}
	then := exec.CommandContext(ctx, "sh", "-c", o.Then)
	then.Env, then.Stdout, then.Stderr = append(os.Environ(), "EBB_SERVERS="+strings.Join(nodes.addrs, ",")), os.Stdout, os.Stderr
	return then.Run()
}

type byteCounter int64

func (c *byteCounter) Write(p []byte) (int, error) {
	*c += byteCounter(len(p))
	return len(p), nil
}

func verify(ctx context.Context, client *ledgerclient.Client, addrs []string, want digest) error {
	var reads errgroup.Group
	for _, addr := range addrs {
		reads.Go(func() error {
			var got digest
			var size byteCounter
			err := client.Records(ctx, addr, func(r *ledgerclient.Record) error {
				got.add(r.ID, r.Outcome)
				return nil
			})
			info, backupErr := client.Backup(ctx, ledgerclient.Query{Node: addr}, &size)
			if err = errors.Join(err, backupErr); err != nil {
				return err
			}
			if got != want {
				return fmt.Errorf("%s holds %+v, but %+v was acknowledged", addr, got, want)
			}
			rows := float64(info.Rows)
			fmt.Printf("%s holds all %d outcomes once; bytes a record: %.1f in blocks, %.1f in the folder (%d MiB, with the Raft log)\n",
				addr, got.count, float64(size)/rows, float64(info.DiskUsedBytes)/rows, info.DiskUsedBytes>>20)
			return nil
		})
	}
	return reads.Wait()
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
