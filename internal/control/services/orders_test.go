package services

import (
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestOnlyWhatMayAllowAServiceLessTightensItsOrders(t *testing.T) {
	const text = `
pools: {model: {kind: opportunistic}}
endpoints: {e: {cutoff: 50ms, allow_slower_p99: true}}
plans:
  mine: {service: us, uses: {model: 1ms}, mode: live}
  trial: {service: us, uses: {model: 2ms}, mode: shadow}
  theirs: {service: them, uses: {model: 3ms}, mode: live}
`
	limit := func(number uint64, plan, zone string, to float64) *pb.LoggedChange {
		return &pb.LoggedChange{Number: number, Kind: pb.ChangeKind_CHANGE_KIND_SCOPED_LIMIT, Plan: plan, Zone: zone, Limit: to}
	}
	orders := func(text string, scoped ...*pb.LoggedChange) Orders {
		cfg, err := config.Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		return Orders{Settings{Config: cfg, Limit: 1, Scoped: scoped}, Parts(cfg)["us"]}
	}
	plan, zone := limit(1, "mine", "", 0.5), limit(2, "", "east", 0.5)
	edited := func(oldNew ...string) Orders { return orders(strings.NewReplacer(oldNew...).Replace(text), plan, zone) }
	for name, c := range map[string]struct {
		next     Orders
		tightens bool
	}{
		"its limit is lowered":      {orders(text, zone, limit(3, "Mine", "", 0.4)), true},
		"its limit is raised":       {orders(text, zone, limit(3, "mine", "", 0.6)), false},
		"its other plan is limited": {orders(text, plan, zone, limit(3, "trial", "", 0.9)), true},
		"another's is limited":      {orders(text, plan, zone, limit(3, "theirs", "", 0.1)), false},
		"a zone's is lowered":       {orders(text, plan, limit(3, "", "east", 0.4)), true},
		"a zone's is raised":        {orders(text, plan, limit(3, "", "east", 0.6)), false},
		"a zone is stopped":         {orders(text, plan, zone, &pb.LoggedChange{Number: 3, Kind: pb.ChangeKind_CHANGE_KIND_SCOPED_STOP, Zone: "west"}), true},
		"limits are lifted":         {orders(text), false},
		"a comment":                 {edited("plans:", "plans: # ours"), false},
		"its plan is off":           {edited("1ms}, mode: live", "1ms}, mode: off"), true},
		"its plan is in shadow":     {edited("1ms}, mode: live", "1ms}, mode: shadow"), true},
		"its plan goes live":        {edited("shadow", "live"), false},
		"its plan moves":            {edited("mine: {service: us", "mine: {service: them"), true},
		"it gains a plan":           {edited("service: them", "service: us"), false},
		"it is removed":             {edited("service: us", "service: them"), true},
		"another's plan is off":     {edited("3ms}, mode: live", "3ms}, mode: off"), false},
		"a cutoff is shortened":     {edited("50ms", "20ms"), true},
	} {
		if got := c.next.Tightens(edited()); got != c.tightens {
			t.Errorf("%s: Tightens is %v", name, got)
		}
	}
}
