package knownbug_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	testStart = regexp.MustCompile(`(?m)^(?:func (Test\w+)\(|func |@pytest\.mark\.xfail[^@]*?def (test_\w+)|(?:async )?def (test_\w+))`)
	testName  = regexp.MustCompile("`((?:Test|test_)\\w+)[`/]")
)

// projectTests says of each Go and Python test whether it is expected to fail.
func projectTests(t *testing.T, project fs.FS) map[string]bool {
	tests := map[string]bool{}
	err := fs.WalkDir(project, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name()[0] == '.' || name == "internal/base/knownbug"):
			return fs.SkipDir
		case !strings.HasSuffix(name, "_test.go") && (path.Ext(name) != ".py" || !strings.HasPrefix(entry.Name(), "test_")):
			return nil
		}
		source := read(t, project, name)
		starts := append(testStart.FindAllStringSubmatchIndex(source, -1), []int{len(source)})
		for i, at := range starts[:len(starts)-1] {
			test, body := string(testStart.ExpandString(nil, "$1$2$3", source, at)), source[at[0]:starts[i+1][0]]
			tests[test] = tests[test] || strings.Contains(body, "knownbug.Shows(") || strings.Contains(body, "knownbug.MayShow(") || strings.HasPrefix(body, "@pytest.mark.xfail")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	delete(tests, "")
	return tests
}

func read(t *testing.T, project fs.FS, name string) string {
	text, err := fs.ReadFile(project, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheManualNamesEveryTestThatIsExpectedToFail(t *testing.T) {
	project := os.DirFS("../../..")
	issues, guarantees := read(t, project, "docs/known-issues.md"), read(t, project, "docs/guarantees.md")
	limits, _, _ := strings.Cut(guarantees, "## How they are checked")
	tests, named := projectTests(t, project), map[string]bool{}
	for _, match := range testName.FindAllStringSubmatch(issues+limits, -1) {
		if named[match[1]] = true; !tests[match[1]] {
			t.Errorf("the manual names %s, which is no test that is expected to fail", match[1])
		}
	}
	for test, expected := range tests {
		if expected && !named[test] {
			t.Errorf("%s is expected to fail, and neither the known issues nor the guarantees name it", test)
		}
	}
}
