package policy

import pb "github.com/lanternfeed/ebb/proto/ebb/v1"

// promise is nil for an endpoint of which the trial has heard nothing.
func (b *Brain) promise(endpoint string) *pb.PromiseStatus {
	found := b.trial.Promise(endpoint)
	if terms := named(b.out.Terms.GetEndpoints(), endpoint); found != nil && terms != nil && terms.SafeCutoffUs == 0 {
		found.Standing = pb.PromiseStanding_PROMISE_STANDING_WAIVED
	}
	return found
}
