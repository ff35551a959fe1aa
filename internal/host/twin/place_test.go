package twin

import (
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

const baselinePID = 7

// machine makes a file system out of lines of a path and its text. Cgroups' paths begin with a slash.
func machine(own, baseline string, files ...string) fstest.MapFS {
	root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(own + "\n")}, "proc/7/cgroup": {Data: []byte(baseline + "\n")}}
	for _, line := range files {
		name, text, _ := strings.Cut(line, " ")
		if strings.HasPrefix(name, "/") {
			name = "sys/fs/cgroup" + name
		}
		root[name] = &fstest.MapFile{Data: []byte(text + "\n")}
	}
	return root
}

func TestOnlyAPlaceWhereTheIdleClassCountsIsAccepted(t *testing.T) {
	const (
		autogroups = "proc/sys/kernel/sched_autogroup_enabled 1"
		mine       = "proc/self/autogroup /autogroup-1 nice 0"
		another    = "proc/7/autogroup /autogroup-2 nice 0"
	)
	for name, c := range map[string]struct {
		root fstest.MapFS
		says string
	}{
		"one session":               {root: machine("0::/", "0::/", autogroups, mine, "proc/7/autogroup /autogroup-1 nice 0")},
		"two sessions":              {machine("0::/", "0::/", autogroups, mine, another), "another session"},
		"two sessions, version 1":   {machine("1:cpu,cpuacct:/\n0::/x", "1:cpu,cpuacct:/\n0::/y", autogroups, mine, another, "/cpu/release_agent ", "/cpu/cpu.shares 1024"), "another session"},
		"no autogroups":             {root: machine("0::/", "0::/", "proc/sys/kernel/sched_autogroup_enabled 0", mine, another)},
		"two sessions in a cgroup":  {root: machine("0::/a", "0::/a", autogroups, mine, another, "/a/cpu.weight 100")},
		"two in one container":      {root: machine("0::/", "0::/", autogroups, mine, another, "/cpu.weight 100")},
		"two units":                 {machine("0::/s/a", "0::/s/b", "/s/a/cpu.weight 100", "/s/b/cpu.weight 100"), "weight 100"},
		"an idle unit":              {root: machine("0::/s/a", "0::/s/b", "/s/a/cpu.weight 100", "/s/a/cpu.idle 1")},
		"a light unit":              {root: machine("0::/s/a", "0::/s/b", "/s/a/cpu.weight 10", "/s/b/cpu.weight 1000")},
		"light under a heavy one":   {machine("0::/t/a", "0::/s/b", "/t/a/cpu.weight 1", "/t/cpu.weight 100", "/s/cpu.weight 100"), "/t has weight 100"},
		"below baseline":            {machine("0::/s/a", "0::/s", "/s/a/cpu.weight 100", "/s/cpu.weight 100"), "weight 100"},
		"above baseline":            {root: machine("0::/s", "0::/s/b", "/s/cpu.weight 100")},
		"in none, and baseline not": {machine("0::/", "0::/s", "/s/cpu.weight 100"), "no cgroup"},
		"units with no controller":  {root: machine("0::/s/a", "0::/s/b", "/s/a/cgroup.controllers memory", "/s/b/cgroup.controllers memory", "/s/cpu.weight 100")},
		"a container with none":     {root: machine("0::/", "0::/../model", "/cpu.weight 1")},
		"a container with 100m":     {machine("0::/", "0::/../model", "/cpu.weight 4"), "requests no CPU"},
		"another pod":               {machine("0::/", "0::/../../pod/model", "/cpu.weight 1"), "not beside"},
		"version 1, least":          {root: machine("3:cpu:/p/a", "3:cpu:/p/b", "/cpu/p/a/cpu.shares 2")},
		"version 1, equal":          {machine("3:cpu:/p/a", "3:cpu:/p/b", "/cpu/p/a/cpu.shares 1024", "/cpu/p/b/cpu.shares 1024"), "weight 1024"},
		"version 1 in a container":  {root: machine("3:cpu:/pods/p/a", "3:cpu:/pods/p/b", "/cpu/cpu.shares 2")},
		"weights that are hidden":   {machine("0::/a", "0::/b"), "weight 0"},
	} {
		if err := placeOf(c.root, baselinePID).check(); (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s: %v, want %q", name, err, c.says)
		}
	}
}

func TestTheQuotaThatCountsIsTheTightestThatBothAreUnder(t *testing.T) {
	for name, c := range map[string]struct {
		root fstest.MapFS
		want time.Duration
	}{
		"none":           {machine("0::/a", "0::/a", "/a/cpu.max max 100000"), 0},
		"a container's":  {machine("0::/", "0::/", "/cpu.max 200000 100000"), 200 * time.Millisecond},
		"a parent's":     {machine("0::/p/a", "0::/p/b", "/p/cpu.max 300000 100000", "/p/a/cpu.max max 100000", "/p/b/cpu.max 100000 100000"), 300 * time.Millisecond},
		"version 1":      {machine("1:cpu:/a", "1:cpu:/a", "/cpu/cpu.cfs_quota_us -1", "/cpu/a/cpu.cfs_quota_us 50000", "/cpu/a/cpu.cfs_period_us 100000"), 50 * time.Millisecond},
		"v1, contained":  {machine("1:cpu:/docker/a", "1:cpu:/docker/a", "/cpu/cpu.shares 1024", "/cpu/cpu.cfs_quota_us 50000", "/cpu/cpu.cfs_period_us 100000"), 50 * time.Millisecond},
		"the twin's own": {machine("0::/p/a", "0::/p/b", "/p/a/cpu.max 100000 100000"), 0},
	} {
		shared, _ := placeOf(c.root, baselinePID).shared()
		var got time.Duration
		if tightest, cpus := shared.tightest(); cpus > 0 {
			got, _ = tightest.limit()
		}
		if got != c.want {
			t.Errorf("%s: a quota of %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyACgroupThatIsIdleAgainstBaselinesLeavesTheSidecarPrompt(t *testing.T) {
	for name, c := range map[string]struct {
		root fstest.MapFS
		want bool
	}{
		"an idle unit":         {machine("0::/s/a", "0::/s/b", "/s/a/cpu.weight 100", "/s/a/cpu.idle 1"), true},
		"an idle container":    {machine("0::/", "0::/../model", "/cpu.weight 0", "/cpu.idle 1"), true},
		"the least weight":     {machine("0::/s/a", "0::/s/b", "/s/a/cpu.weight 1", "/s/a/cpu.idle 0"), false},
		"both in an idle one":  {machine("0::/s", "0::/s", "/s/cpu.weight 100", "/s/cpu.idle 1"), false},
		"idle in a light one":  {machine("0::/t/a", "0::/s", "/t/cpu.weight 1", "/t/a/cpu.weight 100", "/t/a/cpu.idle 1"), false},
		"idle, in another pod": {machine("0::/", "0::/../../pod/model", "/cpu.weight 0", "/cpu.idle 1"), false},
	} {
		if got := placeOf(c.root, baselinePID).inIdleCgroup(); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}
