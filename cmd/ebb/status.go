package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
)

type statusCmd struct {
	Service string `placeholder:"NAME" help:"Show only one service."`
	adminFlags
}

func (c *statusCmd) Run(ctx context.Context, out *console) error {
	return c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		status, err := cluster.StatusOf(ctx, c.Service)
		if err != nil {
			return err
		}
		return out.print(status, func(w io.Writer) {
			view := statusview.New(status)
			for _, note := range view.Notes {
				fmt.Fprintln(w, note.Text)
			}
			fmt.Fprintln(w, view.Cluster)
			for _, table := range view.Tables {
				printTable(w, table)
			}
		})
	})
}

// printTable writes a blank line and a table, unless that has no rows.
func printTable(w io.Writer, table statusview.Table) {
	if len(table.Rows) > 0 {
		fmt.Fprintf(w, "\n%s\n", strings.ToUpper(strings.Join(table.Columns, "\t")))
	}
	for _, row := range table.Rows {
		fmt.Fprintln(w, strings.Join(row, "\t"))
	}
}

type explainCmd struct {
	Plan string `required:"" help:"The plan's name."`
	adminFlags
}

func (c *explainCmd) Run(ctx context.Context, out *console) error {
	return c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		why, err := cluster.Explain(ctx, c.Plan)
		if err != nil {
			return err
		}
		status, err := cluster.Status(ctx)
		if err != nil {
			return err
		}
		return out.print(why, func(w io.Writer) {
			for _, line := range statusview.Verdict(why) {
				fmt.Fprintln(w, line)
			}
			printTable(w, statusview.WhatIfs(why))
			printTable(w, statusview.Constraints(why))
			printTable(w, statusview.ExplainedZones(why))
			printTable(w, statusview.Costs(status, why.GetPlan()))
		})
	})
}
