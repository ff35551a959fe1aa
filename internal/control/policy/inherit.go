package policy

import pb "github.com/lanternfeed/ebb/proto/ebb/v1"

// Inherit adds the withdrawals of a cluster that is being imported, and returns all that a save should now hold.
func (b *Brain) Inherit(withdrawn []*pb.SavedWithdrawal) []*pb.SavedWithdrawal {
	for _, w := range withdrawn {
		if b.values.withdrawn[keyOf(w)] == nil {
			b.values.withdrawn[keyOf(w)], b.stale = w, true
		}
	}
	return b.values.withdrawn.save(b.plans)
}
