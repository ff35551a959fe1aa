package dispatch

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// convictedRig has taken over a verdict on the first version of a plan, and has told of it.
func convictedRig(t *testing.T) *rig {
	r := newRig(t)
	saved, _ := proto.Marshal(&pb.SavedCell{Name: r.cfg.Name, Levels: []*pb.TrialCut{
		{Plan: "deep", Version: "@1", Level: 0.25, Harmful: 1, Strikes: 2, Rest: 100, Climb: 300, Evidence: "It was slow."},
	}})
	r.FromClient(r.time, r.client, &pb.FromClient{Report: &pb.ClientReport{Saved: saved}})
	r.wantVerdict("@1", true)
	return r
}

// wantVerdict reports one attempt of a version, and checks the verdicts and the schedule that follow.
func (r *rig) wantVerdict(version string, want bool) []*pb.CutStatus {
	r.t.Helper()
	r.cutsWith(version)
	terms := r.client.harm.terms
	phases := terms.Trial.Phases
	levels := phases[len(phases)-1].Plans
	has := len(terms.Verdicts) == 1 && terms.Verdicts[0].Level.Strikes == 2 && terms.Verdicts[0].Evidence == "It was slow."
	if holds := len(levels) == 1 && levels[0].Share == 0.25; has != want || holds != want {
		r.t.Errorf("version %s has the verdicts %v and the levels %v", version, terms.Verdicts, levels)
	}
	return terms.Verdicts
}

func TestARollbackBringsBackACellsVerdict(t *testing.T) {
	r := convictedRig(t)
	r.wantVerdict("@2", false)
	r.wantVerdict("@1", true)
}

func TestAVerdictFollowsItsPlanToClientsOfAnotherService(t *testing.T) {
	r := convictedRig(t)
	r.Leave(r.time, r.client)
	r.client = r.Join(r.time, r.client.Link, "feed")
	r.wantVerdict("@1", true)
}

func TestANewDispatcherWithNewClientsGetsItsVerdictsFromTheLeader(t *testing.T) {
	kept := convictedRig(t).wantVerdict("@1", true)
	for _, sameCell := range []bool{true, false} {
		r, client := newRig(t), meter.NewClient(1)
		if !sameCell {
			r.cfg.Name = "another"
		}
		client.Observe(&choose.Input{Endpoint: "home"}, choose.Decision{Terms: choose.Compile(&pb.Terms{CellCuts: kept})}, 30*ms, choose.LowValue, 0)
		r.FromClient(r.time, r.client, client.ForDispatcher(r.time))
		r.wantVerdict("@1", sameCell)
	}
}

func TestAClosedCellRemembersItsVerdicts(t *testing.T) {
	former := convictedRig(t)
	former.Leave(former.time, former.client)
	r := newRig(t)
	r.Leave(r.time, r.client)
	r.Recall(former.Bequeath())
	r.wait(3 * time.Second)
	r.client = r.Join(r.time, r.client.Link, "")
	r.wantVerdict("@1", true)
}
