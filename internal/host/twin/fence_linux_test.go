package twin

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestALoadingCopyIsChargedForAllTheCoresOfItsFenceUntilItRests(t *testing.T) {
	var all unix.CPUSet
	for _, core := range []int{1, 4, 5, 70} {
		all.Set(core)
	}
	c, q := &serverCopy{family: &family{}}, newQuota(0, 150*ms, 100*ms)
	if cores := c.raise(all, q.width()); cores.Count() != 2 {
		t.Errorf("it has %d cores", cores.Count())
	}
	for _, step := range []struct {
		what                  string
		frozen, listens, busy bool
		fenced                bool
	}{
		{what: "sleeps before it listens", fenced: true},
		{what: "listens and computes", listens: true, busy: true, fenced: true},
		{what: "listens and is frozen", listens: true, frozen: true, fenced: true},
		{what: "listens and rests", listens: true},
	} {
		used, want := 0*ms, 20*ms
		if c.frozen, c.listens = step.frozen, step.listens; step.busy {
			used = 5 * ms
		} else if step.frozen {
			want = 0
		}
		if c.used += used; used+c.unseen(10*ms, used) != want {
			t.Errorf("one that %s is not charged %v", step.what, want)
		}
		if c.reviewFence(all, q.width()); c.width > 0 != step.fenced {
			t.Errorf("one that %s has a fence of %d", step.what, c.width)
		}
	}
	if unseen := c.unseen(10*ms, 0); unseen != 0 {
		t.Errorf("a loaded copy is charged %v more", unseen)
	}
}
