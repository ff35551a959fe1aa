package choose

// Reason says why a reply is what it is. The numbers travel in reports, so new
// reasons go at the end.
type Reason uint8

const (
	// NoLease: the client holds no lease, or its lease is fading.
	NoLease Reason = iota
	// Chosen: a plan is to be attempted. It is never a request's ending.
	Chosen
	// Enhanced: the plan finished in time and was served.
	Enhanced
	// Refused: no gate took the plan up, so no work was done.
	Refused
	// Late: work began and was not complete by the cutoff.
	Late
	// Failed: the plan returned an error or panicked.
	Failed
	// Dark: the plan finished in time and was discarded, as its mode asks.
	Dark
	// Off: the process's own switch is off.
	Off
	// Stopped: the operator has stopped all extra work.
	Stopped
	// Excluded: the caller excluded the request.
	Excluded
	// UserHoldout: the user is in the sticky holdout.
	UserHoldout
	// NoCutoff: baseline's tail is not known yet, or the deadline leaves no time.
	NoCutoff
	// NoPlan: no plan is both offered by the caller and on for this user.
	NoPlan
	// NoCapacity: the plan that the request would get has lost a resource.
	NoCapacity
	// LowValue: no plan is worth its price.
	LowValue
	// Ceiling: the segment is at its max_coverage.
	Ceiling
	// Ramping: extra work is still being phased in, or this client wants a plan for far more
	// of its requests than the prices foresaw.
	Ramping
	// Holdout: the request would get a plan, and is kept back to measure it.
	Holdout
	// Shadow: the request would get a plan whose mode is shadow.
	Shadow
	// ShardBusy: the plan that the request would get could not be booked on its shard.
	ShardBusy
	// Quiet: a test of Ebb itself barred the request.
	Quiet
	// NoDispatcher: no relay serves as the dispatcher of the client's cell.
	NoDispatcher
	// Starved: the client's process has been short of CPU, so that its timers fired late.
	Starved
	// Capped: a cap that the plan draws on had no room for it.
	Capped
	// StoreBusy: a store that the plan reads had as many plans in flight as it may.
	StoreBusy
	// Throttled: the governor holds the plan back here, because it may harm baseline.
	Throttled
	// Crowded: the process had no room to hold another reply.
	Crowded
	// Reasons is the number of reasons.
	Reasons
)

var reasonNames = [Reasons]string{
	NoLease: "no_lease", Chosen: "chosen", Enhanced: "enhanced", Refused: "refused", Late: "late",
	Failed: "failed", Dark: "dark", Off: "off", Stopped: "stopped", Excluded: "excluded",
	UserHoldout: "user_holdout", NoCutoff: "no_cutoff", NoPlan: "no_plan", NoCapacity: "no_capacity",
	LowValue: "low_value", Ceiling: "ceiling", Ramping: "ramping", Holdout: "holdout", Shadow: "shadow",
	ShardBusy: "shard_busy", NoDispatcher: "no_dispatcher", Quiet: "quiet", Starved: "starved",
	Capped: "capped", StoreBusy: "store_busy", Throttled: "throttled", Crowded: "crowded",
}

// String gives the name used in metrics and status.
func (r Reason) String() string {
	if r >= Reasons {
		return "unknown"
	}
	return reasonNames[r]
}

// Attempted reports whether r is the ending of a request that attempted a plan.
func (r Reason) Attempted() bool { return r >= Enhanced && r <= Dark || r == Capped }
