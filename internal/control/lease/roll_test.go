package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestStopIsConfirmedByAcknowledgementOrExpiry(t *testing.T) {
	b := NewRoll(at(0), 2)
	b.Confirm(at(0))
	b.Grant(at(0), 1, at(Max), Claim{Holder: 1}, true)
	b.Grant(at(0), 1, at(Max), Claim{Holder: 2}, true)
	expect := func(now time.Duration, want int, wantComplete bool) {
		t.Helper()
		if got := b.Progress(at(now)); got.Working != want || got.Complete != wantComplete {
			t.Errorf("at %v: %+v; want %d working, complete %v", now, got, want, wantComplete)
		}
	}
	b.Grant(at(0), 2, at(Max), Claim{Holder: 1, Applied: Version{2, 1}}, false)
	expect(0, 2, false)
	b.Grant(at(0), 3, at(Max), Claim{Holder: 1, Applied: Version{2, 2}}, false)
	expect(Max-1, 1, false)
	b.Confirm(at(Max))
	expect(Max, 0, true)
}

func TestAClaimThatAnotherRelayRepeatsConfirmsNothing(t *testing.T) {
	b := NewRoll(at(0), 2)
	b.Confirm(at(Max))
	before := Claim{Holder: 1, Applied: Version{2, 1}}
	b.Grant(at(Max), 1, at(2*Max), Claim{Holder: 1}, true)
	b.Grant(at(Max), 2, at(2*Max), before, false)
	b.Grant(at(Max), 3, at(2*Max), Claim{Holder: 1, Applied: Version{2, 2}, Running: true}, false)
	b.Grant(at(Max), 4, at(2*Max), before, false)
	if got := b.Progress(at(Max)); got.Working != 1 {
		t.Errorf("while the gate says that it runs extra work: %+v", got)
	}
	b.Grant(at(Max), 5, at(2*Max), Claim{Holder: 1, Applied: Version{2, 3}}, false)
	b.Grant(at(Max), 6, at(2*Max), before, false)
	if got := b.Progress(at(Max)); got != (Progress{Gates: 1, Complete: true}) {
		t.Errorf("once it has ended: %+v", got)
	}
}

func TestOnlyAGateThatSaysSoCountsAsStopped(t *testing.T) {
	b := NewRoll(at(0), 2)
	b.Confirm(at(0))
	b.Expect(at(0), 1)
	b.Grant(at(0), 1, at(Max), Claim{Holder: 2}, true)
	// A gate of the group that this one replaces, in the same term.
	b.Grant(at(0), 2, at(Max), Claim{Holder: 3, Applied: Version{2, 5000}}, false)
	if got := b.Progress(at(0)); got.Complete {
		t.Errorf("while earlier leases may run: %+v", got)
	}
	b.Confirm(at(Max))
	if got := b.Progress(at(Max)); got != (Progress{Gates: 3, Unheard: 3, Complete: true}) {
		t.Errorf("once every lease has ended: %+v", got)
	}
	b.Grant(at(Max), 3, at(2*Max), Claim{Holder: 3, Applied: Version{2, 2}}, false)
	if got := b.Progress(at(Max)); got.Unheard != 2 {
		t.Errorf("once one has answered: %+v", got)
	}
	b.Confirm(at(doubtLife + 1))
	if got := b.Progress(at(doubtLife + 1)); got != (Progress{Gates: 2, Unheard: 2, Complete: true}) {
		t.Errorf("while nothing shows that the others have ended: %+v", got)
	}
	b.Locate(1, "a:1", true)
	b.Confirm(at(2 * doubtLife))
	if got := b.Progress(at(2 * doubtLife)); got.Unheard != 1 {
		t.Errorf("once one has closed: %+v", got)
	}
	b.Confirm(at(lostLife + 1))
	if got := b.Progress(at(lostLife + 1)); got != (Progress{Complete: true}) {
		t.Errorf("long after: %+v", got)
	}
}

func TestASuccessorForgetsGatesWhenItsPredecessorWouldHave(t *testing.T) {
	const ended, replaced, lost, replacement = 1, 2, 3, 4
	first, next := NewRoll(at(0), 1), NewRoll(at(0), 2)
	for gate, heard := range map[uint64]time.Duration{ended: lostLife - time.Minute, replaced: lostLife - time.Minute, lost: 0} {
		first.Grant(at(heard), 1, at(heard+Max), Claim{Holder: gate}, true)
		first.Locate(gate, fmt.Sprint("a:", gate), gate == ended)
	}
	first.Confirm(at(lostLife - time.Minute))
	addrs, lives := first.Describe()
	next.Inherit(at(0), first.Gates(), addrs, lives)
	next.Expect(at(0), replacement)
	next.Locate(replacement, fmt.Sprint("a:", replaced), false)
	next.List(at(0), func(gate uint64) bool { return gate == replacement })
	if next.Confirm(at(2 * doubtLife)); !slices.Equal(next.Gates(), []uint64{lost, replacement}) {
		t.Errorf("the roll has %v", next.Gates())
	}
	if next.Confirm(at(2 * time.Minute)); !slices.Equal(next.Gates(), []uint64{replacement}) {
		t.Errorf("a day after the loss, the roll has %v", next.Gates())
	}
}
