// Manycores runs a scenario on real processes, alternately with an older Ebb and with this checkout.
// Each version is judged by its own lab. It needs a quiet machine of 32 cores, and 16 minutes:
//
//	go run -C bench ./manycores --out /tmp/manycores
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/alecthomas/kong"

	"github.com/lanternfeed/ebb/lab/report"
)

// checkout is the repository's root, seen from the bench module.
const checkout = ".."

type comparison struct {
	Out      string   `required:"" type:"path" help:"A new folder for the builds and the runs."`
	Against  string   `default:"b21539d9" help:"The older version: a commit, or the folder of a checkout."`
	Scenario string   `default:"../scenarios/practice/many-cores.yaml" type:"existingfile" help:"The scenario's file."`
	Seeds    []uint64 `default:"8201,8202,8203" help:"Each version runs one pair with each."`
	Lab      []string `arg:"" optional:"" help:"More options for ebb lab run, after --."`
}

func main() {
	command := kong.Parse(new(comparison))
	command.FatalIfErrorf(command.Run())
}

func (c *comparison) Run() error {
	old, err := c.oldSource()
	if err != nil {
		return err
	}
	versions := []struct{ name, source string }{{"old", old}, {"new", checkout}}
	for _, v := range versions {
		if err := run("go", "build", "-C", v.source, "-o", filepath.Join(c.Out, v.name), "./cmd/ebb"); err != nil {
			return err
		}
	}
	fmt.Print(header)
	for _, seed := range c.Seeds {
		for _, v := range versions {
			r, err := c.pair(v.name, seed)
			if err != nil {
				return err
			}
			fmt.Print(row(v.name, seed, r))
		}
	}
	return nil
}

// oldSource returns a folder that has the older version.
func (c *comparison) oldSource() (string, error) {
	dir := filepath.Join(c.Out, "old-source")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	if _, err := os.Stat(filepath.Join(c.Against, "go.mod")); err == nil {
		return c.Against, nil
	}
	if err := run("git", "-C", checkout, "archive", "-o", dir+".tar", c.Against); err != nil {
		return "", err
	}
	return dir, run("tar", "-xf", dir+".tar", "-C", dir)
}

// pair runs one. The lab fails for a broken promise too, so only a missing report is an error.
func (c *comparison) pair(version string, seed uint64) (*report.Report, error) {
	dir := filepath.Join(c.Out, fmt.Sprintf("%s-%d", version, seed))
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	args := []string{"lab", "run", c.Scenario, "--seed", strconv.FormatUint(seed, 10), "--pairs", "1", "--no-more-pairs", "--out", dir}
	failure := run(filepath.Join(c.Out, version), append(args, c.Lab...)...)
	text, err := os.ReadFile(filepath.Join(dir, "report.json"))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, failure)
	}
	r := new(report.Report)
	return r, json.Unmarshal(text, r)
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", program, err, out)
	}
	return nil
}

const header = `| Version | Seed | Verdict | Harvest, latency ignored | Median: ratio, ms | p99: ratio, worst window, ms | Failures |
|---|---|---|---|---|---|---|
`

func row(version string, seed uint64, r *report.Report) string {
	treated := r.Latency.Treated
	return fmt.Sprintf("| %s | %d | %s | %.3f | %.3f, %.1f | %.3f, %.3f, %.1f | %d |\n", version, seed, r.Verdict,
		r.HarvestIgnoringLatency, r.P50Ratio, treated.P50Ms, r.P99Ratio.Whole, r.P99Ratio.WorstWindow, treated.P99Ms, r.Failures.Treated)
}
