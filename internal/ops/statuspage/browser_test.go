//go:build browser

// The tag keeps chromedp, which is slow to compile, out of a plain go test.

package statuspage

import (
	"context"
	"errors"
	"flag"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var screenshot = flag.String("screenshot", "", "save the page in PNG files whose names begin with this")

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
	for _, want := range []string{"serving", "重い", markup, "The latency promise is kept.", "1.41 (1.38 to 1.44)", "Coverage by plan"} {
		if !strings.Contains(text, want) {
			t.Errorf("the page lacks %q:\n%s", want, text)
		}
	}
	canvases, images, controls := count("#charts canvas"), count("img"), count("form, button, input")
	if canvases != len(panels) || images != 0 || controls != 0 {
		t.Errorf("%d charts, %d images and %d controls; want %d, 0 and 0", canvases, images, controls, len(panels))
	}
	capture := func(suffix string) {
		if *screenshot != "" {
			if err := os.WriteFile(*screenshot+suffix+".png", act(t, browser, chromedp.FullScreenshot(100)), 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
	capture("")

	troubled := statusAt(200)
	troubled.Policy.Reasons = map[string]float64{"enhanced": 0.3, "refused": 0.7}
	page.observe(at(200), troubled, nil)
	if awaitNote("warn", "70% are refused"); count("#notes .good") != 0 {
		t.Error("the page is green while most work is refused")
	}
	troubled = statusAt(201)
	endpoint := troubled.Policy.Endpoints[0]
	endpoint.Name, troubled.Policy.Plans[0].WithdrawnFrom = markup, []string{markup}
	endpoint.Promise.Standing, endpoint.Promise.P99 = pb.PromiseStanding_PROMISE_STANDING_BROKEN, &pb.Ratio{Estimate: 1.5, Low: 1.3, High: 1.7}
	page.observe(at(201), troubled, nil)
	awaitNote("bad", "p99 was 1.50 (1.30 to 1.70) times")
	if awaitNote("bad", "deep is WITHDRAWN"); count("#notes .good, img") != 0 {
		t.Error("the page is green while the promise is broken, or shows a name as an image")
	}
	capture("-troubled")

	stopped := statusAt(202)
	stopped.Controls.Stop = &pb.LoggedChange{Who: "on-call", Why: "p99 is up"}
	page.observe(at(202), stopped, nil)
	awaitNote("bad", "STOPPED")

	page.observe(at(203), nil, errors.New("no controller answered"))
	if text := awaitNote("bad", "No leader"); strings.Contains(text, "How requests ended") {
		t.Error("old tables are shown as if they were current")
	}

	server.Close()
	awaitNote("bad", "does not answer")
}
