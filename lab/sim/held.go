package sim

import "github.com/lanternfeed/ebb/lab/raw"

// noteHeld records the requests whose baseline was done, and which a client that has just died had not answered.
func (c *client) noteHeld() {
	for _, r := range c.cell.open.all {
		if r != nil && r.client == c && r.baselineDone != 0 {
			c.cell.helds.add(raw.Held{ID: r.ID, BaselineDone: r.baselineDone.Sub(r.start()), Cutoff: r.decision.Cutoff})
		}
	}
}
