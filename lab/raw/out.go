package raw

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// MakeOut makes a lab's output folder. It refuses one that already holds runs,
// unless overwrite says to delete those.
func MakeOut(out string, overwrite bool) error {
	earlier, _ := fs.Glob(os.DirFS(out), "pair-[0-9]*") // The pattern is valid.
	if len(earlier) > 0 && !overwrite {
		return fmt.Errorf("out: %s already holds runs; choose another folder, or overwrite them", out)
	}
	for _, name := range earlier {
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

// NextPair gives the number of a pair to add to a folder's. An unfinished pair keeps
// its own. like is the treated or bare run of any pair of those to be added.
func NextPair(out string, like Run) (int, error) {
	pairs, err := Open(out)
	if err != nil {
		return 0, err
	}
	for _, pair := range pairs {
		run := cmp.Or(pair.Treated, pair.Bare).Run
		sameSeeds := run.Seed-uint64(run.Pair) == like.Seed-uint64(like.Pair)
		if !run.SameSetup(like) || !sameSeeds || run.Arm != like.Arm || run.Null != like.Null || !slices.Equal(run.Notes, like.Notes) {
			return 0, fmt.Errorf("pair %d in %s was run with another scenario, size, seed, variant or set of cores", run.Pair, out)
		}
	}
	return slices.Max(append(Begun(out), pairs[len(pairs)-1].Control.Run.Pair)) + 1, nil
}
