package check

import (
	"cmp"
	"slices"

	"github.com/lanternfeed/ebb/lab/oracle"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// shownShards is how many shards are listed one by one.
const shownShards = 6

func (j *Judge) reportHarvest(r *report.Report) {
	const all = scenario.Baseline
	var whole tally
	for _, p := range j.pairs {
		whole.add(&p.whole)
		r.HarvestByPair = append(r.HarvestByPair, p.whole.harvest(all))
	}
	r.Coverage, r.WastedShare = orZero(whole.coverage(all)), orZero(whole.wastedShare(all))
	r.HarvestIgnoringLatency = orZero(whole.harvest(all))
	for promise, status := range r.Promises {
		if status == report.Broken && promise != report.Latency {
			r.HarvestIgnoringLatency = 0
		}
	}
	if r.Interleaved { // Its on seconds start with nothing queued.
		r.Harvest, r.HarvestIgnoringLatency, r.HarvestByPair = worst(), worst(), nil
	} else if r.HarvestCounts() {
		r.Harvest = r.HarvestIgnoringLatency
	}

	mean := j.meanSecond()
	measured := float64(len(j.pairs)) * (r.DurationS - r.WarmupS)
	for _, plan := range scenario.ExtraPlans {
		r.Plans = append(r.Plans, report.PlanUse{
			Plan:      plan.String(),
			Attempted: ratio(whole.attempts[plan], whole.requests),
			Coverage:  ratio(whole.delivered[plan], whole.requests), OracleCoverage: ratio(whole.oracleShare[plan], whole.requests),
			Harvest: ratio(whole.value[plan], whole.oracleValue.of(all)), OracleHarvest: ratio(whole.oracleValue[plan], whole.oracleValue.of(all)),
			DeliveredCores: ratio(whole.cpu[plan]-whole.wasted[plan], measured), WastedCores: ratio(whole.wasted[plan], measured),
			OracleCores: report.Number(mean.oracleByPlan[plan]),
			Reasons:     j.reasons(plan),
		})
	}
	none := worst()
	r.Plans = append(r.Plans, report.PlanUse{
		Plan: "none", Attempted: ratio(whole.attempts[all], whole.requests),
		Coverage: 1 - r.Coverage, OracleCoverage: max(0, 1-ratio(whole.oracleShare.of(all), whole.requests)),
		Harvest: none, OracleHarvest: none, DeliveredCores: none, WastedCores: none, OracleCores: none, Reasons: j.reasons(all),
	})
	names := oracle.ResourceNames(j.pairs[0].fleet)
	for _, resource := range j.shownResources(mean) {
		u := mean.resources[resource]
		r.Resources = append(r.Resources, report.ResourceUse{
			Name: names[resource], SpareCores: report.Number(u.Spare),
			DeliveredCores: report.Number(u.delivered), WastedCores: report.Number(u.wasted), OracleCores: report.Number(u.Extra),
		})
	}
}

// attempted is the share of requests for which extra work was started.
func (j *Judge) attempted() report.Number {
	var attempts, requests float64
	for _, p := range j.pairs {
		attempts, requests = attempts+p.whole.attempts.of(scenario.Baseline), requests+p.whole.requests
	}
	return orZero(ratio(attempts, requests))
}

func orZero(n report.Number) report.Number {
	if !n.Known() {
		return 0
	}
	return n
}

func (j *Judge) reasons(plan scenario.Plan) map[string]int {
	counts := map[string]int{}
	for _, p := range j.pairs {
		for reason, n := range p.reasons[plan] {
			counts[reason] += n
		}
	}
	return counts
}

func (s *second) add(other *second, weight float64) {
	if s.resources == nil {
		s.resources = make([]resourceSecond, len(other.resources))
	}
	for plan, cpu := range other.oracleByPlan {
		s.oracleByPlan[plan] += weight * cpu
	}
	for i, o := range other.resources {
		u := &s.resources[i]
		u.Capacity += weight * o.Capacity
		u.Baseline += weight * o.Baseline
		u.Extra += weight * o.Extra
		u.Spare += weight * o.Spare
		u.delivered += weight * o.delivered
		u.wasted += weight * o.wasted
	}
}

// meanSecond averages over the pairs, from the second in which the warm-up ends.
func (j *Judge) meanSecond() *second {
	s := j.pairs[0].fleet.Scenario
	first := int(s.WarmupS)
	var mean second
	for _, p := range j.pairs {
		for n := first; n < len(p.seconds); n++ {
			mean.add(&p.seconds[n], 1/(float64(len(j.pairs))*(float64(s.DurationS)-float64(first))))
		}
	}
	return &mean
}

// shownResources lists the serving hosts, the replicas and the busiest shards.
func (j *Judge) shownResources(mean *second) []int {
	shown := make([]int, len(mean.resources))
	for resource := range shown {
		shown[resource] = resource
	}
	firstShard := oracle.ResourcesOf(j.pairs[0].fleet).Shard(0, 0)
	slices.SortStableFunc(shown[firstShard:], func(a, b int) int { return cmp.Compare(mean.resources[b].Baseline, mean.resources[a].Baseline) })
	shown = shown[:min(len(shown), firstShard+shownShards)]
	slices.Sort(shown)
	return shown
}
