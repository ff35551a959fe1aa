package twin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// keeperName is the first argument that makes this program a keeper, and lineFD is that process's line to the sidecar.
const keeperName, lineFD = "ebb-twin-keeper", 3

// keeper is the process between the sidecar and the server. The kernel hands it every orphan of the copy, so none
// can leave the family, and it kills them all when the server or the sidecar ends. The sidecar could not take them
// itself: baseline may be its child too. The keeper says the server's process id on its line, and later why that ended.
type keeper struct {
	cmd  *exec.Cmd
	line *os.File
	says *bufio.Reader
}

func init() {
	if len(os.Args) > 1 && os.Args[0] == keeperName {
		syscall.CloseOnExec(lineFD)
		line := os.NewFile(lineFD, "line")
		fmt.Fprintln(line, keep(line, os.Args[1:]))
		syscall.Exit(0)
	}
}

// startKeeper returns once the server has been started.
func startKeeper(ctx context.Context, command []string, output *os.File) (k *keeper, server int, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	near, far := os.NewFile(uintptr(ends[0]), "line"), os.NewFile(uintptr(ends[1]), "line")
	k = &keeper{exec.CommandContext(ctx, "/proc/self/exe", command...), near, bufio.NewReader(near)}
	k.cmd.Args[0], k.cmd.Stdout, k.cmd.Stderr, k.cmd.ExtraFiles = keeperName, output, output, []*os.File{far}
	k.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGCONT}
	k.cmd.Cancel = func() error { k.dismiss(); return nil }
	err = k.cmd.Start()
	if _ = far.Close(); err != nil {
		return nil, 0, errors.Join(err, near.Close())
	}
	said, _ := k.says.ReadString('\n')
	if server, err = strconv.Atoi(strings.TrimSpace(said)); err != nil {
		return nil, 0, fmt.Errorf("it could not be started: %s", cmp.Or(strings.TrimSpace(said), k.wait().Error()))
	}
	return k, server, nil
}

func (k *keeper) pid() int { return k.cmd.Process.Pid }

// dismiss has the keeper kill the copy, and end.
func (k *keeper) dismiss() {
	_, _ = k.line.WriteString("\n") // It may have ended.
	_ = k.cmd.Process.Signal(unix.SIGCONT)
}

// wait returns why the copy ended, which is never nil.
func (k *keeper) wait() error {
	defer k.line.Close()
	err := k.cmd.Wait()
	if said, _ := k.says.ReadString('\n'); said != "" {
		return errors.New(strings.TrimSpace(said))
	}
	return errors.Join(errors.New("its keeper has ended"), err)
}

// keep is the whole life of a keeper.
func keep(line io.ReadWriter, command []string) error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	ended := make(chan os.Signal, 1)
	signal.Notify(ended, unix.SIGCHLD)
	ctx, dismiss := signal.NotifyContext(context.Background(), unix.SIGTERM)
	defer dismiss()
	go func() {
		_, _ = line.Read(make([]byte, 1))
		dismiss()
	}()
	server := exec.Command(command[0], command[1:]...)
	server.Stdout, server.Stderr = os.Stdout, os.Stderr
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := server.Start(); err != nil {
		return err
	}
	defer killDescendants()
	fmt.Fprintln(line, server.Process.Pid)
	for {
		var status unix.WaitStatus
		switch pid, _ := unix.Wait4(-1, &status, unix.WNOHANG|unix.WALL, nil); {
		case pid == server.Process.Pid:
			return describe(status)
		case pid > 0:
			continue
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return errors.New("it was killed")
		}
	}
}

func describe(status unix.WaitStatus) error {
	switch {
	case status.Signaled():
		return fmt.Errorf("signal: %v", status.Signal())
	case status.ExitStatus() == 0:
		return errors.New("it exited with status 0: the command must keep the server in the foreground")
	}
	return fmt.Errorf("exit status %d", status.ExitStatus())
}

// killDescendants kills one generation at a time, since a child's number cannot be reused until it is reaped here.
// It gives up on those that it may not kill.
func killDescendants() {
	const tries, pause = 100, 5 * time.Millisecond
	for left := tries; left > 0; left-- {
		for _, id := range threadsOf(os.Getpid()) {
			for _, child := range childrenOf(os.Getpid(), id) {
				if unix.Kill(child, unix.SIGKILL) == nil {
					left = tries
				}
			}
		}
		for pid := 1; pid > 0; {
			var err error
			if pid, err = unix.Wait4(-1, nil, unix.WNOHANG|unix.WALL, nil); errors.Is(err, unix.ECHILD) {
				return
			}
		}
		time.Sleep(pause)
	}
}
