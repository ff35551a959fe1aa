package statusview

import (
	"fmt"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func stores(p *pb.PolicyStatus) Table {
	t := Table{Title: "Stores", Columns: []string{"store", "limit", "in flight", "read p50", "read p99", "slow over", "admitted", "refused", "price"}}
	for _, s := range p.GetStores() {
		t.add(s.GetName(), fmt.Sprintf("%.2f", s.GetLimit()), fmt.Sprintf("%.2f", s.GetInFlight()), millis(s.GetReadP50Ms()), millis(s.GetReadP99Ms()),
			millis(s.GetSlowReadMs()), rate(s.GetAdmittedPerS()), Percent(s.GetRefused()), price(s.GetPrice()))
	}
	return t
}

// slowStores names the stores at which most plans have a slow read. A few slow reads are how a limit is found.
func slowStores(p *pb.PolicyStatus) (notes []Note) {
	for _, s := range p.GetStores() {
		if s.GetReadP50Ms() > s.GetSlowReadMs() {
			notes = append(notes, Note{Idle, fmt.Sprintf("Plans' reads of the store %s take %s, and only %s is safe for baseline, so few plans are admitted. The store is busy, or each read is too large.",
				Printable(s.GetName()), millis(s.GetReadP50Ms()), millis(s.GetSlowReadMs()))})
		}
	}
	return notes
}
