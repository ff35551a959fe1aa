package raw

import (
	"fmt"
	"strings"
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Guard is one guard that held extra work back, as the controller reported about once a second.
type Guard struct {
	At   time.Duration
	Name string
	// Plan is empty for every plan, and Where for the whole fleet.
	Plan, Where string
	Evidence    string
}

// Guards is the table of Guard.
var Guards = &Table[Guard]{name: "guards", optional: true, columns: []column[Guard]{
	micros("at_us", func(g *Guard) *time.Duration { return &g.At }),
	text("guard", func(g *Guard) *string { return &g.Name }),
	text("plan", func(g *Guard) *string { return &g.Plan }),
	text("where", func(g *Guard) *string { return &g.Where }),
	text("evidence", func(g *Guard) *string { return &g.Evidence }),
}}

// GuardsOf gives a row for each guard that a controller's status shows to be holding work back.
func GuardsOf(at time.Duration, status *ebbv1.PolicyStatus) (rows []Guard) {
	if status.GetStopped() {
		rows = append(rows, Guard{At: at, Name: "operator", Evidence: "Extra work is stopped."})
	}
	if limit := status.GetLimit(); limit > 0 && limit < 1 {
		rows = append(rows, Guard{At: at, Name: "operator", Evidence: fmt.Sprintf("Extra work is limited to %.0f%% of spare capacity.", 100*limit)})
	}
	for _, r := range status.GetResources() {
		if r.GetHarmed() && r.GetShard() == "" {
			rows = append(rows, Guard{At: at, Name: "pool slowed", Where: "pool " + r.GetPool(), Evidence: fmt.Sprintf("Its share was cut to %.0f%%.", 100*r.GetShare())})
		}
	}
	for _, cut := range status.GetCuts() {
		var where []string
		if cut.GetCell() != "" {
			where = append(where, "cell "+cut.GetCell())
		}
		if cut.GetEndpoint() != "" {
			where = append(where, "endpoint "+cut.GetEndpoint())
		}
		rows = append(rows, Guard{At: at, Name: "governor: " + cut.GetState(), Plan: cut.GetPlan(), Where: strings.Join(where, ", "), Evidence: cut.GetEvidence()})
	}
	return rows
}
