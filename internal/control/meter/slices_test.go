package meter

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var threePlans = [...]choose.Plan{{Name: "deep", Version: "v1"}, {Name: "heavy", Version: "v1"}, {Name: "deep_heavy", Version: "v1"}}

// serve has a client observe requests for a time. Each has won a plan.
func serve(c *Client, random *rand.Rand, from, span time.Duration, requests int, endpoint func() string) {
	terms := choose.Compile(&pb.Terms{})
	for i := range requests {
		d := choose.Decision{Terms: terms, Plan: &threePlans[random.IntN(len(threePlans))], Cutoff: 40 * time.Millisecond}
		d.Trial.UnixMs = 1.8e12 + (from + span*time.Duration(i)/time.Duration(requests)).Milliseconds()
		d.Trial.Won[0] = choose.Claim{Plan: d.Plan, BesideCell: 1, BesideFleet: 1}
		c.Observe(&choose.Input{Endpoint: endpoint()}, d, time.Duration(20e6*math.Exp(random.NormFloat64())), choose.Enhanced, time.Millisecond)
	}
}

func TestAClientThatCouldNotReportKeepsItsLatestSlices(t *testing.T) {
	c := NewClient(1)
	serve(c, rand.New(rand.NewPCG(1, 1)), 0, time.Minute, 3000, func() string { return "home" })
	last, _ := harm.SliceAt(1.8e12 + time.Minute.Milliseconds() - 1)
	var recent uint64
	for _, s := range c.Drain(time.Minute).Slices {
		if s.Slice > last-5 {
			recent += s.Requests
		}
	}
	if recent < 50 {
		t.Errorf("it tells of %d of the last second's 50 requests", recent)
	}
}

func TestSlicesThatDoNotFitAReportAreDroppedFirst(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 1)), NewMerger(1)
	for i := range 3 {
		c := NewClient(1)
		serve(c, random, time.Duration(i)*4*time.Second, 4*time.Second, 100_000, func() string { return longName(random.IntN(MaxEndpoints)) })
		m.AddClient(c.Drain(4 * time.Second))
	}
	r := m.DrainToSend().Clients
	if size := proto.Size(r); size > MaxClientBytes || len(r.Slices) == 0 || len(r.Slices) >= 60 || len(r.Endings) != 1 {
		t.Errorf("it has %d bytes, %d slices and %d endings", size, len(r.Slices), len(r.Endings))
	}
}

// BenchmarkMergeSlices times a relay's merging of one second of one client, and reports that report's size.
func BenchmarkMergeSlices(b *testing.B) {
	for _, requests := range []int{18, 1000} {
		for _, sliced := range []bool{false, true} {
			b.Run(fmt.Sprintf("requests=%d/slices=%v", requests, sliced), func(b *testing.B) {
				c, m := NewClient(1), NewMerger(1)
				serve(c, rand.New(rand.NewPCG(1, 1)), 0, time.Second, requests, func() string { return "home" })
				r := c.Drain(time.Second)
				if !sliced {
					r.Slices = nil
				}
				encoded, _ := proto.Marshal(r)
				for b.Loop() {
					var decoded pb.ClientReport
					if err := proto.Unmarshal(encoded, &decoded); err != nil {
						b.Fatal(err)
					}
					m.AddClient(&decoded)
				}
				b.ReportMetric(float64(len(encoded)), "bytes")
			})
		}
	}
}
