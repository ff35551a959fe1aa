package gate

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAClientsCallRunsOnlyOnceAndOnlyWithALiveGrant(t *testing.T) {
	var ran atomic.Int32
	g := leasedGate(t, func(context.Context) error { ran.Add(1); return nil })
	dispatcher := connect(t, g)
	var key []byte
	g.step(func(mono.Time) { key = g.lanes[g.lastLane].grantKey })
	grant := func(job *pb.Job) *pb.CallGrant {
		granted := &pb.CallGrant{Call: job.Call}
		if job.Call = nil; lanewire.Seal(granted, key, job) != nil {
			t.Fatal("the job cannot be sealed")
		}
		return granted
	}
	// bring returns once the gate has dealt with the grant.
	bring := func(granted *pb.CallGrant) {
		client := connect(t, g)
		_ = client.SendProto(lanewire.ToGate, &pb.ToGate{Granted: granted})
		client.await(func(m *pb.FromGate) bool { return m.Receipt })
	}

	first := grant(testJob(1))
	if bring(first); string(dispatcher.reply().Payload) != "work" {
		t.Error("the dispatcher did not get the answer to the client's call")
	}
	bring(first)

	_ = dispatcher.SendProto(lanewire.ToGate, &pb.ToGate{Cancel: 2, Ping: true})
	dispatcher.await(func(m *pb.FromGate) bool { return m.Pong })
	bring(grant(testJob(2)))

	late := testJob(3)
	late.FinishBy = int64(mono.Now())
	bring(grant(late))
	dispatcher.expect(pb.JobNews_JOB_NEWS_REFUSED)

	forged, forger := grant(testJob(4)), connect(t, g)
	forged.Seal = first.Seal
	err := forger.SendProto(lanewire.ToGate, &pb.ToGate{Granted: forged})
	for err == nil { // The gate hangs up.
		_, _, err = forger.Receive()
	}

	dispatcher.start(5)
	if m := dispatcher.expect(pb.JobNews_JOB_NEWS_ANSWERED); m.Job != 5 || ran.Load() != 2 {
		t.Errorf("job %d was answered, and %d ran; want job 5, and 2", m.Job, ran.Load())
	}
}
