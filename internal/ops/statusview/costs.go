package statusview

import (
	"github.com/lanternfeed/ebb/internal/base/spelling"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Costs has a row for each of a plan's stages.
func Costs(s *pb.ClusterStatus, plan string) Table {
	t := Table{Columns: []string{"stage", "pool", "declared", "learned", "spread"}}
	for _, p := range s.GetPolicy().GetPlans() {
		if !spelling.Same(p.GetName(), plan) {
			continue
		}
		for _, st := range p.GetStages() {
			learned, spread := unknown, unknown
			if st.GetSpread() > 0 {
				learned, spread = amount(st.GetFixedMs())+" ms + "+amount(st.GetPerSizeMs())+" ms x size", Percent(st.GetSpread())
			}
			if st.GetLeastMs() > 0 {
				learned, spread = "at least "+amount(st.GetLeastMs())+" ms x size", unknown
			}
			t.add(st.GetName(), st.GetPool(), amount(st.GetDeclaredMs())+" ms x size", learned, spread)
		}
	}
	return t
}
