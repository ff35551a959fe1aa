package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/lanternfeed/ebb/lab/demo"
	"github.com/lanternfeed/ebb/lab/report"
)

type demoCmd struct {
	Out string `placeholder:"DIR" help:"Folder for the raw files and the report (default: a new temporary one)."`
}

func (c *demoCmd) Run(ctx context.Context, out *console) (err error) {
	if c.Out == "" {
		if c.Out, err = os.MkdirTemp("", "ebb-demo-"); err != nil {
			return err
		}
	}
	story := out.Out
	if out.JSON {
		story = io.Discard
	}
	rep, err := demo.Run(ctx, story, c.Out)
	if err != nil {
		return err
	}
	err = out.print(rep, func(w io.Writer) { fmt.Fprintf(w, "Charts: %s\n", filepath.Join(c.Out, "report.html")) })
	if err != nil {
		return err
	}
	// One short pair on whatever machine is at hand cannot judge latency.
	for promise, status := range rep.Promises {
		if status == report.Broken && promise != report.Latency {
			return exitError{code: exitFailed}
		}
	}
	return nil
}
