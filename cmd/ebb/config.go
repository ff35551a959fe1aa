package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

type configCmd struct {
	Check    configCheckCmd    `cmd:"" help:"Check a file, with no cluster."`
	Apply    configApplyCmd    `cmd:"" help:"Put a file in force, and show what that changes. A stop and a limit stay."`
	Show     configShowCmd     `cmd:"" help:"Print the configuration in force, or an earlier one."`
	History  configHistoryCmd  `cmd:"" help:"List changes, newest first, with who and why."`
	Rollback configRollbackCmd `cmd:"" help:"Go back to an earlier configuration."`
}

// readConfig returns a configuration file that parses, as written and as parsed.
func readConfig(path string) ([]byte, *config.Config, error) {
	return readConfigWith(path, config.Parse)
}

func readConfigWith(path string, parse func([]byte) (*config.Config, error)) ([]byte, *config.Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, badInput(err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, config.MaxBytes+1))
	if err != nil {
		return nil, nil, badInput(err)
	}
	if len(text) > config.MaxBytes {
		return nil, nil, badInput(fmt.Errorf("%s is over the limit of %d bytes", path, config.MaxBytes))
	}
	parsed, err := parse(text)
	if err != nil {
		return nil, nil, badInput(fmt.Errorf("%s: %w", path, err))
	}
	return text, parsed, nil
}

type configCheckCmd struct {
	File string `arg:"" help:"The configuration."`
}

type checkedPlan struct {
	Name  string  `json:"name"`
	Mode  string  `json:"mode"`
	Users float64 `json:"users"`
}

func (c *configCheckCmd) Run(out *console) error {
	_, parsed, err := readConfig(c.File)
	if err != nil {
		return err
	}
	plans := []checkedPlan{}
	for _, plan := range parsed.Plans {
		plans = append(plans, checkedPlan{plan.Name, statusview.Mode(plan.Mode), plan.Users})
	}
	return out.print(map[string][]checkedPlan{"plans": plans}, func(w io.Writer) {
		fmt.Fprintf(w, "%s is valid.\n", c.File)
		if len(plans) == 0 {
			fmt.Fprintln(w, "It has no plans, so it allows no extra work.")
		}
		for _, plan := range plans {
			fmt.Fprintf(w, "  %s\t%s for %s of users\n", plan.Name, plan.Mode, statusview.Percent(plan.Users))
		}
	})
}

type configApplyCmd struct {
	File   string  `arg:"" help:"The configuration."`
	DryRun bool    `help:"Only show what it would change."`
	After  *uint64 `placeholder:"CHANGE" help:"Refuse unless the configuration in force is still that of this change."`
	changeFlags
}

func (c *configApplyCmd) Run(ctx context.Context, out *console) error {
	text, _, err := readConfig(c.File)
	if err != nil {
		return err
	}
	if c.DryRun {
		return c.preview(ctx, out, text)
	}
	return c.change(ctx, out, func(cluster *admin.Client, ctx context.Context, by admin.Author) (*pb.ChangeResponse, error) {
		if c.After != nil {
			return cluster.ApplyAfter(ctx, by, text, *c.After)
		}
		return cluster.Apply(ctx, by, text)
	})
}

type previewedConfig struct {
	After       uint64   `json:"after"`
	Differences []string `json:"differences"`
}

func (c *configApplyCmd) preview(ctx context.Context, out *console, text []byte) error {
	return c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		current, err := cluster.Config(ctx, 0)
		if err != nil && status.Code(err) != codes.NotFound {
			return err
		}
		if c.After != nil && *c.After != current.GetNumber() {
			return status.Errorf(codes.InvalidArgument, "it would be refused, because the configuration in force is that of change %d, and not %d; `ebb config history` lists the changes", current.GetNumber(), *c.After)
		}
		differences := config.Changes(current.GetConfig(), config.Stored(text))
		return out.print(previewedConfig{current.GetNumber(), differences}, func(w io.Writer) {
			fmt.Fprintln(w, "Nothing was applied. Against the configuration in force:")
			writeDifferences(w, differences)
			fmt.Fprintf(w, "Apply it with `--after %d` to be sure that it changes only that.\n", current.GetNumber())
		})
	})
}

func writeDifferences(w io.Writer, lines []string) {
	if len(lines) == 0 {
		fmt.Fprintln(w, "  No setting differs.")
	}
	for _, line := range lines {
		fmt.Fprintln(w, " ", statusview.Printable(line))
	}
}

type configRollbackCmd struct {
	Change uint64 `arg:"" optional:"" help:"The change to go back to (default: the configuration before this one)."`
	changeFlags
}

func (c *configRollbackCmd) Run(ctx context.Context, out *console) error {
	return c.change(ctx, out, func(cluster *admin.Client, ctx context.Context, by admin.Author) (*pb.ChangeResponse, error) {
		return cluster.Rollback(ctx, by, c.Change)
	})
}

type configShowCmd struct {
	Change uint64 `arg:"" optional:"" help:"The change whose configuration to print (default: the one in force)."`
	adminFlags
}

type shownConfig struct {
	Change uint64 `json:"change"`
	Text   string `json:"text"`
}

func (c *configShowCmd) Run(ctx context.Context, out *console) error {
	return c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		change, err := cluster.Config(ctx, c.Change)
		if err != nil {
			return err
		}
		if out.JSON {
			return out.print(shownConfig{change.GetNumber(), string(change.GetConfig())}, nil)
		}
		if c.Change == 0 {
			out.progress("This is the configuration of change %d. Apply an edit with `--after %[1]d`, so that it overwrites no later change.", change.GetNumber())
		}
		_, err = out.Out.Write(change.GetConfig()) // byte for byte, so that it can be edited and applied
		return err
	})
}

type configHistoryCmd struct {
	Last   uint32 `default:"20" help:"How many changes to list, at most 1000 (default ${default})."`
	Before uint64 `help:"List only changes numbered below this."`
	adminFlags
}

func (c *configHistoryCmd) Run(ctx context.Context, out *console) error {
	return c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		changes, err := cluster.History(ctx, c.Before, c.Last)
		if err != nil {
			return err
		}
		return out.print(&pb.HistoryResponse{Changes: changes}, func(w io.Writer) {
			fmt.Fprintln(w, "CHANGE\tWHEN\tWHAT\tWHO\tWHY")
			for _, change := range changes {
				fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", change.GetNumber(), statusview.When(change), describeChange(change),
					statusview.Printable(change.GetWho()), statusview.Printable(change.GetWhy()))
			}
		})
	})
}
