package client

import (
	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// noteTrouble counts, reports and logs why a request did not get its plan, if something is wrong.
// planErr is nil if it was baseline that failed.
func (c *Client) noteTrouble(plan string, ending choose.Reason, planErr error) {
	switch {
	case ending == choose.NoDispatcher || ending == choose.NoCapacity:
		if why := c.route.trouble.Load(); why != nil && *why != "" {
			c.meter.Trouble(plan, failure.NoDispatcher, failure.Clip(*why))
		}
	case ending != choose.Failed:
	case planErr == nil:
		c.failures.Add(mono.Now(), plan, failure.Baseline)
	default:
		cause, text := failure.Describe(planErr)
		c.meter.Trouble(plan, cause, text)
		// A panic has been logged with its stack. A slow log must not hold the reply.
		if n := c.failures.Add(mono.Now(), plan, cause); n > 0 && cause != failure.Panic {
			go c.log.Warn("ebb: a plan failed, so baseline was served", "plan", plan, "cause", cause, "error", text, "times", n)
		}
	}
}
