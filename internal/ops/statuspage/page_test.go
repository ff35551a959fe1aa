package statuspage

import (
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const markup = `<img src=x onerror="document.title='run'">`

// statusAt is a small cluster that loses its replicas from second 100 to 130.
func statusAt(second int) *pb.ClusterStatus {
	wave, replicas := math.Sin(float64(second)/9), 1.0
	if second >= 100 && second < 130 {
		replicas = 0
	}
	return &pb.ClusterStatus{
		Leader: "127.0.0.1:7400", Epoch: 2, Relays: 2, Clients: 83, Gates: 21, Controls: &pb.Controls{Limit: 1},
		Policy: &pb.PolicyStatus{
			RequestsPerS: 1500, Coverage: 0.41, WastedShare: 0.06, Reasons: map[string]float64{"enhanced": 0.41, "low_value": 0.59},
			Endpoints: []*pb.EndpointStatus{{Name: "home", BaselineP50Ms: 21, BaselineP99Ms: 60 + 2*wave, CutoffMs: 51, Promise: &pb.PromiseStatus{
				Standing: pb.PromiseStanding_PROMISE_STANDING_KEPT, SpanS: 1500,
				P99: &pb.Ratio{Estimate: 1.02 + wave/100, Low: 0.95, High: 1.08}, Median: &pb.Ratio{Estimate: 1.41, Low: 1.38, High: 1.44},
			}}},
			Plans: []*pb.PlanStatus{
				{Name: "deep", Mode: pb.PlanMode_PLAN_MODE_LIVE, Users: 1, Coverage: 0.15 + 0.01*wave},
				{Name: "重い", Version: markup, Mode: pb.PlanMode_PLAN_MODE_LIVE, Users: 1, Coverage: 0.26 * replicas},
			},
			Resources: []*pb.ResourceStatus{
				{Pool: "serving", Gates: 16, Cores: 16, BaselineUse: 0.6, ExtraUse: 0.2, Share: 0.5, Price: 0.02},
				{Pool: "ranker", Opportunistic: true, Gates: uint32(5 * replicas), Cores: 5 * replicas, ExtraUse: 0.9 * replicas, Share: 1, Price: 0.05},
			},
		},
	}
}

func TestPageServesTheLatestStatus(t *testing.T) {
	page := New(nil)
	get := func(path string) *httptest.ResponseRecorder {
		reply := httptest.NewRecorder()
		page.Handler().ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
		return reply
	}
	live := func() (data struct {
		statusview.View
		Charts []json.RawMessage
	}) {
		if err := json.Unmarshal(get("/live.json").Body.Bytes(), &data); err != nil {
			t.Fatal(err)
		}
		return data
	}

	frame := get("/")
	_, nonce, _ := strings.Cut(strings.TrimSuffix(frame.Header().Get("Content-Security-Policy"), "'"), "'nonce-")
	if nonce == "" || !strings.Contains(frame.Body.String(), `nonce="`+nonce+`"`) {
		t.Errorf("the page's scripts lack the policy's nonce %q", nonce)
	}

	page.observe(time.Now(), statusAt(0), nil)
	if d := live(); !strings.Contains(d.Notes[0].Text, "41% of 1500 requests/s") || len(d.Tables) == 0 || len(d.Charts) != len(panels) {
		t.Errorf("with a leader: %v, %d tables and %d charts", d.Notes, len(d.Tables), len(d.Charts))
	}
	page.observe(time.Now(), nil, errors.New("no controller answered"))
	if d := live(); !strings.Contains(d.Notes[0].Text, "No leader") || len(d.Tables) != 0 {
		t.Errorf("with no leader: %v and %d tables", d.Notes, len(d.Tables))
	}
}

func TestHistoryIsBoundedAndSurvivesAClockSetBack(t *testing.T) {
	var h history
	for second := range 2 * samplesKept {
		h.add(time.Unix(int64(second), 0), statusAt(second))
	}
	if len(h) != samplesKept {
		t.Fatalf("%d samples kept, want %d", len(h), samplesKept)
	}
	h.add(time.Unix(400, 0), nil)
	c := h.charts()[0]
	if last := len(c.X) - 1; c.X[last-1] != 399 || c.X[last] != 400 || c.Series[0].Values[last].Known() {
		t.Errorf("the chart ends at %v with %v; want 399, 400 and a gap", c.X[last-1:], c.Series[0].Values[last])
	}
}
