// Command model compares ways to limit extra work on a first come, first served store.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
)

var sizes = map[string]Size{
	"200":   {"200", 200, 1, 8, 1, 300e-6},
	"1500":  {"1500", 1500, 1, 8, 1, 300e-6},
	"mid":   {"mid", 15000, 10, 4, 3, 300e-6}, // a twelfth of full, for tuning
	"full":  {"full", 180000, 120, 4, 36, 300e-6},
	"cliff": {"cliff", 180000, 120, 4, 1, 1e-3}, // tiny calls: no queue until it is full
}

func (k Case) String() string { return fmt.Sprintf("%s%.0f/%.0f", k.Event, k.Busy*100, k.Share*100) }

func cases(match *regexp.Regexp) (ks []Case) {
	for _, sh := range []float64{.01, .05, .15, .5} {
		all := []Case{{.3, sh, "busy"}, {.5, sh, "busy"}, {.7, sh, "busy"}}
		for _, e := range strings.Fields("neighbor hot cost rtt far jitter pool ownpool quota") {
			all = append(all, Case{.5, sh, e})
		}
		for _, k := range all {
			if match.MatchString(k.String()) {
				ks = append(ks, k)
			}
		}
	}
	return
}

// Reference is a trace with no extra work, and at the best fixed rate in hindsight.
type Reference struct {
	Other      float64
	Spec       string
	None, Best Result
}

func worst(r, none Result) (w float64) {
	for i, p := range r.P99 {
		w = max(w, p/none.P99[i]-1)
	}
	return
}

func reference(dir string, z Size, k Case, seed uint64) (r Reference) {
	file := filepath.Join(dir, fmt.Sprint(z.Name, "-", end, "-", strings.ReplaceAll(k.String(), "/", "-"), "-", seed))
	if b, err := os.ReadFile(file); err == nil && json.Unmarshal(b, &r) == nil {
		return
	}
	r.Spec = "fixed"
	r.Other = run(z, k, design("fixed"), seed, 0, start+1).Store * (1/k.Share - 1)
	r.None = run(z, k, design("fixed"), seed, r.Other, end)
	for _, pieces := range []int{1, 3} {
		if pieces == 1 && z.Cells > 100 && k.Share < .5 {
			continue // saves time: whole calls did worse at these shares in the smaller sizes
		}
		lo, hi := 0.0, math.Sqrt((1-k.Busy)/(deep*k.Busy)) // bisect the root, to resolve small rates
		for range 7 {
			m := (lo + hi) / 2
			spec := fmt.Sprint("fixed,share=", m*m, ",pieces=", pieces)
			x := run(z, k, design(spec), seed, r.Other, end)
			if worst(x, r.None) > .1 || x.Failed > r.None.Failed {
				hi = m
			} else if lo = m; x.Done > r.Best.Done {
				r.Best, r.Spec = x, spec
			}
		}
	}
	b, _ := json.Marshal(r)
	if err := os.WriteFile(file, b, 0o644); err != nil {
		log.Fatal(err)
	}
	return
}

func each(n int, f func(int)) {
	var wg sync.WaitGroup
	slots := make(chan bool, runtime.GOMAXPROCS(0))
	for i := range n {
		slots <- true
		wg.Go(func() { f(i); <-slots })
	}
	wg.Wait()
}

func main() {
	size := flag.String("size", "1500", "200, 1500, mid, full or cliff")
	match := flag.String("cases", "(busy|neigh|hot|cost|rtt|far).*/(5|15|50)$", "a pattern of case names")
	first := flag.Uint64("seed", 1, "the first seed")
	n := flag.Int("n", 1, "how many seeds")
	dir := flag.String("cache", filepath.Join(os.TempDir(), "ebb-store-model"), "where references are kept; empty it when the model changes")
	flag.Float64Var(&end, "seconds", end, "how long a run lasts")
	flag.Parse()
	z, ok := sizes[*size]
	if err := os.MkdirAll(*dir, 0o755); err != nil || !ok {
		log.Fatal("bad -size or -cache: ", err)
	}
	ks := cases(regexp.MustCompile(*match))
	refs := make([]Reference, len(ks)**n)
	each(len(refs), func(i int) { refs[i] = reference(*dir, z, ks[i / *n], *first+uint64(i%*n)) })
	fmt.Printf("size %s, %d seeds from %d. Each cell: worst window's p99 rise %% / work as %% of hindsight (e: failed baselines)\ncase (hindsight plans per 100 requests):", z.Name, *n, *first)
	best := make([]float64, len(ks))
	for i, r := range refs {
		best[i / *n] += r.Best.Done
	}
	for i, k := range ks {
		fmt.Printf(" %v(%.1f)", k, 100*best[i]/float64(*n))
	}
	fmt.Println()
	for _, spec := range flag.Args() {
		out := make([]Result, len(refs))
		each(len(refs), func(i int) {
			k, seed, spec := ks[i / *n], *first+uint64(i%*n), spec
			if spec == "cap" { // the best cap before the surprise
				spec = reference(*dir, z, Case{k.Busy, k.Share, "busy"}, seed).Spec
			}
			out[i] = run(z, k, design(spec), seed, refs[i].Other, end)
		})
		line, broke, mean, early, counted, top := "", 0, 0.0, 0.0, 0.0, 0.0
		for j := range ks {
			w, done, first, failed := 0.0, 0.0, 0.0, 0
			for i := j * *n; i < (j+1)**n; i++ {
				x := worst(out[i], refs[i].None)
				if x > .1 || out[i].Failed > refs[i].None.Failed {
					broke++
				}
				w, done, failed = max(w, x), done+out[i].Done/max(best[j], 1e-9), failed+out[i].Failed
				first += out[i].Early / best[j]
			}
			top = max(top, w)
			work := fmt.Sprintf("%.0f", 100*done)
			if best[j] < .01*float64(*n) { // next to nothing to harvest: show plans per 100 requests
				work = fmt.Sprintf("%.1fp", 100*done*max(best[j], 1e-9)/float64(*n))
			} else {
				mean, early, counted = mean+min(done, 1), early+min(first, 1), counted+1
			}
			if line += fmt.Sprintf(" %3.0f/%-4s", 100*w, work); failed > 0 {
				line += fmt.Sprintf("e%.2f%%", 100*float64(failed)/(float64(*n)*z.Rate*(end-start)))
			}
		}
		fmt.Printf("%-36s%s | broke %d/%d worst %.0f work %.0f first10s %.0f fair %.2f\n", spec, line, broke, len(refs), 100*top, 100*mean/counted, 100*early/counted, out[0].Fair)
	}
}
