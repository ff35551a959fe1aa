package cells

import "testing"

func TestCellsAreFormedUpToTheLimit(t *testing.T) {
	f := &fleet{}
	f.add("serving", "", 1, Max)
	f.Load = 2 * Max * mostLoad
	f.settle()
	served := map[uint32]bool{}
	for _, r := range f.records {
		for _, cell := range r.GetCells() {
			if _, number, formed := Parse(Name(cell)); !formed || number != cell {
				t.Fatalf("cell %d has a name that cannot be read back", cell)
			}
			served[cell] = true
		}
	}
	if len(f.Capacity()) != Max || len(served) != Max {
		t.Errorf("there are %d cells, and %d have a gate, want %d", len(f.Capacity()), len(served), Max)
	}
}
