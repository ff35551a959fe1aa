package dispatch

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// serve has the client report 500 requests a second, which take up to slowest, while one gate says how short of CPU it is.
// It returns the last terms that the client was sent.
func (r *rig) serve(d, slowest time.Duration, gate uint64, short governor.Hosts) *pb.CellTerms {
	var times meter.Sketch
	for i := range time.Duration(50) {
		times.Add(slowest * (i + 51) / 100)
	}
	for range d / (100 * ms) {
		r.FromClient(r.time, r.client, &pb.FromClient{Report: &pb.ClientReport{Requests: 50, ClientSeconds: 0.1, Endpoints: []*pb.EndpointReport{
			{Name: "home", Baseline: times.Proto(), PerSize: times.Proto(), Plans: []*pb.PlanCount{{Plan: "deep", Attempts: 20}}},
		}}})
		for range 10 {
			r.say(gate, &pb.FromGate{Pong: true, Squeezed: short.Squeezed, Stolen: float32(short.Stolen)})
			r.wait(10 * ms)
		}
	}
	for _, m := range slices.Backward(r.told) {
		if m.Terms != nil {
			return m.Terms
		}
	}
	return nil
}

func TestASqueezedReservedHostBringsAProbeOfItsCell(t *testing.T) {
	r := newRig(t)
	if cuts := r.serve(8*time.Second, 40*ms, replica1, governor.Hosts{Squeezed: true}).GetCuts(); len(cuts) > 0 {
		t.Errorf("a replica has no baseline to protect, but the cuts are %v", cuts)
	}
	cuts := r.serve(4*time.Second, 40*ms, reserved1, governor.Hosts{Squeezed: true}).GetCuts()
	if len(cuts) != 1 || cuts[0].Share != 0 || !cuts[0].Local || !strings.Contains(cuts[0].Evidence, "nearly full host") {
		t.Errorf("the cuts are %v", cuts)
	}
	if r.Join(r.time, nil, ""); len(r.told[len(r.told)-1].Terms.GetCuts()) != 1 {
		t.Error("a new client is not told of the cut")
	}
	if cuts := r.serve(5*time.Second, 40*ms, reserved1, governor.Hosts{Squeezed: true}).GetCuts(); len(cuts) > 0 {
		t.Errorf("the host is squeezed without extra work too, but the cuts are %v", cuts)
	}
}

func TestTimeStolenFromReservedHostsBringsAProbeOfTheirCell(t *testing.T) {
	r, loss := newRig(t), governor.Hosts{Stolen: 0.3}
	if cuts := r.serve(8*time.Second, 40*ms, replica1, governor.Hosts{}).GetCuts(); len(cuts) > 0 {
		t.Fatalf("nothing is stolen, but the cuts are %v", cuts)
	}
	if cuts := r.serve(4*time.Second, 40*ms, replica1, loss).GetCuts(); len(cuts) > 0 {
		t.Errorf("a replica has no baseline to steal from, but the cuts are %v", cuts)
	}
	if cuts := r.serve(4*time.Second, 40*ms, reserved1, loss).GetCuts(); len(cuts) != 1 || !strings.Contains(cuts[0].Evidence, "Hypervisors") {
		t.Errorf("the cuts are %v", cuts)
	}
}

func TestACutForStolenTimeStandsWhileReservedHostsAreSilentAndEndsWhenTheyLeave(t *testing.T) {
	r := newRig(t)
	r.serve(8*time.Second, 40*ms, reserved1, governor.Hosts{})
	r.serve(4*time.Second, 40*ms, reserved1, governor.Hosts{Stolen: 0.3})
	for _, g := range r.gates {
		g.deaf = !g.Opportunistic
	}
	if cuts := r.serve(40*time.Second, 40*ms, replica1, governor.Hosts{}).GetCuts(); len(cuts) != 1 || cuts[0].Share < 0.05 || cuts[0].Share > 0.5 {
		t.Errorf("while the hosts are silent, the cuts are %v", cuts)
	}
	r.SetGates(r.time, fleet[:2])
	if cuts := r.serve(20*time.Second, 40*ms, replica1, governor.Hosts{}).GetCuts(); len(cuts) > 0 {
		t.Errorf("only replicas are left, but the cuts are %v", cuts)
	}
}

func TestTheCellsCutoffFollowsItsOwnP99(t *testing.T) {
	r := newRig(t)
	if cutoffs := r.serve(300*ms, 40*ms, replica1, governor.Hosts{}).GetCutoffs(); len(cutoffs) != 1 || cutoffs[0].SafeCutoffUs > 36_000 {
		t.Errorf("the first 150 requests gave the cutoffs %v", cutoffs)
	}
	for _, p99 := range []time.Duration{40 * ms, 20 * ms} {
		cutoffs := r.serve(15*time.Second, p99, replica1, governor.Hosts{}).GetCutoffs()
		if len(cutoffs) != 1 || cutoffs[0].SafeCutoffUs > p99.Microseconds()*9/10 || cutoffs[0].SafeCutoffUs < p99.Microseconds()*8/10 {
			t.Errorf("with a p99 of %v, the cutoffs are %v", p99, cutoffs)
		}
	}
}

func TestABurstDoesNotLengthenTheCellsCutoff(t *testing.T) {
	r := newRig(t)
	calm := r.serve(15*time.Second, 40*ms, replica1, governor.Hosts{}).Cutoffs[0]
	r.serve(500*ms, 120*ms, replica1, governor.Hosts{})
	if c := r.serve(4*time.Second, 40*ms, replica1, governor.Hosts{}).Cutoffs[0]; c.SafeCutoffUs > 40_000 {
		t.Errorf("after a slow half second, %v has become %v", calm, c)
	}
}

func TestServicesWhoseEndpointsHaveOneNameHaveCutoffsOfTheirOwn(t *testing.T) {
	r := newRig(t)
	quick, slow := r.client, r.Join(r.time, nil, "slow")
	for range 150 {
		r.client = quick
		r.serve(100*ms, 20*ms, replica1, governor.Hosts{})
		r.client = slow
		r.serve(100*ms, 400*ms, replica1, governor.Hosts{})
	}
	for service, p99 := range map[string]time.Duration{"": 20 * ms, "slow": 400 * ms} {
		r.Join(r.time, nil, service)
		if got := r.told[len(r.told)-1].Terms.GetCutoffs(); len(got) != 1 || got[0].SafeCutoffUs > p99.Microseconds() || got[0].SafeCutoffUs < p99.Microseconds()/2 {
			t.Errorf("with a p99 of %v, the cutoffs are %v", p99, got)
		}
	}
}
