package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/wire/identity"
)

type idCmd struct {
	Show idShowCmd `cmd:"" default:"withargs" help:"Print the id of the running cluster, for EBB_CLUSTER. This is the default."`
	New  idNewCmd  `cmd:"" help:"Print a fresh id, to give a new cluster's servers before ebb bootstrap. Needs no cluster."`
}

func printID(out *console, id string) error {
	return out.print(map[string]string{"cluster": id}, func(w io.Writer) { fmt.Fprintln(w, id) })
}

type idShowCmd struct{ adminFlags }

func (c *idShowCmd) Run(ctx context.Context, out *console) error {
	return c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		where, err := cluster.Identify(ctx)
		if err != nil {
			return err
		}
		return printID(out, where.GetCluster())
	})
}

type idNewCmd struct {
	Size       int `default:"3" enum:"1,3,5" help:"Members in each group: 1, 3 or 5 (default ${default})."`
	LedgerSize int `default:"0" enum:"0,1,3,5" help:"Members of the ledger, if not as many as --size."`
}

func (c *idNewCmd) Run(out *console) error {
	return printID(out, identity.ID{Controller: identity.NewGroup(c.Size), Ledger: identity.NewGroup(cmp.Or(c.LedgerSize, c.Size))}.String())
}
