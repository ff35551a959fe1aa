package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// site is a running `ebb server`, and a folder to run commands in.
type site struct {
	size
	ebb, dir            string
	pid                 int
	Server, Relay, HTTP string
}

func with(ebb, dir string, size size, do func(*site)) {
	s := &site{size: size, ebb: ebb, dir: dir}
	check(os.Mkdir(dir, 0o755))
	check(os.WriteFile(filepath.Join(dir, "ebb.yaml"), []byte(size.config()), 0o644))
	const anyPort = "127.0.0.1:0"
	server := exec.Command(ebb, "server", "--json", "--bootstrap", "--config", "ebb.yaml", "--listen", anyPort, "--relay-listen", anyPort, "--http", anyPort)
	server.Dir = dir
	addresses := must(server.StdoutPipe())
	check(server.Start())
	defer func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	}()
	s.pid = server.Process.Pid
	check(json.NewDecoder(addresses).Decode(s))
	do(s)
}

// run runs a command, checks its answer, and returns its peak memory. It goes through GNU time,
// since the kernel would count this process's memory towards a child of its own.
func (s *site) run(line string, status int, want string) (mib int64) {
	cmd := exec.Command("time", append([]string{"-q", "-f", "%M", "-o", "peak", s.ebb}, strings.Fields(line)...)...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "EBB_SERVERS="+s.Server)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status || !bytes.Contains(out, []byte(want)) {
		log.Panicf("ebb %s: %v; want status %d and %.100q in\n%.1500s", line, err, status, want, out)
	}
	return mibAfter(filepath.Join(s.dir, "peak"), "")
}

// call gets a path, or posts a body to it, checks the answer, and returns the server's peak memory so far.
func (s *site) call(path string, body []byte, status int, want string) (mib int64) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	url := strings.TrimSuffix(s.HTTP, "/") + path
	resp, err := http.DefaultClient.Do(must(http.NewRequest(method, url, bytes.NewReader(body))))
	check(err)
	defer resp.Body.Close()
	if out := must(io.ReadAll(resp.Body)); resp.StatusCode != status || !bytes.Contains(out, []byte(want)) {
		log.Panicf("%s: %s; want %d and %q in\n%.1500s", path, resp.Status, status, want, out)
	}
	return mibAfter(fmt.Sprintf("/proc/%d/status", s.pid), "VmHWM:")
}

// mibAfter reads the number of KiB that follows a label in a file.
func mibAfter(path, label string) (kib int64) {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(path))), label)
	must(fmt.Sscan(rest, &kib))
	return kib >> 10
}
