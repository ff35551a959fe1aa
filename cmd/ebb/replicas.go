package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

type replicasCmd struct {
	Pool string `help:"Show only this pool, with its curve of value against cores."`
	adminFlags
}

func (c *replicasCmd) Run(ctx context.Context, out *console) error {
	return c.withAdmin(ctx, out, func(ctx context.Context, cluster *admin.Client) error {
		status, err := cluster.Status(ctx)
		if err != nil {
			return err
		}
		pools, all := replicaPools(status.GetPolicy()), advice.Sorted(status.GetPolicy().GetAdvice())
		if pool := spelling.Key(c.Pool); pool != "" {
			if !slices.Contains(pools, pool) {
				return fmt.Errorf("there is no opportunistic pool %q; the configuration has %s", c.Pool, cmp.Or(strings.Join(pools, ", "), "none"))
			}
			all = slices.DeleteFunc(all, func(a *pb.Advice) bool { return a.GetPool() != pool })
		}
		return out.print(&pb.AdviceList{Advice: all}, func(w io.Writer) {
			switch {
			case len(pools) == 0:
				fmt.Fprintln(w, "The configuration has no opportunistic pool.")
			case len(all) == 0:
				fmt.Fprintln(w, "There is no advice yet. It takes about 10 s of requests while extra work is allowed and no plan is stopped.")
			default:
				fmt.Fprintln(w, "Advised cores earn more than they cost. With no cost_per_hour or no worth, they are what all demand would fill.")
			}
			if printTable(w, statusview.Advice(all)); c.Pool != "" {
				printTable(w, statusview.ValueCurves(all))
			}
		})
	})
}

func replicaPools(p *pb.PolicyStatus) (names []string) {
	for _, r := range p.GetResources() {
		if r.GetOpportunistic() && !slices.Contains(names, r.GetPool()) {
			names = append(names, r.GetPool())
		}
	}
	return names
}
