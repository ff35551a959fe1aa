package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	"github.com/lanternfeed/ebb/internal/quorum"
	"github.com/lanternfeed/ebb/internal/wire/identity"
)

type membersCmd struct {
	List     membersListCmd     `cmd:"" default:"withargs" help:"Show each node's state, and whom it awaits. This is the default."`
	Replace  membersReplaceCmd  `cmd:"" help:"Replace a member with a running node at another address."`
	Resize   membersResizeCmd   `cmd:"" name:"add" aliases:"remove" hidden:"" passthrough:""`
	Override membersOverrideCmd `cmd:"" help:"Let a starting node stop waiting for nodes that are gone. Can lose data."`
	Rebuild  membersRebuildCmd  `cmd:"" help:"Make one node the only voter, after most disks are lost. Can lose data."`
}

// groups finds both Raft groups through whichever server answers, leader or not.
func (f adminFlags) groups(ctx context.Context, cluster *admin.Client) ([]quorum.Admin, error) {
	where, err := cluster.Locate(ctx)
	if err != nil {
		return nil, err
	}
	id, _ := identity.Parse(where.GetCluster()) // Locate has checked it.
	var groups []quorum.Admin
	for _, g := range []quorum.Admin{
		{Group: admin.ControllerGroup, ID: id.Controller, Addrs: where.GetControllers(), Transport: f.transport()},
		{Group: admin.LedgerGroup, ID: id.Ledger, Addrs: where.GetLedgers(), Transport: f.transport()},
	} {
		if len(g.Addrs) > 0 {
			groups = append(groups, g)
		}
	}
	return groups, nil
}

type membersListCmd struct{ adminFlags }

type groupMembers struct {
	Group   string          `json:"group"`
	Members []quorum.Member `json:"members"`
	Error   string          `json:"error,omitempty"`
}

func (c *membersListCmd) Run(ctx context.Context, out *console) error {
	return c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		groups, err := c.groups(ctx, cluster)
		if err != nil {
			return err
		}
		listed := make([]groupMembers, len(groups))
		var asking errgroup.Group
		for i, group := range groups {
			asking.Go(func() error {
				members, err := group.Members(ctx)
				listed[i] = groupMembers{Group: group.Group, Members: members}
				if err != nil {
					listed[i].Error = withoutRPCFraming(err)
					return fmt.Errorf("%s: %w", group.Group, err)
				}
				return nil
			})
		}
		// One group that is down must not hide the other.
		err = asking.Wait()
		return errors.Join(out.print(listed, func(w io.Writer) { writeMembers(w, listed) }), err)
	})
}

func writeMembers(w io.Writer, groups []groupMembers) {
	fmt.Fprintln(w, "GROUP\tADDRESS\tSTATE\tTERM\tAPPLIED\tNOTE")
	for _, group := range groups {
		for _, m := range group.Members {
			note := m.Detail
			if len(m.Awaits) > 0 {
				note = "awaits " + strings.Join(m.Awaits, ", ") + ". " + note
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%s\n", group.Group, m.Addr, m.State, m.Term, m.Applied, statusview.Printable(note))
		}
	}
}

// groupFlags are for commands that change one group.
type groupFlags struct {
	Group string `required:"" enum:"controller,ledger" help:"Which group: controller or ledger."`
	adminFlags
}

func (f groupFlags) change(ctx context.Context, out *console, done string, do func(context.Context, quorum.Admin) error) error {
	return f.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		groups, err := f.groups(ctx, cluster)
		if err != nil {
			return err
		}
		for _, group := range groups {
			if group.Group != f.Group {
				continue
			}
			if err := do(ctx, group); err != nil {
				return err
			}
			return out.print(map[string]string{"group": f.Group, "done": done}, func(w io.Writer) {
				fmt.Fprintf(w, "%s: %s. `ebb members` shows how it goes.\n", f.Group, done)
			})
		}
		return fmt.Errorf("the server that answered knows no %s group", f.Group)
	})
}

type membersReplaceCmd struct {
	Old string `arg:"" help:"The address of the member to replace."`
	New string `arg:"" help:"The address of the node that replaces it."`
	groupFlags
}

func (c *membersReplaceCmd) Run(ctx context.Context, out *console) error {
	if c.Old == "" || c.New == "" {
		return badInput(errors.New("both addresses are needed"))
	}
	return c.change(ctx, out, c.New+" replaces "+c.Old, func(ctx context.Context, g quorum.Admin) error {
		return g.Replace(ctx, c.Old, c.New)
	})
}

// membersResizeCmd says what has become of two commands of version 0.3.
type membersResizeCmd struct {
	Args []string `arg:"" optional:""`
}

func (*membersResizeCmd) Run() error {
	return badInput(errors.New("a cluster's size is fixed: `ebb members replace` moves a member, and `ebb import` moves everything into a new cluster of another size"))
}

type membersOverrideCmd struct {
	Addr           string `arg:"" help:"The node's address."`
	AcceptDataLoss bool   `help:"Required: you accept that what only the missing nodes hold is lost."`
	groupFlags
}

func (c *membersOverrideCmd) Validate() error {
	if !c.AcceptDataLoss {
		return errors.New("what only the missing nodes hold would be lost: confirm with --accept-data-loss")
	}
	return nil
}

func (c *membersOverrideCmd) Run(ctx context.Context, out *console) error {
	return c.change(ctx, out, c.Addr+" no longer waits", func(ctx context.Context, g quorum.Admin) error {
		return g.Override(ctx, c.Addr)
	})
}

type membersRebuildCmd struct{ membersOverrideCmd }

func (c *membersRebuildCmd) Run(ctx context.Context, out *console) error {
	return c.change(ctx, out, c.Addr+" is the only voter", func(ctx context.Context, g quorum.Admin) error {
		return g.Rebuild(ctx, c.Addr)
	})
}
