package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternfeed/ebb/internal/value/ledger/export"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
)

// outputFlags name a file that a command makes.
type outputFlags struct {
	File  string `arg:"" help:"The file to write, or - for standard output."`
	Force bool   `help:"Replace the file if it exists."`
}

type writtenFile struct {
	File        string `json:"file"`
	Assignments uint64 `json:"assignments"`
	Outcomes    uint64 `json:"outcomes"`
}

// write makes the file and reports it. The file appears, synced, only if fill succeeds.
func (f outputFlags) write(out *console, fill func(io.Writer, *writtenFile) error) error {
	written := writtenFile{File: f.File}
	buffered := func(w io.Writer) error {
		buffer := bufio.NewWriterSize(w, 1<<20)
		if err := fill(buffer, &written); err != nil {
			return err
		}
		return buffer.Flush()
	}
	if f.File == "-" {
		return buffered(out.Out)
	}
	if info, err := os.Stat(f.File); err == nil && !info.Mode().IsRegular() {
		return badInput(fmt.Errorf("%s is not a regular file: use - to write to a pipe", f.File))
	} else if err == nil && !f.Force {
		return f.exists()
	}
	if err := f.create(buffered); err != nil {
		return err
	}
	return out.print(written, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %d assignments and %d outcomes to %s.\n", written.Assignments, written.Outcomes, f.File)
	})
}

func (f outputFlags) exists() error {
	return badInput(fmt.Errorf("%s exists: choose another name, or add --force", f.File))
}

func (f outputFlags) create(fill func(io.Writer) error) error {
	dir, err := os.Open(filepath.Dir(f.File))
	if err != nil {
		return badInput(err)
	}
	defer dir.Close()
	temp, err := os.CreateTemp(dir.Name(), filepath.Base(f.File)+".partial-*")
	if err != nil {
		return badInput(err)
	}
	defer os.Remove(temp.Name())
	if err := errors.Join(fill(temp), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	// A link takes the name only if it is free, and leaves the rename nothing to do. It finds the name taken even where links cannot be made.
	if !f.Force && errors.Is(os.Link(temp.Name(), f.File), os.ErrExist) {
		return f.exists()
	}
	return errors.Join(os.Rename(temp.Name(), f.File), dir.Sync())
}

type ledgerExportCmd struct {
	outputFlags
	Format  string `enum:"csv,parquet," default:"" help:"csv or parquet (default: by the file's ending, and csv for -)."`
	Outcome string `placeholder:"NAME" help:"Fill the column outcome with the outcome of this name (default: the one with no name)."`
	periodFlags
	readFlags
}

func (c *ledgerExportCmd) Run(ctx context.Context, out *console) error {
	if c.Outcome != "" && !token.IsOutcomeName(c.Outcome) {
		return badInput(fmt.Errorf("--outcome: %w", token.ErrOutcomeName))
	}
	newWriter := export.NewCSV
	switch ending := strings.ToLower(filepath.Ext(c.File)); {
	case c.Format == "parquet" || c.Format == "" && ending == ".parquet":
		newWriter = export.NewParquet
	case c.Format == "" && ending != ".csv" && c.File != "-":
		return badInput(fmt.Errorf("%s ends in neither .csv nor .parquet: give --format", c.File))
	}
	return c.write(out, func(file io.Writer, written *writtenFile) error {
		return c.read(ctx, out, c.periodFlags, func(ledger *ledgerclient.Client, q ledgerclient.Query) error {
			w := newWriter(file)
			q.Merged, q.Outcome = true, c.Outcome
			if err := ledger.Scan(ctx, q, func(r *ledgerclient.Record) error {
				if written.Assignments++; r.HasOutcome {
					written.Outcomes++
				}
				return w.Write(r)
			}); err != nil {
				return err
			}
			return w.Close()
		})
	})
}

type ledgerBackupCmd struct {
	outputFlags
	readFlags
}

func (c *ledgerBackupCmd) Run(ctx context.Context, out *console) error {
	return c.write(out, func(file io.Writer, written *writtenFile) error {
		return c.read(ctx, out, periodFlags{}, func(ledger *ledgerclient.Client, q ledgerclient.Query) error {
			info, err := ledger.Backup(ctx, q, file)
			written.Assignments, written.Outcomes = info.GetAssignments(), info.GetOutcomes()
			return err
		})
	})
}

type ledgerRestoreCmd struct {
	File       string `arg:"" help:"A file made by backup."`
	Check      bool   `help:"Only check that the file is whole. Needs no cluster."`
	WithPruned bool   `help:"If the backup was made during a prune, also add what that had yet to delete. Those records bias reports."`
	adminFlags
}

func (c *ledgerRestoreCmd) Run(ctx context.Context, out *console) error {
	file, err := os.Open(c.File)
	if err != nil {
		return badInput(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return badInput(err)
	}
	if !info.Mode().IsRegular() && !c.Check {
		return badInput(fmt.Errorf("%s is not a regular file, and a backup is read twice: save it to a file first", c.File))
	}
	if err := ledgerclient.CheckBackup(ctx, file, rowProgress(out, "checked")); err != nil {
		return badInput(fmt.Errorf("%s: %w; nothing was restored", c.File, err))
	}
	if c.Check {
		return out.print(map[string]bool{"whole": true}, func(w io.Writer) { fmt.Fprintln(w, c.File, "is whole.") })
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return badInput(err)
	}
	return c.withLeader(ctx, out, func(ledger *ledgerclient.Client, _ string) error {
		done, err := ledger.Restore(ctx, file, ledgerclient.RestoreOptions{Written: info.ModTime(), WithPruned: c.WithPruned, Progress: rowProgress(out, "restored")})
		if err != nil {
			return fmt.Errorf("after adding %d rows (it is safe to run again): %w", done.Added, err)
		}
		return out.print(done, func(w io.Writer) {
			fmt.Fprintf(w, "Added %d rows; %d were already there.\n", done.Added, done.AlreadyPresent)
			if done.Pruned > 0 {
				fmt.Fprintf(w, "Left out %d rows from before this ledger's last prune, or the backup's: to read them, restore into a new ledger with --with-pruned.\n", done.Pruned)
			}
			if done.EstimatesRestored {
				fmt.Fprintln(w, "The estimates are the backup's.")
			} else {
				fmt.Fprintln(w, "The ledger keeps its own estimates, which come from live records or a newer backup.")
			}
		})
	})
}
