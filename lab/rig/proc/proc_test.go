//go:build linux

package proc

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"testing"
)

const lines = 50_000

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != "child" {
		os.Exit(m.Run())
	}
	// NumCPU is read once, as the process starts.
	fmt.Println(runtime.NumCPU())
	fmt.Print(strings.Repeat("line\n", lines))
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func TestChildIsPinnedFromItsStartAndItsOutputSurvivesAKill(t *testing.T) {
	cores, err := Cores()
	if err != nil {
		t.Fatal(err)
	}
	supervisor := NewSupervisor()
	defer supervisor.Close()
	child, err := supervisor.Start(Spec{Args: []string{"child"}, Cores: cores[len(cores)-1:], Log: os.Stderr})
	if err != nil {
		t.Fatal(err)
	}
	defer child.Output.Close()
	defer child.Kill()

	output := bufio.NewReaderSize(child.Output, 16)
	if saw, _ := output.ReadString('\n'); saw != "1\n" {
		t.Errorf("the child started with %q cores, want 1", saw)
	}
	if f, err := child.Footprint(); err != nil || f.RSSBytes == 0 || f.Files < 3 {
		t.Errorf("Footprint = %+v, %v", f, err)
	}
	// Nobody is reading, and far more than a pipe holds is written all the same.
	for size := int64(0); size < 5*lines; runtime.Gosched() {
		info, err := child.Output.file.Stat()
		if err != nil {
			t.Fatal(err)
		}
		size = info.Size() - 2
	}
	child.Freeze()
	child.Kill()
	if rest, err := io.ReadAll(output); err != nil || string(rest) != strings.Repeat("line\n", lines) {
		t.Errorf("read %d bytes and %v after the kill, want all %d", len(rest), err, 5*lines)
	}
}
