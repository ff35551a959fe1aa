package desk

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/dispatch"
)

// closedCell is what is left of a cell that held some plan back when its last client left.
type closedCell struct {
	name   string
	left   mono.Time
	memory *dispatch.Memory
}

// remember keeps a retired cell's cuts. The caller holds the desk's lock.
func (d *Desk) remember(c *cell) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if memory := c.core.Bequeath(); memory != nil {
		d.closed = append(slices.Delete(d.closed, 0, max(len(d.closed)+1-maxRemembered, 0)), closedCell{c.name, c.left, memory})
	}
}

// recall gives them to a cell that is not yet in use. The caller holds the desk's lock.
func (d *Desk) recall(c *cell) {
	d.closed = slices.DeleteFunc(d.closed, func(old closedCell) bool { return mono.Now().Sub(old.left) > rememberFor })
	if i := slices.IndexFunc(d.closed, func(old closedCell) bool { return old.name == c.name }); i >= 0 {
		c.core.Recall(d.closed[i].memory)
		d.closed = slices.Delete(d.closed, i, i+1)
	}
}
