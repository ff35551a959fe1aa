package directory

import "testing"

func TestGatesAreListedUpToTheLimit(t *testing.T) {
	d, last := fleet(MaxGates-1), record(MaxGates, 1, 1, true)
	if d.Full(last.Id) {
		t.Fatal("there is no room for the last gate")
	}
	last.Cores = MaxCores
	if d.Hear(last); len(d.Listing().Records) != MaxGates || d.Full(last.Id) || !d.Full(last.Id+1) {
		t.Errorf("%d gates are listed; full for a listed one: %t, and for another: %t", len(d.Listing().Records), d.Full(last.Id), d.Full(last.Id+1))
	}
}
