package layout_test

import (
	"os"
	"regexp"
	"testing"
)

func TestAnyPatchReleaseOfGoWillDo(t *testing.T) {
	text, err := os.ReadFile("../../../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	if demand := regexp.MustCompile(`(?m)^(go \d+\.\d+\.[1-9]|toolchain).*`).Find(text); demand != nil {
		t.Errorf("go.mod says %q, which every service that imports Ebb would have to meet", demand)
	}
}
