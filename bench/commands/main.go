// Commands times every command and HTTP address of one real server, on a small cluster and on one
// at the configuration's limits, and then on bad input. A wrong answer ends the run. It needs GNU time.
//
//	go build -o bin/ ./cmd/ebb && go run -C bench ./commands $PWD/bin/ebb
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const repeats = 5

// table keeps its rows in the order of their first cells.
type table struct {
	names []string
	cells map[string][]string
}

// add runs f several times, and notes the median time and the most memory that f reports.
func (t *table) add(name string, times int, f func() (mib int64)) {
	var (
		took []time.Duration
		most int64
	)
	for range times {
		start := time.Now()
		most = max(most, f())
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	if t.cells[name] == nil {
		t.names = append(t.names, name)
	}
	t.cells[name] = append(t.cells[name], fmt.Sprintf("%.0f ms, %d MiB", took[times/2].Seconds()*1e3, most))
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: commands PATH-OF-EBB")
	}
	dir := must(os.MkdirTemp("", "ebb-commands"))
	defer os.RemoveAll(dir)
	t := &table{cells: map[string][]string{}}
	defer func() {
		for _, name := range t.names {
			fmt.Printf("| %s | %s |\n", name, strings.Join(t.cells[name], " | "))
		}
	}()
	for _, size := range []size{small, large} {
		with(os.Args[1], filepath.Join(dir, size.name), size, func(s *site) { timeGood(t, s) })
	}
	with(os.Args[1], filepath.Join(dir, "bad"), small, func(s *site) { timeBad(t, s) })
}

func timeGood(t *table, s *site) {
	command := func(times int, line, want string) {
		t.add("`ebb "+line+"`", times, func() int64 { return s.run(line, 0, want) })
	}
	page := func(path, want string) {
		t.add("`GET "+path+"`", repeats, func() int64 { return s.call(path, nil, 200, want) })
	}
	s.makeHistory()
	tokens, stop := s.load()
	defer stop()
	plan := fmt.Sprint("plan", s.plans-1)

	command(repeats, "version", "")
	command(repeats, "status", fmt.Sprintf("gates %d.", s.gates))
	command(repeats, "status --json", plan)
	command(repeats, "explain --plan plan0", "plan0 enhances")
	command(repeats, "members", "leader")
	page("/", "<html")
	page("/live.json", plan)
	page("/metrics", plan)
	page("/readyz", "")
	command(repeats, "config check ebb.yaml", plan)
	command(repeats, "config show", s.config())
	command(repeats, "config history --last 1000", fmt.Sprintf("\n%d ", s.changes+1))
	command(repeats, "config apply ebb.yaml", "")
	command(repeats, "config rollback 1", "")
	command(repeats, "limit 90%", "90")
	command(1, "stop --wait", "")
	command(repeats, "resume", "")

	batches := slices.Collect(slices.Chunk(tokens, s.batch))
	post := func() int64 {
		defer func() { batches = batches[1:] }()
		return s.call("/v1/outcomes", outcomes(batches[0]), 200, fmt.Sprintf(`"recorded":%d,`, s.batch))
	}
	t.add("`POST /v1/outcomes`", len(batches), post)
	command(repeats, "ledger", fmt.Sprintf(" %d ", len(tokens)))
	command(repeats, "value", plan)
	command(repeats, "ledger export --force out.csv", "")
	if rows := strings.Count(string(must(os.ReadFile(filepath.Join(s.dir, "out.csv")))), ",1\n"); rows != len(tokens) {
		log.Panicf("the export has %d outcomes, not %d", rows, len(tokens))
	}
	command(repeats, "ledger export --force out.parquet", "")
	command(repeats, "ledger backup --force backup", "")
	command(repeats, "ledger restore backup", "")
	s.run("ledger", 0, fmt.Sprintf(" %d ", len(tokens)))
	command(1, "ledger prune --before 1s --yes", "Deleted")
	command(repeats, "certs certs", "")
}

func timeBad(t *table, s *site) {
	const most = 64<<10 - 64
	bomb := "a0: &a0 [x]\n"
	for i := range 40 {
		bomb += fmt.Sprintf("a%d: &a%d [*a%d, *a%d, *a%d]\n", i+1, i+1, i, i, i)
	}
	for _, bad := range [][2]string{
		{"100 MiB", strings.Repeat("#", 100<<20)},
		{"64 KiB of `[`", "pools: " + strings.Repeat("[", most)},
		{"64 KiB of `{a: `", "pools: " + strings.Repeat("{a: ", most/4)},
		{"64 KiB of `- `", strings.Repeat("- ", most/2)},
		{"64 KiB of bad caps", "caps:\n" + numbered("  %x: 1\n", most)},
		{"a key of 32 KiB over a long list", strings.Repeat("k", most/2) + ": [" + strings.Repeat("1,", most/4) + "]"},
		{"aliases nested 40 deep", bomb},
		{"aliases to plans, stages and draws", "plans:\n  p: &p {stages: [&s {draws: {" + numbered("%x: 1, ", most/3) + "}}" +
			strings.Repeat(", *s", most/13) + "]}\n" + numbered("  %x: *p\n", most/3)},
	} {
		check(os.WriteFile(filepath.Join(s.dir, "bad.yaml"), []byte(bad[1]), 0o644))
		t.add("A configuration of "+bad[0], 1, func() int64 { return s.run("config apply bad.yaml", 2, "bad.yaml") })
	}
	t.add("A backup that is not one", 1, func() int64 { return s.run("ledger restore bad.yaml", 2, "backup") })
	for _, bad := range []struct {
		name, body string
		status     int
	}{
		{"100 MiB", strings.Repeat(" ", 100<<20), 413},
		{"4 MiB of `[`", strings.Repeat("[", 4<<20), 400},
		{"4 MiB of `{},`", `{"outcomes":[` + strings.Repeat("{},", 1<<20) + "{}]}", 413},
		{"one token of 4 MB", string(outcomes([]string{strings.Repeat("A", 4e6)})), 200},
	} {
		t.add("Outcomes of "+bad.name, repeats, func() int64 { return s.call("/v1/outcomes", []byte(bad.body), bad.status, "error") })
	}
	s.run("config show", 0, s.config())
}

// numbered repeats a format with a counter, to about the given length.
func numbered(format string, length int) string {
	var text strings.Builder
	for i := 0; text.Len() < length; i++ {
		fmt.Fprintf(&text, format, i)
	}
	return text.String()
}

func outcomes(tokens []string) []byte {
	return []byte(`{"outcomes":[{"outcome":1,"token":"` + strings.Join(tokens, `"},{"outcome":1,"token":"`) + `"}]}`)
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
