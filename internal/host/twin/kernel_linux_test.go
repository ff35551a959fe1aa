package twin

import (
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func startGroup(t *testing.T) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), "sleep", "100")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	return cmd
}

func TestAFreezeSparesAGroupThatHasTakenAnEndedOnesNumber(t *testing.T) {
	ended, other := startGroup(t), startGroup(t)
	old, err := newTether(ended.Process.Pid)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = ended.Process.Kill(), ended.Wait()
	c := &serverCopy{family: &family{}, tethers: map[int]tether{other.Process.Pid: old}}
	c.setFrozen(true)
	c.kill()
	// A stopped process would leave this pending.
	_ = other.Process.Signal(unix.SIGTERM)
	var status unix.WaitStatus
	if _, err := unix.Wait4(other.Process.Pid, &status, unix.WUNTRACED, nil); err != nil || status.Signal() != unix.SIGTERM {
		t.Errorf("the other group's status is %#x, with %v", status, err)
	}
}

func TestAGroupThatHasEndedIsForgotten(t *testing.T) {
	helper := startGroup(t)
	members, _ := newFamily(helper.Process.Pid)
	c := &serverCopy{family: members, tethers: map[int]tether{}}
	defer c.close()
	if err := c.tie(); err != nil || len(c.tethers) != 1 {
		t.Fatalf("%d tethers, and %v", len(c.tethers), err)
	}
	_, _ = helper.Process.Kill(), helper.Wait()
	if c.readThreads(mono.Now()); c.tie() != nil || len(c.tethers) != 0 {
		t.Errorf("%d tethers are left", len(c.tethers))
	}
}
