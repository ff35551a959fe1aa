package policy

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// The first release saved several p99s with nothing else of their windows.
func TestASuccessorOpensTheFirstReleasesState(t *testing.T) {
	t.Parallel()
	w := settled(t, twoLevers)
	saved := proto.CloneOf(w.saved)
	saved.Tails = []*pb.SavedTail{{Endpoint: "home", P99Us: 40_000, AgeMs: 9000}, {Endpoint: "home", P99Us: 58_000}}
	w.brain = New(w.cfg, saved, w.now, 2)
	w.brain.InForce(w.now, saved.Terms.Serial)
	w.setGates(w.gates...)
	for range 5 {
		w.run(second)
		w.within("the cutoff", millis(w.cutoff()), 35, 42)
	}
}

// Version 0.5 may have been holding it back, by a guard that is gone.
func TestAPlanThatTheLastReleaseSavedStartsAsANewOne(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.run(18 * second)
	w.saved.Plans[0].Level, w.saved.Terms.Trial = nil, nil
	w.succeed()
	w.within("attempts, of 600", w.run(2 * second)["attempts"], 0, 300)
}
