package e2e_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/metrics"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// promised is a service whose baseline passes through no gate. That takes 10 ms, or 40 for a third of the requests.
type promised struct {
	*testing.T
	server *server.Server
	op     *admin.Client
	// overdue may excuse a standing that has not come.
	overdue func(*pb.PromiseStatus)
}

// startPromised has a plan that takes some time on a replica. A baseline takes twice as long if one starts from 30 ms before it to exposed after its start.
func startPromised(t *testing.T, endpoint string, rate float64, plan, exposed time.Duration) *promised {
	s := startServer(t, fmt.Sprintf("pools: {model: {kind: opportunistic}}\nendpoints: {home: {%s}}\nplans: {better: {uses: {model: %v}, mode: live}}", endpoint, plan))
	addModel(t, s, 64)
	client := startClient(t, s)
	var planned atomic.Int64
	plans := ebb.Plans[bool]{"better": func(ctx context.Context) (bool, error) {
		planned.Store(time.Now().UnixNano())
		return true, callModel(ctx, plan)
	}}
	offer(t, rate, func(random *rand.Rand) func() {
		takes := []time.Duration{10, 10, 40}[random.IntN(3)] * time.Millisecond
		return func() {
			_, err := ebb.Do(context.Background(), client, ebb.Request{Endpoint: "home"}, func(context.Context) (bool, error) {
				early := min(exposed, takes)
				if time.Sleep(early); exposed > 0 && time.Since(time.Unix(0, planned.Load())) < early+30*time.Millisecond {
					time.Sleep(takes)
				}
				time.Sleep(takes - early)
				return false, nil
			}, plans)
			if err != nil {
				t.Error(err)
			}
		}
	})
	return &promised{t, s, operate(t, s), func(*pb.PromiseStatus) {}}
}

// await returns the first finding that has a standing and a p99, and checks that the command's words and the metrics agree with it.
func (p *promised) await(want pb.PromiseStanding, words string) (found *pb.PromiseStatus) {
	p.Helper()
	status := &pb.ClusterStatus{}
	for start := time.Now(); found == nil || found.Standing != want || found.P99 == nil && want != notYetKnown; {
		if time.Sleep(2 * time.Second); time.Since(start) > 9*time.Minute {
			p.overdue(found)
			p.Fatalf("the promise is still %v", found)
		}
		var err error
		if status, err = p.op.Status(p.Context()); err != nil {
			p.Fatal(err)
		}
		for _, e := range status.GetPolicy().GetEndpoints() {
			if found = e.Promise; found.GetStanding() != want && found.GetStanding() != notYetKnown {
				p.Fatalf("the promise is %v", found)
			}
		}
	}
	p.Log(found, status.Policy.Cuts)
	if view := fmt.Sprint(statusview.New(status)); !strings.Contains(view, words) {
		p.Errorf("status lacks %q: %s", words, view)
	}
	registry, page := prometheus.NewRegistry(), httptest.NewRecorder()
	registry.MustRegister(metrics.Server{Stats: p.server.Stats, Status: func(context.Context) (*pb.ClusterStatus, error) { return status, nil }}.Collector())
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/", nil))
	high := "NaN"
	if found.P99 != nil {
		high = fmt.Sprint(found.P99.High)
	}
	for _, series := range []string{
		`ebb_endpoint_promise{endpoint="home",endpoint_name="home",standing="` + statusview.Standing(want) + `"} 1`,
		`ebb_endpoint_p99_ratio{bound="high",endpoint="home",endpoint_name="home"} ` + high,
	} {
		if !strings.Contains(page.Body.String(), series) {
			p.Errorf("the metrics lack %s:\n%s", series, page.Body)
		}
	}
	return found
}

const notYetKnown = pb.PromiseStanding_PROMISE_STANDING_NOT_YET_KNOWN

func TestThePromiseIsNotYetKnownAndThenKept(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		p := startPromised(t, "", 100, 20*time.Millisecond, 0)
		p.await(notYetKnown, "[home not yet known - ") // One early toss may already have given the median.
		if found := p.await(pb.PromiseStanding_PROMISE_STANDING_KEPT, "[home kept 1.0"); math.Abs(found.Median.Estimate-2) > 0.1 {
			t.Errorf("most replies are held for twice baseline's time, and the median's ratio is %v", found.Median)
		}
	})
}

func TestABrokenPromiseIsShownUntilAnOperatorActs(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		p := startPromised(t, "", 400, 5*time.Millisecond, time.Millisecond)
		p.overdue = func(found *pb.PromiseStatus) {
			if found.GetP99().GetLow() > 1.1 {
				knownbug.MayShow(t, true, fmt.Sprint("only the interval says that it is broken: ", found))
			}
		}
		if found := p.await(pb.PromiseStanding_PROMISE_STANDING_BROKEN, `{bad The latency promise is BROKEN on endpoint "home"`); found.P99.Low > 2 || found.P99.High < 2 {
			t.Errorf("slow baselines take twice as long, and p99's ratio is %v", found.P99)
		}
		fatalOnError(t)(p.op.StopIn(t.Context(), admin.Author{}, admin.Scope{}))
		p.await(notYetKnown, "[home not yet known")
	})
}

// The slices that are off then have the same p99 as the rest, from the requests that run on into the next.
func TestHarmThatReachesTheEndOfASliceIsNotMissed(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		p := startPromised(t, "", 400, 5*time.Millisecond, time.Hour)
		time.Sleep(2 * time.Minute)
		// By the coin's chance there may be no interval yet, which claims nothing. The bubble's limit ends the wait for one.
		for began := time.Now(); ; time.Sleep(2 * time.Second) {
			status, err := p.op.Status(t.Context())
			fatalOnError(t)(nil, err)
			found := status.Policy.Endpoints[0].Promise
			if found.Standing == pb.PromiseStanding_PROMISE_STANDING_KEPT || found.P99 != nil && found.P99.High < 2 {
				t.Fatalf("slow baselines take twice as long, and the promise is %v", found)
			}
			if found.P99 != nil {
				t.Log("after", time.Since(began), "more:", found)
				return
			}
		}
	})
}

func TestHoldsCountWhereThePromiseIsWaived(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		p := startPromised(t, "cutoff: 90ms, allow_slower_p99: true", 100, 60*time.Millisecond, 0)
		if found := p.await(pb.PromiseStanding_PROMISE_STANDING_WAIVED, "[home waived 1.5"); found.P99.Estimate < 1.4 || found.P99.High > 1.7 {
			t.Errorf("replies are held for 1.5 times baseline's p99, and its ratio is %v", found.P99)
		}
	})
}
