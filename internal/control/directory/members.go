package directory

// Member is one gate of a cell.
type Member struct {
	// ID is new with each process, even at the same address.
	ID                uint64
	Addr, Pool, Shard string
	Cores             int
	Opportunistic     bool
	// Usable is false for a gate that was lost a moment ago and may be back, so
	// that a connection to it is worth keeping.
	Usable bool
}

// Members returns the gates of a cell in a fixed order: by pool, shard and the
// hash of the address. The caller owns the slice.
func (d *Directory) Members(cell string) (members []Member) {
	c := d.cells[cell]
	if c == nil {
		return nil
	}
	for _, g := range c.groups {
		for _, e := range g.gates {
			r := e.record
			members = append(members, Member{
				ID: r.GetId(), Addr: r.GetAddr(), Pool: r.GetPool(), Shard: r.GetShard(),
				Cores: int(r.GetCores()), Opportunistic: r.GetOpportunistic(), Usable: r.GetUsable(),
			})
		}
	}
	return members
}

// CellVersion changes whenever Members would. It is zero for a cell that is not known.
func (d *Directory) CellVersion(cell string) uint64 {
	if c := d.cells[cell]; c != nil {
		return c.changed
	}
	return 0
}
