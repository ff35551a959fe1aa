package statuspage

import (
	"context"
	"errors"
	"flag"
	"math"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var screenshot = flag.String("screenshot", "", "save the page as this PNG file")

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
			Endpoints: []*pb.EndpointStatus{{Name: "home", BaselineP50Ms: 21, BaselineP99Ms: 60 + 2*wave, CutoffMs: 51}},
			Plans: []*pb.PlanStatus{
				{Name: "deep", Mode: pb.PlanMode_PLAN_MODE_LIVE, Users: 1, Coverage: 0.15 + 0.01*wave},
				{Name: "重い", Version: markup, Mode: pb.PlanMode_PLAN_MODE_LIVE, Users: 1, Coverage: 0.26 * replicas},
			},
			Resources: []*pb.ResourceStatus{
				{Pool: "serving", Gates: 16, Cores: 16, BaselineUse: 0.6, ExtraUse: 0.2, Share: 0.5, Price: 0.02, ActiveP99Ms: 30 + wave, QuietP99Ms: 29},
				{Pool: "ranker", Opportunistic: true, Gates: uint32(5 * replicas), Cores: 5 * replicas, ExtraUse: 0.9 * replicas, Share: 1, Price: 0.05},
			},
		},
	}
}

func openBrowser(t *testing.T) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	// The defaults turn off background networking, and the sandbox only for root.
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.WindowSize(1280, 900), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

func act[T any](t *testing.T, browser context.Context, action chromedp.Action[T]) T {
	t.Helper()
	result, err := chromedp.Run(browser, action)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestPageFollowsTheClusterInABrowser(t *testing.T) {
	browser := openBrowser(t)
	page, start := New(nil), time.Now().Add(-200*time.Second)
	at := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
	for second := range 200 {
		page.observe(at(second), statusAt(second), nil)
	}
	server := httptest.NewServer(page.Handler())
	defer server.Close()

	awaitNote := func(tone, words string) (pageText string) {
		t.Helper()
		act(t, browser, chromedp.WaitVisible(chromedp.Search(`//div[@id="notes"]/p[@class="`+tone+`" and contains(., "`+words+`")]`)))
		return act(t, browser, chromedp.Evaluate[string](`document.body.innerText`))
	}
	count := func(selector string) int {
		return act(t, browser, chromedp.Evaluate[int](`document.querySelectorAll("`+selector+`").length`))
	}

	act(t, browser, chromedp.Navigate(server.URL))
	text := awaitNote("good", "41% of 1500 requests/s")
	for _, want := range []string{"serving", "重い", markup, "Coverage by plan"} {
		if !strings.Contains(text, want) {
			t.Errorf("the page lacks %q:\n%s", want, text)
		}
	}
	canvases, images, controls := count("#charts canvas"), count("img"), count("form, button, input")
	if canvases != len(panels) || images != 0 || controls != 0 {
		t.Errorf("%d charts, %d images and %d controls; want %d, 0 and 0", canvases, images, controls, len(panels))
	}
	if *screenshot != "" {
		if err := os.WriteFile(*screenshot, act(t, browser, chromedp.FullScreenshot(100)), 0o644); err != nil {
			t.Fatal(err)
		}
	}

	stopped := statusAt(200)
	stopped.Controls.Stop = &pb.LoggedChange{Who: "on-call", Why: "p99 is up"}
	page.observe(at(200), stopped, nil)
	awaitNote("bad", "STOPPED")

	page.observe(at(201), nil, errors.New("no controller answered"))
	if text := awaitNote("bad", "No leader"); strings.Contains(text, "How requests ended") {
		t.Error("old tables are shown as if they were current")
	}

	server.Close()
	awaitNote("bad", "does not answer")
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
