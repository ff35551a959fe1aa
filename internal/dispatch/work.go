package dispatch

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// What a busy dispatcher spends on a call with its answer, and on each of their bytes. See docs/speed.md.
const workPerCall, workPerByte = 25 * time.Microsecond, time.Nanosecond

// countCalls counts what a client offers, since a call that is refused has to be read too.
func (c *Cell) countCalls(m *pb.FromClient) {
	if m.Order != nil && m.Part == nil {
		c.work += workPerCall
	}
	c.work += time.Duration(len(m.Relayed.GetCall())) * workPerByte
	for _, step := range m.Part.GetSteps() {
		c.work += workPerCall + time.Duration(len(step.Call))*workPerByte
	}
}

func (c *Cell) countAnswer(m *pb.FromGate) { c.work += time.Duration(len(m.Reply)) * workPerByte }

// TakeWork returns the CPU time that the calls and bytes since the last call should have taken.
func (c *Cell) TakeWork() (work time.Duration) {
	work, c.work = c.work, 0
	return work
}

// SetFull asks the cell's clients to find a less busy relay, or stops asking. It serves those that stay.
func (c *Cell) SetFull(now mono.Time, full bool) {
	if full != c.full {
		c.now, c.full = now, full
		c.checkService()
	}
}
