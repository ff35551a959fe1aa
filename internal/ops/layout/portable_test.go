package layout_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// Windows has the least in common with Linux. A cold build for each system is slow, so .ci/run does macOS.
func TestTheSDKCompilesOnWindows(t *testing.T) {
	build := exec.Command("go", "build", ".", "./gate", "./lane", "./ebbgrpc", "./ebbhttp", "./ebbprom", "./ebbtest")
	build.Dir, build.Env = "../../..", append(os.Environ(), "GOOS=windows", "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestAnyPatchReleaseOfGoWillDo(t *testing.T) {
	text, err := os.ReadFile("../../../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	if demand := regexp.MustCompile(`(?m)^(go \d+\.\d+\.[1-9]|toolchain).*`).Find(text); demand != nil {
		t.Errorf("go.mod says %q, which every service that imports Ebb would have to meet", demand)
	}
}
