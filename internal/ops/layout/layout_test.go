// Package layout_test keeps the module's imports pointing the right way.
package layout_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const decisions = `ebb/internal/(client/(choose|place|room)|host/(capacity|sched)|cost|harm|dispatch(/window)?|control/(advice|cells|census|directory|fanout|governor|leader|lease|market|meter|policy|renew|services|trial)|value/uplift)`

var rules = []struct {
	why            string
	from, not, but string // patterns for whole import paths, with the module's shortened to "ebb"
	direct         bool   // only what the package itself imports counts
}{
	{
		why:  "a service that adopts Ebb must not link its storage, or a metrics library",
		from: `ebb|ebb/(gate|lane|transport|ebbgrpc|ebbhttp|ebbtest)`,
		not:  `github.com/(cockroachdb|prometheus|parquet-go|redis)/.*|go.etcd.io/.*|go.opentelemetry.io/.*`,
	},
	{
		why:    "decisions are pure, so that the simulator can drive them",
		from:   decisions,
		not:    `net(/.*)?|os(/.*)?|syscall|google.golang.org/grpc.*|ebb/(transport|internal/wire/link)`,
		direct: true,
	},
	{
		why:  "the product stands without the lab and the reference service",
		from: `ebb(/.*)?`, but: `ebb/(lab|lanternfeed|cmd)(/.*)?`,
		not: `ebb/(lab|lanternfeed)(/.*)?`,
	},
	{
		why:    "Lanternfeed and the examples use only what any team can",
		from:   `ebb/(lanternfeed|examples)(/.*)?`,
		not:    `ebb/(internal|lab)/.*`,
		direct: true,
	},
	{
		why:  "the judge shares no code with what it judges",
		from: `ebb/lab/(check|oracle)`,
		not:  decisions + `|ebb|ebb/gate`,
	},
}

func matches(pattern, path string) bool {
	return regexp.MustCompile(`^(` + pattern + `)$`).MatchString(path)
}

func TestImportDirections(t *testing.T) {
	const module = "github.com/lanternfeed/ebb"
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}};{{join .Imports " "}};{{join .Deps " "}}`, module+"/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range rules {
		checked, forbidden := 0, regexp.MustCompile(`^(`+rule.not+`)$`)
		for line := range strings.Lines(strings.ReplaceAll(string(out), module, "ebb")) {
			fields := strings.Split(line, ";")
			pkg, imports := fields[0], fields[2]
			if rule.direct {
				imports = fields[1]
			}
			if !matches(rule.from, pkg) || matches(rule.but, pkg) {
				continue
			}
			checked++
			for _, imported := range strings.Fields(imports) {
				if forbidden.MatchString(imported) {
					t.Errorf("%s imports %s, but %s", pkg, imported, rule.why)
				}
			}
		}
		if checked == 0 {
			t.Errorf("no package matches %s", rule.from)
		}
	}
}
