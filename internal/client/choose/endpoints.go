package choose

import "time"

// Cutoffs returns an endpoint's cutoff, and the longest that would keep the latency promise. Each is zero if there is none. c may be nil.
func (c *Compiled) Cutoffs(endpoint string) (cutoff, safe time.Duration) {
	if c == nil {
		return 0, 0
	}
	e := find(&c.endpoints, endpoint)
	return time.Duration(e.GetCutoffUs()) * time.Microsecond, time.Duration(e.GetSafeCutoffUs()) * time.Microsecond
}
