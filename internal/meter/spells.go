package meter

import (
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxSpells is more than the leader ever awaits at once.
const maxSpells = 8

// spellTallies holds one endpoint's baseline times in and beside each quiet spell.
type spellTallies struct{ table[int64, spellTally] }

type spellTally struct{ quiet, active Sketch }

func (t *spellTallies) add(s choose.Spell, took time.Duration) {
	switch {
	case s.StartMs == 0:
	case s.Quiet:
		t.at(s.StartMs, maxSpells).quiet.Add(took)
	default:
		t.at(s.StartMs, maxSpells).active.Add(took)
	}
}

func (t *spellTallies) merge(reports []*pb.SpellReport) {
	for _, r := range reports {
		into := t.at(r.StartMs, maxSpells)
		into.quiet.MergeProto(r.Quiet)
		into.active.MergeProto(r.Active)
	}
}

func (t *spellTallies) report() []*pb.SpellReport {
	return list(&t.table, func(startMs int64, s *spellTally) *pb.SpellReport {
		return &pb.SpellReport{StartMs: startMs, Quiet: s.quiet.Proto(), Active: s.active.Proto()}
	})
}
