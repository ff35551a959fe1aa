package check

import (
	"slices"
	"time"

	"gonum.org/v1/gonum/mat"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// fewestServed is how many replies of a plan it takes to tell their messages from the rest.
const fewestServed = 30

// footprint is what one run cost, in cores, after its warm-up.
type footprint struct {
	frontEnds, controlPlane float64
	roundTrips              []time.Duration
}

func readFootprint(run *raw.Recording, s *scenario.Scenario) (f footprint, err error) {
	processes, err := readProcesses(run.NodeSamples)
	if err != nil {
		return f, err
	}
	for _, p := range processes {
		switch p.kind {
		case "clients":
			f.frontEnds += p.cores(s.WarmupS.Duration(), s.DurationS.Duration())
		case "controller", "relay", "ledger", "gateway":
			f.controlPlane += p.cores(s.WarmupS.Duration(), s.DurationS.Duration())
		}
	}
	err = run.RoundTrips.Each(func(r *raw.RoundTrip) { f.roundTrips = append(f.roundTrips, r.Took) })
	return f, err
}

// The causes of a client's messages in one step: time, its requests, and each plan that was served or attempted in vain.
const (
	causeTime = iota
	causeRequests
	causeServed
	causeFailed = causeServed + len(scenario.ExtraPlans)
	numCauses   = causeFailed + len(scenario.ExtraPlans)
)

// messageFit is the sums for a least-squares fit of messages to their causes. A frame
// does not say which reply it is for, but each client's steps differ in what they served.
type messageFit struct {
	causes   [numCauses][numCauses]float64
	messages [numCauses]float64
}

func (f *messageFit) add(other *messageFit) {
	for i := range numCauses {
		f.messages[i] += other.messages[i]
		for j := range numCauses {
			f.causes[i][j] += other.causes[i][j]
		}
	}
}

// fitMessages takes each step's messages beyond those of the same step in the control.
func (p *pair) fitMessages(control, treated raw.Rows[raw.Traffic]) error {
	type step struct {
		causes         [numCauses]float32
		messages, runs int32
	}
	s := p.fleet.Scenario
	perClient := int(s.DurationS.Duration()/raw.TrafficStep) + 1
	steps := make([]step, p.fleet.Clients*perClient)
	find := func(client int, at time.Duration) *step {
		if n := int(at / raw.TrafficStep); client >= 0 && client < p.fleet.Clients && at >= 0 && n < perClient {
			return &steps[client*perClient+n]
		}
		return new(step)
	}
	for sign, rows := range map[int32]raw.Rows[raw.Traffic]{-1: control, 1: treated} {
		err := rows.Each(func(t *raw.Traffic) {
			if in := find(t.Client, t.From); t.From >= s.WarmupS.Duration() {
				in.messages, in.runs = in.messages+sign*int32(t.Messages), in.runs+1
			}
		})
		if err != nil {
			return err
		}
	}
	for i, a := range p.arrivals {
		in, f := find(trace.ClientOf(a.id), a.at+time.Duration(p.treated.rows[i].took)*time.Microsecond/2), &p.facts[i]
		in.causes[causeRequests]++
		if plan := slices.Index(scenario.ExtraPlans[:], f.attempted); f.delivered != scenario.Baseline {
			in.causes[causeServed+plan]++
		} else if plan >= 0 {
			in.causes[causeFailed+plan]++
		}
	}
	for _, in := range steps {
		if in.causes[causeTime] = 1; in.runs != 2 {
			continue
		}
		for i, a := range in.causes {
			p.messages.messages[i] += float64(a) * float64(in.messages)
			for j, b := range in.causes {
				p.messages.causes[i][j] += float64(a * b)
			}
		}
	}
	return nil
}

// perReply has a figure for each plan that was served often enough.
func (f *messageFit) perReply() map[string]report.Number {
	byPlan, causes := map[string]report.Number{}, mat.NewDense(numCauses, numCauses, nil)
	for i := range numCauses {
		causes.SetRow(i, f.causes[i][:])
		causes.Set(i, i, f.causes[i][i]+1e-3) // A cause that never arose then costs nothing.
	}
	var each mat.VecDense
	if f.causes[causeTime][causeTime] <= float64(numCauses) || each.SolveVec(causes, mat.NewVecDense(numCauses, f.messages[:])) != nil {
		return byPlan
	}
	for i, plan := range scenario.ExtraPlans {
		if f.causes[causeTime][causeServed+i] >= fewestServed {
			byPlan[plan.String()] = report.Number(each.AtVec(causeServed + i))
		}
	}
	return byPlan
}

func (j *Judge) reportCost(r *report.Report) {
	var control, treated footprint
	var fit messageFit
	var bytes payload
	var gates, sidecars float64
	for _, p := range j.pairs {
		control.add(p.controlFootprint)
		treated.add(p.treatedFootprint)
		fit.add(&p.messages)
		bytes.add(p.payload)
		gates, sidecars = gates+p.gateCores, sidecars+p.sidecarCores
	}
	r.Cost = report.Cost{
		FrontEndCPURatio: ratio(treated.frontEnds, control.frontEnds), ControlPlaneCores: report.Number(treated.controlPlane) / report.Number(r.Pairs),
		FrontEndMessages: fit.perReply(), FrontEndMessagesPerRequest: ratio(fit.messages[causeTime], fit.causes[causeTime][causeRequests]),
	}
	pairs := float64(r.Pairs)
	by := report.AddedCores{Servers: r.Cost.ControlPlaneCores, FrontEnds: ratio(treated.frontEnds-control.frontEnds, pairs), Sidecars: ratio(sidecars, pairs), Gates: ratio(gates, pairs)}
	r.Cost.AddedCores, r.Cost.AddedBy = by.Servers+by.FrontEnds+by.Sidecars+by.Gates, &by
	for _, plan := range r.Plans {
		r.Cost.DeliveredCores += orZero(plan.DeliveredCores)
	}
	if r.Interleaved { // Neither half is without extra work.
		r.Cost = report.Cost{FrontEndCPURatio: worst(), ControlPlaneCores: worst(), FrontEndMessagesPerRequest: worst(), AddedCores: worst(), DeliveredCores: worst()}
	}
	r.Cost.CrossZoneShare, r.Cost.RelayBytesShare = bytes.crossZoneShare(), bytes.relayedShare()
	r.RoundTrip = report.RoundTrip{
		AddedMs:   report.Number(time.Duration(j.pairs[0].run.RoundTrip).Seconds() * 1e3),
		ControlMs: control.roundTripMs(), TreatedMs: treated.roundTripMs(),
	}
}

func (f *footprint) add(other footprint) {
	f.frontEnds += other.frontEnds
	f.controlPlane += other.controlPlane
	f.roundTrips = append(f.roundTrips, other.roundTrips...)
}

func (f *footprint) roundTripMs() report.Number {
	if len(f.roundTrips) == 0 {
		return worst()
	}
	return report.Number(percentile(f.roundTrips, 50).Seconds() * 1e3)
}
