package meter

import (
	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/stripe"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxTexts is how many texts a report gives for one plan and cause. They are the first
// to come, so a common one is in most reports, however many others are unique.
const maxTexts = 4

// troubles counts why plans failed or could not be sent, by plan and cause.
type troubles struct{ table[[2]string, troubleTally] }

type troubleTally struct {
	count uint64
	texts table[string, uint64]
}

// Trouble says why a request that Observe counts did not get its plan.
func (c *Client) Trouble(plan string, cause failure.Cause, text string) {
	s := stripe.Lock(&c.tallies)
	defer s.Unlock()
	t := findOrAdd(&s.Value.troubles.table, [2]string{plan, string(cause)}, maxEntries)
	t.count++
	*findOrAdd(&t.texts, text, maxTexts)++
}

func (t *troubles) merge(list []*pb.Trouble) {
	for _, from := range list {
		if from.Count > maxCount || len(from.Plan) > MaxName || len(from.Cause) > MaxName {
			continue
		}
		into := findOrAdd(&t.table, [2]string{from.Plan, from.Cause}, maxEntries)
		into.count += from.Count
		for _, text := range from.Texts {
			*findOrAdd(&into.texts, failure.Clip(text.Text), maxTexts) += min(text.Count, from.Count)
		}
	}
}

func (t *troubles) report() []*pb.Trouble {
	return list(&t.table, func(k [2]string, from *troubleTally) *pb.Trouble {
		return &pb.Trouble{Plan: k[0], Cause: k[1], Count: from.count, Texts: list(&from.texts, func(text string, n *uint64) *pb.TroubleText {
			return &pb.TroubleText{Text: text, Count: *n}
		})}
	})
}
