package raw

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// CompanionsFile, in an output folder, names the other runs that its report rests on.
const CompanionsFile = "companions.json"

// MakeOut makes a lab's output folder. It refuses one that already holds runs,
// unless overwrite says to delete those.
func MakeOut(out string, overwrite bool) error {
	earlier, _ := fs.Glob(os.DirFS(out), "pair-[0-9]*") // The pattern is valid.
	if len(earlier) > 0 && !overwrite {
		return fmt.Errorf("out: %s already holds runs; choose another folder, or overwrite them", out)
	}
	for _, name := range append(earlier, CompanionsFile) {
		if err := os.RemoveAll(filepath.Join(out, name)); err != nil {
			return err
		}
	}
	return os.MkdirAll(out, 0o755)
}

// Begun lists in order the pairs that have a folder where Open looks, finished or not.
func Begun(outs ...string) (numbers []int) {
	for _, out := range outs {
		for _, path := range findInPairs(out, "") {
			if n, err := strconv.Atoi(strings.TrimPrefix(filepath.Base(path), "pair-")); err == nil {
				numbers = append(numbers, n)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// NextPair gives the number of a pair to add to a folder's, which may be one machine's share.
// An unfinished pair keeps its own. like is the treated or bare run of any pair of those to be added.
func NextPair(out string, like Run) (int, error) {
	finished := findInPairs(out, "/"+string(Control)+"/"+runFile)
	if len(finished) == 0 {
		return 0, fmt.Errorf("no finished pair in %s to add to", out)
	}
	for _, path := range findInPairs(out, "/*/"+runFile) {
		run, err := readRun(filepath.Join(out, filepath.Dir(path)))
		if err != nil {
			return 0, err
		}
		sameSeeds := run.Seed-uint64(run.Pair) == like.Seed-uint64(like.Pair)
		sameKind := run.Arm == Control || run.Arm == like.Arm && run.Null == like.Null && slices.Equal(run.Notes, like.Notes)
		if !run.SameSetup(like) || !sameSeeds || !sameKind {
			return 0, fmt.Errorf("pair %d in %s was run with another scenario, size, seed, variant or set of cores", run.Pair, out)
		}
	}
	return slices.Max(append(Begun(out), 0)) + 1, nil
}
