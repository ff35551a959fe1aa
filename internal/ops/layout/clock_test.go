package layout_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Leases, buckets and prices are given the monotonic time, so no step of the wall clock can reach them.
func TestDecisionsReadNoClock(t *testing.T) {
	const module = "github.com/lanternfeed/ebb"
	out, err := exec.Command("go", "list", "-f", "{{range .GoFiles}}{{$.ImportPath}};{{$.Dir}}/{{.}}\n{{end}}", module+"/internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	checked, reading := 0, regexp.MustCompile(`\btime\.(Now|Since|Until)\b`)
	for line := range strings.Lines(string(out)) {
		pkg, file, _ := strings.Cut(strings.TrimSpace(line), ";")
		if !matches(decisions, strings.Replace(pkg, module, "ebb", 1)) {
			continue
		}
		checked++
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if call := reading.Find(source); call != nil {
			t.Errorf("%s calls %s", file, call)
		}
	}
	if checked == 0 {
		t.Error("no file was checked")
	}
}
