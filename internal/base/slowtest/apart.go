package slowtest

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// apart names the test that this process was started for. Set it by hand to debug or profile that test.
const apart = "EBB_TEST_APART"

// RanApart runs the test again in a process of its own, takes over its ending and returns true.
// In that process it returns false, and the caller goes on with the test.
func RanApart(t *testing.T) bool {
	t.Helper()
	if os.Getenv(apart) == t.Name() {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], argsFor(t)...)
	child.Env = append(os.Environ(), apart+"="+t.Name(), "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	out, err := child.CombinedOutput()
	ended := func(how string) bool { return bytes.Contains(out, []byte("--- "+how+": "+t.Name()+" (")) }
	switch {
	case err == nil && ended("SKIP"):
		t.Skipf("%s", out)
	case err != nil || !ended("PASS"):
		t.Fatalf("%v\n%s", err, out)
	}
	return true
}

// argsFor selects the test alone, and passes on the package's own flags and the folder for coverage.
func argsFor(t *testing.T) []string {
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok { // The child's stacks say more than the parent's, so it times out first.
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" || f.Name == "test.gocoverdir" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	return args
}
