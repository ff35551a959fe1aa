package quorum

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// It runs itself again with mounts of its own, which takes no root.
func TestABindMountThatIsAwayIsNoEmptyDisk(t *testing.T) {
	t.Parallel()
	root := os.Getenv("EBB_TEST_MOUNTS")
	if root == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		child.Env = append(os.Environ(), "EBB_TEST_MOUNTS="+t.TempDir())
		child.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		out, err := child.CombinedOutput()
		if _, failed := errors.AsType[*exec.ExitError](err); failed {
			t.Fatalf("%s", out)
		} else if err != nil || strings.Contains(string(out), "--- SKIP") {
			t.Skipf("this system gives a test no mounts of its own: %v %s", err, out)
		}
		return
	}
	volume, dir := filepath.Join(root, "volume"), filepath.Join(root, "node")
	if err := errors.Join(os.Mkdir(volume, 0o700), os.Mkdir(dir, 0o700), syscall.Mount(volume, dir, "", syscall.MS_BIND, "")); err != nil {
		t.Skip(err)
	}
	a := &anchor{fs: vfs.Default, dir: dir}
	must(0, a.claim(true))
	must(a.settle())
	must(0, syscall.Unmount(dir, syscall.MNT_DETACH))
	if err := a.claim(true); err == nil || !strings.Contains(err.Error(), "no disk is mounted") {
		t.Errorf("with the mount away: %v", err)
	}
	must(0, syscall.Mount(volume, dir, "", syscall.MS_BIND, ""))
	must(0, errors.Join(a.claim(true), a.release()))
}
