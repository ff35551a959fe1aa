//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// runOrder is one set-up's part of a race.
type runOrder struct {
	options
	Setup         string
	Hosts         []int
	Front, Relay  string
	Port          int
	StepsPerMilli int
}

// runCmd starts a set-up's processes, and is its front end.
type runCmd struct {
	Order string `arg:""`
}

// site is a running set-up.
type site struct {
	runOrder
	setup
	log       *os.File
	processes []*exec.Cmd
	// baseline has the addresses and the processes of baseline's copies.
	addrs []string
	pids  []int
	// twin is the last to be started.
	twin struct {
		pid          int
		backend, web string
	}
	places *places
}

func (c *runCmd) Run() (err error) {
	s := &site{}
	if err := json.Unmarshal([]byte(c.Order), &s.runOrder); err != nil {
		return err
	}
	if s.setup, err = parseSetup(s.Setup); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(s.Logs, "twin")
	if err != nil {
		return err
	}
	if s.Logs == "" {
		defer os.RemoveAll(dir)
	}
	if s.log, err = os.Create(filepath.Join(dir, "log")); err != nil {
		return err
	}
	s.places, err = newPlaces(s.setup)
	defer s.places.remove()
	if err != nil {
		return err
	}
	defer s.stop()
	if err := s.startAll(dir); err != nil {
		return err
	}
	measure := s.measure
	if s.Freezes > 0 {
		measure = s.timeFreezes
	}
	line, err := measure()
	if s.design == "twin" && s.Freezes == 0 {
		line += s.guardsFigures()
	}
	log, _ := os.ReadFile(s.log.Name())
	for _, held := range regexp.MustCompile(`(?:no extra work"|cores free" (cores=\d+)) reason=(\w+)`).FindAllSubmatch(log, 6) {
		line += fmt.Sprintf(" held:%s:%s", held[2], held[1])
	}
	fmt.Println(s.Setup, line)
	return err
}

// guardsFigures is what the last twin's own coin has shown: baseline's waits as a share of its CPU, without extra work and with, and the time without.
// It ends with all of the sidecar's CPU, over the jobs that it began.
func (s *site) guardsFigures() string {
	resp, err := http.Get("http://" + s.twin.web + "/metrics")
	if err != nil {
		return " " + err.Error()
	}
	defer resp.Body.Close()
	page, _ := io.ReadAll(resp.Body)
	read := func(name string) (value float64) {
		_, rest, _ := strings.Cut(string(page), "\n"+name)
		_, _ = fmt.Sscan(rest, &value)
		return value
	}
	spell := func(what, extra string) float64 {
		return read(fmt.Sprintf("ebb_twin_spell_%sseconds_total{extra=%q}", what, extra))
	}
	sidecar, _ := procfs.NewProc(s.twin.pid)
	stat, _ := sidecar.Stat()
	return fmt.Sprintf(" coin %.1f>%.1f%% off %.1fs sidecar %.0fus", 100*spell("wait_", "off")/spell("cpu_", "off"), 100*spell("wait_", "on")/spell("cpu_", "on"),
		spell("", "off"), 1e6*stat.CPUTime()/(read(`ebb_gate_extra_calls_total{ending="finished"}`)+read(`ebb_gate_extra_calls_total{ending="abandoned"}`)))
}

func (s *site) nextAddr() string {
	s.Port++
	return "127.0.0.1:" + strconv.Itoa(s.Port)
}

func (s *site) startAll(dir string) error {
	server, relay, config := s.nextAddr(), s.nextAddr(), filepath.Join(dir, "ebb.yaml")
	plans := fmt.Sprintf("pools:\n  model: {kind: reserved}\nplans:\n  heavy: {uses: {model: %dus}, mode: live}\n", s.callMicros)
	if err := os.WriteFile(config, []byte(plans), 0o644); err != nil {
		return err
	}
	if err := os.Setenv("EBB_RELAYS", relay); err != nil {
		return err
	}
	if _, err := s.start(s.Relay, nil, s.Ebb, "server", "--bootstrap", "--config", config, "--data", filepath.Join(dir, "data"),
		"--listen", server, "--relay-listen", relay, "--http", "127.0.0.1:0"); err != nil {
		return err
	}
	for cores := range slices.Chunk(s.Hosts, s.cores) {
		if err := s.startHost(coreList(cores)); err != nil {
			return err
		}
	}
	return nil
}

func (s *site) startHost(cores string) error {
	serve := func(addr string) []string {
		return []string{
			"env", "GOMAXPROCS=" + strconv.Itoa(s.threads), self(), "serve", addr, "--work", s.work,
			"--queue=" + strconv.FormatBool(s.queue), "--gate=" + strconv.FormatBool(s.design == "gate"),
		}
	}
	addr, other := s.nextAddr(), s.nextAddr()
	pid, err := s.start(cores, s.places.baseline, serve(addr)...)
	if err != nil {
		return err
	}
	sidecar := []string{s.Ebb, s.design, "--pool", "model", "--http", s.nextAddr()}
	switch s.design {
	case "twin":
		s.twin.backend, s.twin.web = other, sidecar[len(sidecar)-1]
		s.twin.pid, err = s.start(cores, s.places.twin, slices.Concat(sidecar, []string{"--beside", strconv.Itoa(pid), "--backend", "http://" + other, "--"}, serve(other))...)
	case "proxy":
		n := strconv.Itoa(s.cores)
		_, err = s.start(cores, nil, append(sidecar, "--cores", n, "--slots", n, "--keep-free", strconv.Itoa(s.cores/2), "--backend", "http://"+addr, "--baseline", other)...)
		addr = other
	}
	s.addrs, s.pids = append(s.addrs, addr), append(s.pids, pid)
	return err
}

// start runs a command on some cores, under a wrapper that puts it in its place.
func (s *site) start(cores string, wrapper []string, command ...string) (pid int, err error) {
	cmd := exec.Command("taskset", slices.Concat([]string{"-c", cores}, wrapper, command)...)
	cmd.Stdout, cmd.Stderr, cmd.Env = s.log, s.log, append(os.Environ(), s.env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	s.processes = append(s.processes, cmd)
	return cmd.Process.Pid, nil
}

func (s *site) stop() {
	for _, cmd := range slices.Backward(s.processes) {
		_, _ = cmd.Process.Kill(), cmd.Wait()
	}
}
