package services

import "github.com/lanternfeed/ebb/internal/control/policy"

// shareStoreNeeds holds every service's plans to what the most sensitive reader of each store needs, whichever service that is.
func (a *All) shareStoreNeeds() {
	needs := map[string]policy.StoreNeed{}
	for _, s := range a.list {
		if !s.busy {
			s.storeNeeds = s.StoreNeeds()
		}
		for name, need := range s.storeNeeds {
			needs[name] = needs[name].With(need)
		}
	}
	for _, s := range a.list {
		s.tell(ofStoreNeeds, func() { s.SetStoreNeeds(needs) })
	}
}
