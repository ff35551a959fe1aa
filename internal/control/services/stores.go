package services

import "github.com/lanternfeed/ebb/internal/control/policy"

// shareStoreNeeds holds every service's plans to what the most sensitive reader of each store needs, whichever service that is.
func (a *All) shareStoreNeeds() {
	needs := map[string]policy.StoreNeed{}
	for _, s := range a.list {
		s.AddStoreNeeds(needs)
	}
	for _, s := range a.list {
		s.SetStoreNeeds(needs)
	}
}
