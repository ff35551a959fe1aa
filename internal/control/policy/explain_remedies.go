package policy

import "cmp"

// remediesByText come before those by kind. A cause with neither says what to do itself.
var (
	remediesByText = map[string]string{
		tooSlowText:  "More replicas would not help. Split the plan's work with ebb.Split, make it cheaper, or allow a longer cutoff.",
		fullText:     "Add replicas or hosts to that pool, or make the plan cheaper. `ebb replicas` says how many replicas are worth their cost.",
		lateText:     "Look for slow or hung hosts, and for time that the plan spends outside its stages.",
		noCutoffText: "Wait for a few hundred requests, or give them later deadlines.",
		noTimeText:   "Set a cutoff with allow_slower_p99, to wait longer.",
		tooOldText:   "Call Ebb earlier in the request, or give it a later deadline.",
		refusedText:  "Look in the gates' logs and metrics for why they rest or hold back.",
		limitedText:  "`ebb limit 100%` lifts the limit.",
		restingText:  "Mend or stop the plan that fails. `ebb status` quotes its error.",
		noHostText:   checkHosts,
		heldBackText: "Make the handlers call gate.Yield and allocate less, or give their hosts more CPU.",
		poolCutText:  "If it lasts, make the handlers call gate.Yield more often, or keep more of a proxy's slots free.",
		growingText:  "Wait: a start usually takes 10 to 20 s.",
		testingText:  "Wait: the test ends by itself. The plan then returns, or `ebb status` lists a cut with its evidence.",
		routineText:  "None is needed: that takes about 1% of the time, and more after a hint of harm.",
		outbidText:   "None is needed: the other plan is worth more to these.",
		heldOutText:  "None is needed: the share falls as the plan's value becomes known.",
	}
	remediesByKind = map[string]string{
		"mode":       "Set the plan's mode to live, with `ebb config apply`.",
		"plan":       "None is needed: live plans come first.",
		"users":      "Raise the plan's `users`, with `ebb config apply`.",
		"segment":    "Raise the segment's `max_coverage`, with `ebb config apply`.",
		"holdout":    "Lower `user_holdout`, if you no longer need it.",
		"caller":     "Have the service offer the plan for these requests, and leave extra work switched on.",
		"traffic":    "Send requests, and check that clients reach the relays.",
		"lease":      "Check that clients reach the relays, and that the controllers have a leader.",
		"dispatcher": "Check that clients reach the relays, and that relays reach each gate's advertised address.",
		"ramping":    "Wait for about 15 s.",
		"starved":    "Give the front ends more CPU.",
		"guard":      "If it lasts, find what the plan shares with baseline, and cap that or declare it as a store.",
		"failure":    "Mend that error.",
		"cutoff":     "Split the plan's work with ebb.Split, make it cheaper, or allow a longer cutoff.",
		"value":      "See `ebb value`. A new version of the plan is measured afresh.",
		"pool":       checkHosts,
		"shard":      "Add hosts to those shards, or check that theirs are ready.",
		"cap":        "Raise the cap, if what it protects can bear that, or make the plan draw less.",
		"store":      "Make the plan read less, or give the store more capacity.",
	}
)

const checkHosts = "Start hosts for the pool, or check their /readyz, their --pool and their path to a relay."

func (c cause) remedy() string {
	if c.kind == "twin" {
		return cmp.Or(twinReasons[c.name].remedy, "See the twin's log, and docs/twin.md.")
	}
	return cmp.Or(remediesByText[c.text], remediesByKind[c.kind])
}
