package dispatch

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAWithheldCallIsRelayedOnceAndOnlyForItsOwnStep(t *testing.T) {
	r := newRig(t)
	r.send(1, r.order(on("store")), &pb.Part{Share: 1, Steps: []*pb.Step{{Withheld: 5}}})
	r.send(2, r.order(on("model")), through(0))
	grant := r.about(1).GetGrant()
	if grant.GetGate() != shardA || grant.Addr != "" {
		t.Fatalf("a gate that gave no key has the grant %v", grant)
	}
	handBack := func(order uint64, call string) {
		r.FromClient(r.time, r.client, &pb.FromClient{Id: order, Relayed: &pb.CallGrant{Gate: grant.Gate, Job: grant.Job, Call: []byte(call)}})
	}
	handBack(2, "other")
	handBack(1, "larger than was said")
	for _, stale := range []*pb.CallGrant{{Part: 1}, {Step: 1}} { // as if granted on an earlier connection to the gate
		stale.Gate, stale.Job, stale.Call = grant.Gate, grant.Job, []byte("stale")
		r.FromClient(r.time, r.client, &pb.FromClient{Id: 1, Relayed: stale})
	}
	r.expectNoJobs(shardA)
	r.send(3, r.order(on("store")), through(0))
	overtaker := r.report(answer("small"), shardA)
	handBack(1, "large")
	handBack(1, "again")
	if job := r.report(answer("done"), shardA); string(job.Call) != "large" || job.Id <= overtaker.Id || len(r.about(1).Replies) != 1 {
		t.Errorf("after job %d the gate got %v, and the client %v", overtaker.Id, job, r.about(1))
	}
	r.expectNoJobs(shardA)
}

func TestAWithheldCallOverTheLimitIsDropped(t *testing.T) {
	r := newRig(t)
	r.send(1, r.order(on("model")), &pb.Part{Share: 1, Steps: []*pb.Step{{Withheld: maxJob + 1}}})
	if m := r.about(1); m.GetVerdict() == pb.Verdict_VERDICT_UNSPECIFIED {
		t.Errorf("the client was told %v", m)
	}
	r.expectEmpty()
}
