package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// Companions are the folders of the runs that can put a real run's latency down to the
// machine. Any may be empty. For many machines, each is one folder that holds every machine's.
type Companions struct {
	Null        string `json:"null,omitempty"`
	Interleaved string `json:"interleaved,omitempty"`
	Simulated   string `json:"simulated,omitempty"`
	// Standard is the same scenario on the standard rig, which only the waiver needs.
	Standard string `json:"standard,omitempty"`
}

// companion is one field of Companions, what must be true of its run, and where that goes.
type companion struct {
	name string
	dir  *string
	fits func(run, other raw.Run) error
	into **judged
}

func (c *Companions) each(w *witnesses) []companion {
	return []companion{
		{"null", &c.Null, fitsAsNull, &w.null}, {"interleaved", &c.Interleaved, fitsAsInterleaved, &w.interleaved},
		{"simulated", &c.Simulated, fitsAsSimulated, &w.simulated}, {"standard", &c.Standard, fitsAsStandard, &w.standard},
	}
}

func readCompanions(out string) (c Companions, err error) {
	path := filepath.Join(out, raw.CompanionsFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return c, nil
	} else if err == nil {
		err = json.Unmarshal(text, &c)
	}
	if err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func (c *Companions) save(out string) error {
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(out, raw.CompanionsFile), append(text, '\n'), 0o644)
}

// join adds more companions, by their paths from out. Only the first of each kind counts, so none is replaced.
func (c *Companions) join(more Companions, out string) error {
	for i, added := range more.each(new(witnesses)) {
		if *added.dir == "" {
			continue
		}
		from, err1 := filepath.Abs(out)
		to, err2 := filepath.Abs(*added.dir)
		path, err3 := filepath.Rel(from, to)
		if err := errors.Join(err1, err2, err3); err != nil {
			return err
		}
		known := c.each(new(witnesses))[i].dir
		if *known != "" && *known != path {
			return fmt.Errorf("%s: only the first such run counts, and %s names %s", added.name, filepath.Join(out, raw.CompanionsFile), *known)
		}
		*known = path
	}
	return nil
}

// call judges the companions of the run in out.
func (c *Companions) call(j *Judge, out string) (w witnesses, err error) {
	for _, one := range c.each(&w) {
		if *one.dir == "" {
			continue
		}
		dir := filepath.Join(out, *one.dir)
		other, _, err := readDirs(dir)
		if err == nil {
			err = j.accepts(other, one.fits)
		}
		var its witnesses
		if err == nil && one.into == &w.standard {
			its, err = unwaived(other, dir)
		}
		if err != nil {
			return w, fmt.Errorf("the %s run, %s: %w", one.name, dir, err)
		}
		*one.into = &judged{other, other.reportWith(its)}
	}
	return w, nil
}

// unwaived calls a run's own companions, less the one that a waiver would need.
func unwaived(j *Judge, out string) (witnesses, error) {
	c, err := readCompanions(out)
	if err != nil {
		return witnesses{}, err
	}
	c.Standard = ""
	return c.call(j, out)
}

// accepts tries every pair against every other, since pairs may have been added by another build.
func (j *Judge) accepts(other *Judge, fits func(run, other raw.Run) error) error {
	for _, p := range j.pairs {
		for _, q := range other.pairs {
			a, b := p.run, q.run
			if a.Scenario != b.Scenario || a.RoundTrip != b.RoundTrip || !slices.Equal(a.Variant, b.Variant) {
				return errors.New("it has another scenario, round trip or variant")
			}
			// A run may have had pairs added since its companions were made.
			a.Started, b.Started = j.pairs[0].run.Started, other.pairs[0].run.Started
			if err := fits(a, b); err != nil {
				return err
			}
		}
	}
	return nil
}

func sameRig(run, other raw.Run) error {
	if run.Shape != other.Shape || run.Mode != other.Mode || run.Build == "" || run.Build != other.Build || run.Site != other.Site {
		return errors.New("it has another size, kind of work, build or set of machines")
	}
	return nil
}

func fitsAsNull(run, other raw.Run) error {
	switch {
	case !other.Null || other.Interleaved || other.Arm != raw.Treated:
		return errors.New("it is not an ordinary run made with --null")
	case !other.Started.Before(run.Started):
		return errors.New("it was not made beforehand")
	}
	return sameRig(run, other)
}

func fitsAsInterleaved(run, other raw.Run) error {
	if !other.Interleaved || other.Null {
		return errors.New("it was not made with --interleave and extra work")
	}
	return sameRig(run, other)
}

func fitsAsSimulated(run, other raw.Run) error {
	if other.Mode != raw.Simulated || other.Null || other.Interleaved || run.Shape != other.Shape || run.Seed-uint64(run.Pair) != other.Seed-uint64(other.Pair) {
		return errors.New("it is not an ordinary simulation of the same size and seed")
	}
	return nil
}

func fitsAsStandard(run, other raw.Run) error {
	if other.Mode != raw.Burn || other.Null || other.Interleaved || other.Machines > 1 || other.Shape.Hosts != scenario.StandardHosts || other.Shape.HostCores != 1 || run.Build != other.Build {
		return errors.New("it is not an ordinary run of the same build that burns on 25 one-core hosts of one machine")
	}
	return nil
}
