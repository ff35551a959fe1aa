package policy

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// withSmallEndpoint gives 20 of the requests in a second to another endpoint, and reports whether the present one is such.
func (w *world) withSmallEndpoint(offersPlan bool) (small *bool) {
	small = new(bool)
	w.route = func(in *choose.Input) {
		if *small = w.random.Float64()*w.rate < 20; *small {
			in.Endpoint, in.Has = "small", func(string) bool { return offersPlan }
		}
	}
	return small
}

func TestAPlanThatFailsASmallEndpointIsCutThereAlone(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	small := w.withSmallEndpoint(true)
	var planned bool
	w.decided = func(d choose.Decision) { planned = d.Plan != nil }
	w.run(15 * second)
	whole := w.run(3 * second)["attempts"]
	w.fails = func() bool { return *small && planned && w.random.IntN(2) == 0 }
	w.run(12 * second)
	if cuts := w.brain.Status(w.now).Cuts; len(cuts) != 1 || cuts[0].Endpoint != "small" || cuts[0].NextTryS == 0 {
		t.Errorf("the cuts are %v", cuts)
	}
	after := w.run(30 * second)
	w.within("failures a second, of 8", after["failed"], 0, 1)
	w.within("all attempts", after["attempts"]/whole, 0.93, 1.2)
}

func TestAnotherServicesFailuresCostOneShortProbe(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	small := w.withSmallEndpoint(false)
	w.run(20 * second)
	whole := w.run(5 * second)["attempts"]
	w.fails = func() bool { return *small && w.now.Sub(0)%(30*second) < 8*second }
	w.within("attempts", w.run(90 * second)["attempts"]/whole, 0.96, 0.995)
}

func TestFailuresThatOlderClientsReportBringACut(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate, w.olderReports = 300, true
	w.failingPast(150, 0.4)
	w.run(15 * second)
	w.within("seconds with failures, of 15", w.badSeconds(15), 0, 2)
}

func TestOlderClientsAreHeldBackForAQueueAtOneOfTwoEndpoints(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.rate, w.olderReports = 120, true
	small, s := w.withSmallEndpoint(true), w.besideQueue(2*ms, time.Minute)
	queued := w.baseline
	w.baseline = func(shard string) time.Duration {
		if *small {
			return w.usual()
		}
		return queued(shard)
	}
	w.run(20 * second)
	s.query = 6 * ms
	w.within("seconds with a deep queue, of 90", s.deepSeconds(90), 0, 40)
}

func TestStatusAndExplainTellOfACellsCutWhileItLasts(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 180
	w.run(6 * second)
	cut := &pb.CutStatus{Plan: "big", Endpoint: "home", Cell: "east", Local: true, State: "resting", Evidence: "9%slow.", NextTryS: 7}
	for _, c := range w.clients[:10] {
		c.SetCell(w.now, &pb.CellTerms{Cuts: []*pb.CutStatus{cut}})
	}
	w.within("the share that attempts", w.run(4 * second)["attempts"]/w.rate, 0.35, 0.55)
	const want = `big back on endpoint "home" in cell "east". 9%slow. That came and went with extra work. More will be tried in 7 s.`
	if first := w.explain("big").Constraints[0]; first.Kind != "guard" || !strings.HasSuffix(first.Detail, want) || len(w.brain.Status(w.now).Cuts) != 1 {
		t.Errorf("the first cause is %v, and the cuts are %v", first, w.brain.cuts())
	}
	if w.run(5 * second); w.isCut() {
		t.Errorf("a cut that its dispatcher did not repeat is still listed: %v", w.brain.cuts())
	}
}

func TestACellsCutHoldsUntilItsNextDispatcherHasTakenOver(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 180
	w.run(6 * second)
	for i, terms := range []*pb.CellTerms{{Cuts: []*pb.CutStatus{{Plan: "big", Endpoint: "home"}}}, {WantsSaved: true}, {}} {
		for _, c := range w.clients {
			c.SetCell(w.now, terms)
		}
		if attempts := w.run(second)["attempts"]; (attempts > 0) != (i == 2) {
			t.Errorf("%.0f attempts under %v", attempts, terms)
		}
	}
}

func TestACellsCutoffOnlyShortensTheLeaders(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.run(6 * second)
	for inCell, want := range map[int64][2]float64{20_000: {19, 20.01}, 500_000: {30, 60}} {
		for _, c := range w.clients {
			c.SetCell(w.now, &pb.CellTerms{Cutoffs: []*pb.CellCutoff{{Endpoint: "home", SafeCutoffUs: inCell}}})
		}
		var longest float64
		w.decided = func(d choose.Decision) { longest = max(longest, millis(d.Cutoff)) }
		w.run(second)
		w.within("the longest cutoff", longest, want[0], want[1])
	}
}
