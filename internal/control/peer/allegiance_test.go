package peer

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/wire/identity"
)

func TestWhoseLeaseAPeerTakes(t *testing.T) {
	var none identity.ID
	own, other := identity.ID{Controller: identity.Group{Name: 1, Size: 3}}, identity.ID{Controller: identity.Group{Name: 1, Size: 1}}
	a := allegiance{named: map[string]identity.ID{}}
	check := func(when, relay string, id identity.ID, works, leaves bool) {
		t.Helper()
		if leave, doubt := a.judge(relay, id); leave != leaves || (doubt == nil) != works {
			t.Errorf("%s: it leaves: %v, and doubts: %v", when, leave, doubt)
		}
	}
	check("at a relay of version 0.3", "a", none, true, false)
	check("at first", "a", own, true, false)
	a.hear("b", other)
	check("once another relay disagrees", "a", own, false, false)
	a.hear("a", none)
	check("at that relay, while its own is down", "b", other, false, true)
	a.hear("b", none)
	check("once the other cluster has gone", "a", own, true, false)
	a.keepOnly([]string{"b"})
	check("once its own is no longer listed", "b", other, true, false)

	a = allegiance{told: own}
	check("with an id, at another cluster", "b", other, false, true)
	check("with an id, at a relay that names none", "c", none, false, false)
	check("with an id, at its own", "a", own, true, false)
}
