package governor

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Rehomed returns what [Across.Save] did, with each cut in the service that has its plan now.
func Rehomed(all []*pb.SavedCutAcross, serviceOf func(plan string) string) (moved []*pb.SavedCutAcross) {
	for _, saved := range all {
		if saved = proto.CloneOf(saved); saved.GetCut() != nil {
			_, endpoint := unqualified(saved.Cut.Endpoint)
			service := serviceOf(saved.Cut.Plan)
			if victim, _ := unqualified(saved.Victim); victim != service { // Otherwise the service's own governor sees the harm.
				saved.Cut.Endpoint, moved = qualified(service, endpoint), append(moved, saved)
			}
		}
	}
	return moved
}
