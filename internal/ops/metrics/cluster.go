package metrics

import (
	"github.com/lanternfeed/ebb/internal/ops/promsink"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	secondsPerMilli = 1e-3
	secondsPerHour  = 3600
)

// cluster writes the leader's view, which no other process exports.
func cluster(s promsink.Sink, status *pb.ClusterStatus) {
	p := status.GetPolicy()
	s.Flag("ebb_stopped", "Whether an operator has stopped extra work.", status.GetControls().GetStop() != nil)
	s.Gauge("ebb_unstopped_gates", "During a stop, gates that still run extra work, or have yet to answer.", float64(status.GetUnstoppedGates()))
	s.Gauge("ebb_limit_ratio", "The operator's limit, as a share of spare capacity.", status.GetControls().GetLimit())
	s.Gauge("ebb_last_change", "The number of the last change by an operator.", float64(status.GetControls().GetLastChange()))
	s.Gauge("ebb_relays", "Relays that hold a lease.", float64(status.GetRelays()))
	s.Gauge("ebb_clients", "Clients connected to those relays.", float64(status.GetClients()))
	s.Gauge("ebb_requests_per_second", "Requests that clients report.", p.GetRequestsPerS())
	s.Gauge("ebb_coverage_ratio", "The share of requests answered enhanced.", p.GetCoverage())
	s.Gauge("ebb_wasted_ratio", "The share of extra CPU that reached no enhanced reply.", p.GetWastedShare())
	s.Gauge("ebb_stolen_ratio", "The share of reserved cores' time that hypervisors take.", p.GetStolen())
	for reason, share := range p.GetReasons() {
		s.With("reason", reason).Gauge("ebb_reason_ratio", "The share of requests that ended for a reason.", share)
	}
	zones(s, status.GetZones())
	zonePools(s, p)
	services(s, status)
	for _, e := range p.GetEndpoints() {
		// The Prometheus Operator overwrites the label endpoint with the name of the port that it scrapes.
		endpoint(s.With("endpoint", e.GetName()).With("endpoint_name", e.GetName()), e)
	}
	for _, r := range p.GetResources() {
		resource(s.With("pool", r.GetPool()).With("shard", r.GetShard()), r)
	}
	for _, each := range p.GetStores() {
		store(s.With("store", each.GetName()), each)
	}
	for _, c := range p.GetCaps() {
		globalCap(s.With("cap", c.GetName()), c)
	}
	for _, each := range p.GetPlans() {
		plan(s.With("plan", each.GetName()), each)
		cuts(s.With("plan", each.GetName()), each.GetName(), p.GetCuts())
	}
}

func cuts(s promsink.Sink, plan string, all []*pb.CutStatus) {
	var n float64
	for _, c := range all {
		if c.GetPlan() == plan {
			n++
		}
	}
	s.Gauge("ebb_plan_cuts", "The cells and endpoints in which the governor holds the plan back.", n)
}

func endpoint(s promsink.Sink, e *pb.EndpointStatus) {
	s.Gauge("ebb_endpoint_baseline_p50_seconds", "The median time of the baseline computation.", e.GetBaselineP50Ms()*secondsPerMilli)
	s.Gauge("ebb_endpoint_baseline_p99_seconds", "The p99 of the baseline computation.", e.GetBaselineP99Ms()*secondsPerMilli)
	s.Gauge("ebb_endpoint_cutoff_seconds", "How long after a request's start a finished baseline may be held.", e.GetCutoffMs()*secondsPerMilli)
	s.Gauge("ebb_endpoint_added_wait_p50_seconds", "The median wait added to requests that attempted a plan.", e.GetAddedWaitP50Ms()*secondsPerMilli)
	s.Gauge("ebb_endpoint_added_wait_p99_seconds", "The p99 of the wait added to requests that attempted a plan.", e.GetAddedWaitP99Ms()*secondsPerMilli)
	promise(s, e.GetPromise())
}

func resource(s promsink.Sink, r *pb.ResourceStatus) {
	s.Gauge("ebb_resource_gates", "Usable gates.", float64(r.GetGates()))
	s.Gauge("ebb_resource_cores", "Cores, or slots, behind usable gates.", r.GetCores())
	if !r.GetUseUnknown() { // An autoscaler would take 0 for idle hosts.
		s.Gauge("ebb_resource_baseline_utilization_ratio", "The share of the cores that baseline alone uses. Autoscale on this.", r.GetBaselineUse())
		s.Gauge("ebb_resource_extra_utilization_ratio", "The share of the cores that extra work uses.", r.GetExtraUse())
	}
	s.Gauge("ebb_resource_budget_ratio", "The share of spare capacity that extra work may use.", r.GetShare())
	s.Gauge("ebb_resource_price", "Value per CPU-millisecond.", r.GetPrice())
	if r.GetShard() == "" {
		s.Flag("ebb_pool_harmed", "Whether the budget was cut for harm to baseline lately.", r.GetHarmed())
	}
}

func globalCap(s promsink.Sink, c *pb.CapStatus) {
	s.Gauge("ebb_cap_limit_per_second", "The configured cap.", c.GetLimitPerS())
	s.Gauge("ebb_cap_used_per_second", "What extra work drew from the cap.", c.GetUsedPerS())
	s.Gauge("ebb_cap_wanted_per_second", "What extra work asked to draw.", c.GetWantedPerS())
	s.Gauge("ebb_cap_price", "Value per unit drawn.", c.GetPrice())
}

func plan(s promsink.Sink, p *pb.PlanStatus) {
	s.Gauge("ebb_plan_target_ratio", "The share of requests planned for.", p.GetTarget())
	s.Gauge("ebb_plan_attempted_ratio", "The share of requests that attempted the plan.", p.GetAttempted())
	s.Gauge("ebb_plan_coverage_ratio", "The share of requests that the plan enhanced.", p.GetCoverage())
	var failing float64
	for _, t := range p.GetTroubles() {
		failing += t.GetOfAttempts()
	}
	s.Gauge("ebb_plan_failing_ratio", "The share of the plan's attempts that failed, of those that were neither refused nor late.", min(failing, 1))
	// Gauges, because a new leader resumes them from a save that is a few seconds old.
	s.Gauge("ebb_plan_cpu_seconds", "CPU used since the plan's version was configured.", p.GetCpuHours()*secondsPerHour)
	s.Gauge("ebb_plan_wasted_cpu_seconds", "The part of that CPU that reached no enhanced reply.", p.GetWastedCpuHours()*secondsPerHour)
}
