package report

import (
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/internal/ops/chart"
)

const hostile = "</script><img src=x onerror=\"document.title='run'\">\x1b[2J常連"

func hostileReport() *Report {
	timeline := chart.Chart{
		Title: hostile, X: []Number{0, 1, 2},
		Series: []chart.Series{{Name: hostile, Values: []Number{1, chart.None(), Number(math.Inf(1))}, Stacked: true}},
	}
	return &Report{
		Scenario: hostile, Story: hostile, Verdict: Fail, DurationS: 3, Notes: []string{hostile}, Misses: []string{hostile},
		Promises: map[Promise]Status{Latency: Broken}, Evidence: map[Promise]string{Latency: hostile},
		ShedMs: chart.None(), P50Ratio: Number(math.Inf(1)),
		Events: []Event{{Kind: "stall", What: hostile, StartS: 1, EndS: 2}}, Checks: []Check{{Why: hostile, Scope: hostile}},
		Plans:     []PlanUse{{Reasons: map[string]int{hostile: 1}}},
		Timelines: Timelines{Main: []chart.Chart{timeline}, Resources: []chart.Chart{timeline, {Title: "no data"}}},
	}
}

func save(t *testing.T, r *Report) (dir string) {
	t.Helper()
	dir = t.TempDir()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestScenarioTextStaysText(t *testing.T) {
	r := hostileReport()
	var page, text strings.Builder
	if err := r.WriteHTML(&page); err != nil || strings.Contains(page.String(), "<img") || !strings.Contains(page.String(), "常連") {
		t.Errorf("markup reached the page, or text did not: %v", err)
	}
	if err := r.WriteText(&text); err != nil || strings.Contains(text.String(), "\x1b") || !strings.Contains(text.String(), "Broken: latency.") {
		t.Errorf("%v:\n%q", err, text.String())
	}
}

func TestJSONCarriesFiguresThatHaveNoValue(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(save(t, hostileReport()), "report.json"))
	if err != nil {
		t.Fatal(err)
	}
	var r Report
	if err := json.Unmarshal(text, &r); err != nil || r.ShedMs.Known() || Show("%f", r.P50Ratio) != "infinite" || r.Story != hostile {
		t.Errorf("%v: %s", err, text)
	}
}

func TestPageDrawsItsChartsInABrowser(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	dir := save(t, hostileReport())
	args := []string{
		"--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--user-data-dir=" + filepath.Join(dir, "profile"), "--dump-dom", "file://" + filepath.Join(dir, "report.html"),
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	dom, err := exec.CommandContext(t.Context(), browser, args...).Output()
	if err != nil {
		t.Fatal(err)
	}
	if canvases := strings.Count(string(dom), "<canvas"); canvases != 3 || strings.Contains(string(dom), "<img") {
		t.Errorf("%d charts of 3 were drawn, or a name became markup", canvases)
	}
}
