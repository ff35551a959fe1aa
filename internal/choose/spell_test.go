package choose

import (
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestASpellIsTimedByTheLease(t *testing.T) {
	const start = 5000
	terms, in := testTerms(), request(2, 0, 0)
	terms.Spells = []*pb.QuietSpell{{StartMs: 1, LengthMs: 0}, {StartMs: start, LengthMs: 200}}
	c := leased(terms)
	c.SetClock(begin, start-1000)
	for at, want := range map[time.Duration]struct {
		reason Reason
		spell  Spell
	}{
		-301 * ms: {Chosen, Spell{}},
		-300 * ms: {Chosen, Spell{start, false}},
		-1 * ms:   {Chosen, Spell{}},
		0:         {Quiet, Spell{}},
		100 * ms:  {Quiet, Spell{start, true}},
		199 * ms:  {Quiet, Spell{}},
		200 * ms:  {Chosen, Spell{}},
		499 * ms:  {Chosen, Spell{start, false}},
		500 * ms:  {Chosen, Spell{}},
	} {
		d := c.Decide(begin.Add(time.Second+at), &in, 1)
		if d.Reason != want.reason || d.Spell != want.spell || d.Reason == Quiet && (d.Plan != nil || d.Book != nil || d.Assignment.Plan != "") {
			t.Errorf("at %v: got %+v, want %+v", at, d, want)
		}
	}
}
