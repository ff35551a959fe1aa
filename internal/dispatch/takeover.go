package dispatch

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A dispatcher has no disk, so its clients keep what it has learned of their cell: baseline's usual levels, the cuts and the cutoffs.
const (
	// It asks them for that during its first askFor, and again after no report for awayAfter, since another may have served them meanwhile.
	askFor, awayAfter = 3 * time.Second, 2 * time.Second
	// Over maxSaved bytes, nothing is handed over, and the successor measures the cell afresh.
	maxSaved = 16 << 10
)

// save returns what a successor should know, encoded.
func (c *Cell) save(h *harm) []byte {
	saved, err := proto.Marshal(&pb.SavedCell{Name: c.cfg.Name, Scope: h.scope.Save(), Cutoffs: h.tails.save()})
	if err != nil || len(saved) > maxSaved {
		return nil
	}
	return saved
}

// takeOver adopts the first such state that is of this cell. A client that has come from another has that one's.
func (c *Cell) takeOver(h *harm, encoded []byte) {
	if len(encoded) == 0 || len(encoded) > maxSaved || c.now >= h.asksUntil {
		return
	}
	var saved pb.SavedCell
	if proto.Unmarshal(encoded, &saved) == nil && saved.Name == c.cfg.Name {
		h.scope.Restore(saved.Scope)
		h.tails.restore(c.now, saved.Cutoffs)
		h.asksUntil = c.now
	}
}
