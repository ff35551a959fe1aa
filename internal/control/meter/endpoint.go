package meter

import (
	"cmp"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// endpointTally is a pb.EndpointReport in the making.
type endpointTally struct {
	baseline, perSize, addedWait, troubled Sketch
	failed, troubledFailed                 uint64
	plans                                  table[string, planTally]
	seconds                                float64
	inCells                                bool
	// inTrouble is for one client's tally. It marks all of the requests, since a cell notices trouble only after some have met it.
	inTrouble bool
}

type planTally struct {
	attempts, missed, failed, heldOut, heldOutFailed, throttled uint64
	version                                                     string
}

// count takes what the governor needs of one request. took means nothing if its baseline failed.
func (e *endpointTally) count(d *choose.Decision, ending choose.Reason, took time.Duration, size float64, failed bool) {
	var failures uint64
	if failed {
		failures = 1
	} else {
		e.baseline.Add(took)
		e.perSize.Add(time.Duration(min(float64(took)/size, float64(time.Hour))))
	}
	e.failed += failures
	if d.Passed != nil { // Its code may have run until it was turned away.
		findOrAdd(&e.plans, d.Passed.Name, choose.MaxPlans).attempt(ending == choose.Late && d.Plan == nil, failures)
	}
	switch {
	case d.Plan != nil:
		findOrAdd(&e.plans, d.Plan.Name, choose.MaxPlans).attempt(ending == choose.Late || ending == choose.Failed, failures)
	case d.Reason == choose.Holdout:
		p := findOrAdd(&e.plans, d.About, choose.MaxPlans)
		p.heldOut, p.heldOutFailed = p.heldOut+1, p.heldOutFailed+failures
	case d.Reason == choose.Throttled:
		findOrAdd(&e.plans, d.About, choose.MaxPlans).throttled++
	}
}

// noteVersions marks the plans that have been counted with their versions. The mark is never empty, though a version may be.
func (e *endpointTally) noteVersions(terms *choose.Compiled) {
	for i, p := range e.plans.values {
		if p.version != "" || terms == nil {
			continue
		}
		for _, plan := range terms.Terms().Plans {
			if plan.Name == e.plans.keys[i] {
				p.version = "@" + plan.Version
			}
		}
	}
}

func (p *planTally) attempt(missed bool, failures uint64) {
	if p.attempts, p.failed = p.attempts+1, p.failed+failures; missed {
		p.missed++
	}
}

// merge adds r, which is part of a report of so many requests and client-seconds.
func (e *endpointTally) merge(r *pb.EndpointReport, requests uint64, seconds float64) {
	e.baseline.MergeProto(r.Baseline)
	e.perSize.MergeProto(r.PerSize)
	e.addedWait.MergeProto(r.AddedWait)
	e.troubled.MergeProto(r.Troubled)
	e.inCells = e.inCells || r.InCells
	e.failed += min(r.Failed, requests)
	e.troubledFailed += min(r.TroubledFailed, r.Failed, requests)
	e.seconds += min(amount(r.ClientSeconds), seconds)
	for _, c := range r.Plans {
		if max(c.Attempts, c.HeldOut, c.Throttled) > requests {
			continue
		}
		p := entry(&e.plans, c.Plan, choose.MaxPlans)
		*p = planTally{
			p.attempts + c.Attempts, p.missed + min(c.Missed, c.Attempts), p.failed + min(c.Failed, c.Attempts),
			p.heldOut + c.HeldOut, p.heldOutFailed + min(c.HeldOutFailed, c.HeldOut), p.throttled + c.Throttled,
			cmp.Or(ownName(c.Version), p.version),
		}
	}
}

func reportEndpoint(name string, e *endpointTally) *pb.EndpointReport {
	if e.inTrouble {
		e.troubled, e.troubledFailed = e.baseline, e.failed
	}
	return &pb.EndpointReport{
		Name: name, Baseline: e.baseline.Proto(), PerSize: e.perSize.Proto(), AddedWait: e.addedWait.Proto(),
		Failed: e.failed, Troubled: e.troubled.Proto(), TroubledFailed: e.troubledFailed, ClientSeconds: e.seconds, InCells: e.inCells,
		Plans: list(&e.plans, func(plan string, p *planTally) *pb.PlanCount {
			return &pb.PlanCount{
				Plan: plan, Attempts: p.attempts, Missed: p.missed, Failed: p.failed,
				HeldOut: p.heldOut, HeldOutFailed: p.heldOutFailed, Throttled: p.throttled, Version: p.version,
			}
		}),
	}
}
