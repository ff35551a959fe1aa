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

var screenshot = flag.String("screenshot", "", "save the page as this PNG file")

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
