package governor

import (
	"fmt"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Describe gives a cut's scope, its evidence and its next try. It follows words such as "Plan deep is held back".
func Describe(c *pb.CutStatus) string {
	where := "in every cell"
	if c.Local && c.Cell == "" {
		where = "in the cell with no name"
	} else if c.Local {
		where = fmt.Sprintf("in cell %q", c.Cell)
	}
	next := "The plan is stopped for a moment, to see whether that helps."
	switch c.State {
	case stateNames[returning]:
		next = "That ended when the plan was stopped. The plan is now returning, to see whether it comes back."
	case stateNames[resting]:
		next = fmt.Sprintf("That came and went with extra work. More will be tried in %.0f s.", c.NextTryS)
	case stateNames[growing]:
		next = "That came and went with extra work. More is now being tried."
	}
	if c.Endpoint != "" {
		where = fmt.Sprintf("on endpoint %q %s", c.Endpoint, where)
	}
	return fmt.Sprintf("%s. %s %s", where, c.Evidence, next)
}
