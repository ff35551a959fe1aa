package dispatch

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// crowdReplicas has them refuse an order for each of some values. Each costs a millisecond.
func (r *rig) crowdReplicas(values ...float64) {
	r.t.Helper()
	take := func(intake pb.Intake) {
		for _, id := range []uint64{replica1, replica2} {
			r.gates[id].intake = intake
			r.say(id, &pb.FromGate{})
		}
	}
	take(pb.Intake_INTAKE_BEGUN)
	for _, value := range values {
		o := r.order(on("model"))
		o.Value = value
		if r.send(1, o, nil); r.about(1).Verdict != pb.Verdict_VERDICT_BUSY {
			r.t.Fatalf("a full pool answered %v", r.about(1))
		}
	}
	take(pb.Intake_INTAKE_ALL)
}

func TestABookedPlanMustBeWorthTheWorkThatItDisplaces(t *testing.T) {
	for name, c := range map[string]struct {
		value, charge float64
		then          func(*rig)
		want          pb.Verdict
	}{
		"worth less":          {5, 1, func(*rig) {}, pb.Verdict_VERDICT_BUSY},
		"worth more":          {15, 1, func(*rig) {}, pb.Verdict_VERDICT_ADMITTED},
		"explored":            {5, 0, func(*rig) {}, pb.Verdict_VERDICT_ADMITTED},
		"after a wild hint":   {15, 1, func(r *rig) { r.crowdReplicas(1e30) }, pb.Verdict_VERDICT_ADMITTED},
		"after the crowd":     {5, 1, func(r *rig) { r.wait(3 * congestionMemory) }, pb.Verdict_VERDICT_ADMITTED},
		"for another service": {5, 1, func(r *rig) { r.client = r.Join(r.time, nil, "other") }, pb.Verdict_VERDICT_ADMITTED},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.crowdReplicas(10, 10, 10, 10, 10, 10, 10, 10)
			c.then(r)
			o := r.order(on("store"), on("model"))
			o.Value, o.Charge, o.AskOnly = c.value, c.charge, true
			if r.send(2, o, nil); r.about(2).Verdict != c.want {
				t.Errorf("the verdict is %v, want %v", r.about(2).Verdict, c.want)
			}
		})
	}
}
