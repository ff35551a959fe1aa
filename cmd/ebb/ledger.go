package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

type ledgerCmd struct {
	Status  ledgerStatusCmd  `cmd:"" default:"withargs" help:"Show each node's records and disk. This is the default."`
	Export  ledgerExportCmd  `cmd:"" help:"Write one row for each assignment, as CSV or Parquet."`
	Keys    ledgerKeysCmd    `cmd:"" help:"Turn tokens into the keys of their rows in an export. Needs no cluster."`
	Backup  ledgerBackupCmd  `cmd:"" help:"Write all records and estimates to a file."`
	Restore ledgerRestoreCmd `cmd:"" help:"Add a backup's records to the ledger. Deletes nothing, and is safe to repeat."`
	Prune   ledgerPruneCmd   `cmd:"" help:"Delete old records for good, and refuse their tokens from now on."`
}

// withLedger runs do against the ledger at addrs. The timeout bounds only finding it.
func (f adminFlags) withLedger(ctx context.Context, out *console, do func(ledger *ledgerclient.Client, addrs []string) error) error {
	var addrs []string
	if err := f.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		where, err := cluster.Locate(ctx)
		addrs, f.Cluster = where.GetLedgers(), where.GetCluster()
		return err
	}); err != nil {
		return err
	}
	if len(addrs) == 0 {
		return errors.New("the server that answered knows no ledger")
	}
	ledger, err := ledgerclient.New(ledgerclient.Config{Addrs: addrs, Transport: f.transport()})
	if err != nil {
		return err
	}
	defer ledger.Close()
	return do(ledger, addrs)
}

// withLeader is withLedger for a job that needs the ledger up, which must be so within the timeout.
func (f adminFlags) withLeader(ctx context.Context, out *console, do func(ledger *ledgerclient.Client, leader string) error) error {
	return f.withLedger(ctx, out, func(ledger *ledgerclient.Client, _ []string) error {
		find, cancel := context.WithTimeout(ctx, f.Timeout)
		defer cancel()
		found := out.whenSlow("waiting for the ledger to have a leader, for at most %v", f.Timeout)
		leader, err := ledger.Leader(find)
		if found(); err != nil {
			return err
		}
		return do(ledger, leader)
	})
}

// rowProgress reports a long job about once a second. A total of zero is unknown.
func rowProgress(out *console, verb string) func(done, total uint64) {
	start := time.Now()
	last := start
	return func(done, total uint64) {
		if time.Since(last) < time.Second {
			return
		}
		last = time.Now()
		of := ""
		if total > 0 {
			of = fmt.Sprintf(" of at most %d", total)
		}
		out.progress("%s %d%s rows, %.0f a second", verb, done, of, float64(done)/last.Sub(start).Seconds())
	}
}

// moment is a time on the command line.
type moment struct {
	time.Time
	ago time.Duration // If it was given as a period.
}

// coarse says that the time may be moved back to the start of its hour, which spares the ledger reading that hour's records.
func (m moment) coarse() bool { return m.ago >= 24*time.Hour }

func (m *moment) UnmarshalText(text []byte) error {
	s := string(text)
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if t, err := time.Parse(layout, s); err == nil {
			m.Time = t
			return nil
		}
	}
	if number, ok := strings.CutSuffix(s, "m"); ok && strings.Trim(number, "+.0123456789") == "" {
		return fmt.Errorf("%q could be months or minutes: give days (180d) or minutes (6min)", s)
	}
	ago, err := time.ParseDuration(s)
	if number, ok := strings.CutSuffix(s, "min"); ok {
		ago, err = time.ParseDuration(number + "m")
	}
	if number, ok := strings.CutSuffix(s, "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 14)
		ago = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || ago < time.Second {
		return fmt.Errorf("%q is not a time: give how long ago (30d, 12h, 5min, and at least 1s), a UTC date (2027-01-31) or 2027-01-31T12:00:00Z", s)
	}
	m.Time, m.ago = time.Now().Add(-ago), ago
	return nil
}

// readFlags are for commands that read the records.
type readFlags struct {
	Node string `placeholder:"ADDR" help:"Read this ledger node's copy (default: the leader's). It catches up first."`
	adminFlags
}

type periodFlags struct {
	Since moment `placeholder:"TIME" help:"Only assignments from this time on: 7d, 12h, 2027-01-31 or 2027-01-31T12:00:00Z."`
	Until moment `placeholder:"TIME" help:"Only assignments before this time."`
}

func (f periodFlags) Validate() error {
	if !f.Until.IsZero() && !f.Since.Before(f.Until.Time) {
		return errors.New("--since must be before --until")
	}
	return nil
}

func (f readFlags) read(ctx context.Context, out *console, period periodFlags, do func(*ledgerclient.Client, ledgerclient.Query) error) error {
	return f.withLeader(ctx, out, func(ledger *ledgerclient.Client, node string) error {
		if f.Node != "" {
			node = f.Node
			ask, cancel := context.WithTimeout(ctx, f.Timeout)
			defer cancel()
			// The node may be starting.
			if _, err := ledger.Describe(ask, node, grpc.WaitForReady(true)); err != nil {
				return err
			}
		}
		return do(ledger, ledgerclient.Query{Node: node, Since: period.Since.Time, Until: period.Until.Time, Progress: rowProgress(out, "read")})
	})
}

type ledgerStatusCmd struct{ adminFlags }

func (c *ledgerStatusCmd) Run(ctx context.Context, out *console) error {
	return c.withLedger(ctx, out, func(ledger *ledgerclient.Client, addrs []string) error {
		nodes := ledger.DescribeAll(ctx, c.seated(ctx, ledger.ID(), addrs), c.Timeout)
		err := out.print(nodes, func(w io.Writer) {
			fmt.Fprintln(w, "NODE\tASSIGNMENTS\tOUTCOMES\tUSED\tFREE\tDAYS LEFT\tNOTE")
			for _, node := range nodes.Nodes {
				writeLedgerNode(w, node)
			}
		})
		for _, node := range nodes.Nodes {
			if node.Info != nil {
				return err
			}
		}
		return errors.Join(err, errors.New("no ledger node answered"))
	})
}

// seated returns the ledger's present members, which a server's flags lag after `members replace`.
func (c *ledgerStatusCmd) seated(ctx context.Context, id identity.Group, known []string) (addrs []string) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	members, err := quorum.Admin{Group: admin.LedgerGroup, ID: id, Addrs: known, Transport: c.transport()}.Members(ctx)
	if err != nil {
		return known // Asking them says why each does not answer.
	}
	for _, m := range members {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}

func writeLedgerNode(w io.Writer, node *pb.LedgerNode) {
	info := node.Info
	if info == nil {
		fmt.Fprintf(w, "%s\t-\t-\t-\t-\t-\t%s\n", node.Addr, statusview.Printable(node.Error))
		return
	}
	days := "-"
	if info.DaysLeft != nil {
		days = fmt.Sprintf("%.1f", info.GetDaysLeft())
	}
	var notes []string
	if info.Leader {
		notes = append(notes, "leader")
	}
	if info.Full {
		notes = append(notes, "NEARLY FULL")
	}
	if info.PrunedBefore > 0 {
		notes = append(notes, "pruned before "+time.Unix(info.PrunedBefore, 0).UTC().Format(time.RFC3339))
	}
	fmt.Fprintf(w, "%s\t%d\t%d\t%d MiB\t%d MiB\t%s\t%s\n", node.Addr, info.Assignments, info.Outcomes,
		info.DiskUsedBytes>>20, info.DiskFreeBytes>>20, days, strings.Join(notes, ", "))
}

type ledgerPruneCmd struct {
	Before      moment `required:"" placeholder:"TIME" help:"Delete assignments made before this time: 90d, 2027-01-31 or 2027-01-31T12:00:00Z."`
	KeepTallies bool   `help:"Delete only the records, of whole hours, and keep the hourly sums that 'ebb value' reads."`
	Yes         bool   `help:"Required: you accept that they are gone for good."`
	adminFlags
}

func (c *ledgerPruneCmd) Run(ctx context.Context, out *console) error {
	before := c.Before.UTC().Format(time.RFC3339)
	switch {
	case c.Before.After(time.Now()):
		return badInput(fmt.Errorf("--before: %s is in the future", before))
	case !c.Yes:
		return badInput(fmt.Errorf("this deletes every record assigned before %s: run `ebb ledger backup` if you need them, then add --yes", before))
	}
	return c.withLeader(ctx, out, func(ledger *ledgerclient.Client, _ string) error {
		progress := rowProgress(out, "deleted")
		pruning := ledgerclient.Pruning{Before: c.Before.Time, Period: c.Before.ago, WholeHours: c.Before.coarse(), KeepTallies: c.KeepTallies}
		rows, used, err := ledger.PruneAs(ctx, pruning, func(rows uint64) { progress(rows, 0) })
		before = used.UTC().Format(time.RFC3339)
		if err != nil {
			return fmt.Errorf("after deleting %d rows (it is safe to run again): %w", rows, err)
		}
		result := struct {
			Rows   uint64 `json:"rows"`
			Before string `json:"before"`
		}{rows, before}
		return out.print(result, func(w io.Writer) {
			fmt.Fprintf(w, "Deleted %d rows from before %s. Tokens that old are now refused.\n", rows, before)
			if asked := c.Before.Time; used.Unix() < asked.Unix() && !used.Equal(asked.Truncate(time.Hour)) {
				fmt.Fprintln(w, "That is earlier than this clock says, because a time without records counts for at most a day. If the clock is right, give a date to delete more.")
			}
		})
	})
}
