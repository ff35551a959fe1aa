package governor

import (
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// IsTest reports whether a cut is part of a probe, or of the return that follows one.
func IsTest(c *pb.CutStatus) bool {
	return c.State == meter.Probing || c.State == stateNames[returning]
}

// Shaky reports whether hosts have lately lost so much time that no slowdown would bring a probe.
func (s *Scope) Shaky() bool { return s.shaky > 0 }
