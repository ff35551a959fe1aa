package statusview

import (
	"fmt"

	"github.com/lanternfeed/ebb/internal/control/governor"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const cutsShown = 10

// cuts says where the governor holds plans back, and why.
func cuts(p *pb.PolicyStatus) (notes []Note) {
	all := p.GetCuts()
	for _, c := range all[:min(len(all), cutsShown)] {
		notes = append(notes, Note{Bad, Printable(fmt.Sprintf("The governor holds %s back %s", c.GetPlan(), governor.Describe(c)))})
	}
	if len(all) > cutsShown {
		notes = append(notes, Note{Bad, fmt.Sprintf("`ebb status --json` lists %d more cuts.", len(all)-cutsShown)})
	}
	return notes
}

// holds says which plans are held back with no cut, for their start or for a test.
func holds(p *pb.PolicyStatus) (notes []Note) {
	for _, plan := range p.GetPlans() {
		if h := plan.GetHold(); h != nil {
			note := Note{Idle, Printable(h.GetWhy().GetDetail() + " " + h.GetWhy().GetRemedy())}
			if h.GetOverdue() {
				note.Tone = Warn
			}
			notes = append(notes, note)
		}
	}
	if more := len(notes) - cutsShown; more > 0 {
		notes = append(notes[:cutsShown], Note{Warn, fmt.Sprintf("`ebb status --json` lists %d more plans that are held back.", more)})
	}
	return notes
}
