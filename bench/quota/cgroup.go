package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// period is the kernel's default, in microseconds.
const period = 100_000

// confined is the server's process.
type confined struct {
	url, cgroup string
	cmd         *exec.Cmd
	stdin       io.Closer
}

func (c *compareCmd) confine(relay string) (s *confined, err error) {
	s = &confined{}
	if s.cgroup, err = os.MkdirTemp(c.Cgroup, "ebb-quota"); err != nil {
		return nil, err
	}
	file, quota := "cpu.max", fmt.Sprintf("%.0f %d", c.CPUs*period, period)
	if _, err := os.Stat(filepath.Join(s.cgroup, file)); err != nil {
		file, quota = "cpu.cfs_quota_us", fmt.Sprintf("%.0f", c.CPUs*period)
	}
	if err = os.WriteFile(filepath.Join(s.cgroup, file), []byte(quota), 0o644); err == nil {
		err = s.start(relay, c.workload)
	}
	if err != nil {
		_ = os.Remove(s.cgroup)
		return nil, err
	}
	return s, nil
}

func (s *confined) start(relay string, w workload) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	described, err := json.Marshal(w)
	if err != nil {
		return err
	}
	s.cmd = exec.Command("sh", "-c", `echo $$ > "$0/cgroup.procs" && exec "$@"`, s.cgroup, self, "serve", relay, string(described))
	s.cmd.Stderr = os.Stderr
	if s.stdin, err = s.cmd.StdinPipe(); err != nil {
		return err
	}
	out, err := s.cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := s.cmd.Start(); err != nil {
		return err
	}
	_, err = fmt.Fscan(out, &s.url)
	return err
}

func (s *confined) end() {
	_ = s.stdin.Close()
	_ = s.cmd.Wait()
	_ = os.Remove(s.cgroup)
}

// throttled counts the periods in which the server ran out of quota.
func (s *confined) throttled() (int64, error) {
	stat, err := os.ReadFile(filepath.Join(s.cgroup, "cpu.stat"))
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(stat), "nr_throttled ")
	value, _, _ := strings.Cut(rest, "\n")
	return strconv.ParseInt(value, 10, 64)
}
