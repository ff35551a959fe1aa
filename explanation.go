package ebb

import "time"

// Explanation says where one request's time went, for logs and traces.
// It is zero if the client is off, has never had a lease, or is from ebbtest.
type Explanation struct {
	// Cutoff is how long after the request's start its plan had to be whole.
	// With no plan it is the endpoint's cutoff, or zero if there is none yet.
	Cutoff time.Duration
	// Baseline is the time from the request's start to baseline's end, and Held is how long the reply then waited for its plan.
	Baseline, Held time.Duration
	// Queued is the longest that one of the plan's answered calls waited in the dispatcher for a host.
	Queued time.Duration
	// Hosts has the addresses of the gates that answered the plan's calls, sorted and separated by commas.
	Hosts string
	// Chance is the probability with which the request was to attempt its candidate plan, whether it then did
	// or was held out. It is zero if there was no candidate.
	Chance float64
}
