package governor

import (
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// IsTest reports whether a cut is part of a probe, or of the return that follows one.
func IsTest(c *pb.CutStatus) bool {
	return c.State == meter.Probing || c.State == stateNames[returning]
}
