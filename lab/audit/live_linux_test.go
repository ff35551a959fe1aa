package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// site is three machines on loopback, each with an ebb server process of every role and a beacon.
type site struct {
	t        *testing.T
	dir, ebb string
	subnet   string
	kill     [3]func()
	// read is how much of the client's history readOn has had.
	read int
}

func TestMain(m *testing.M) {
	slowtest.AssumeCalm()
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSite(t *testing.T) *site {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	// Addresses of its own let a server come back on the ports that it had.
	s := &site{t: t, dir: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))}
	s.ebb = filepath.Join(s.dir, "ebb")
	s.command("go", "build", "-ldflags=-s -w", "-o", s.ebb, "github.com/lanternfeed/ebb/cmd/ebb")
	must(t, os.WriteFile(filepath.Join(s.dir, "ebb.yaml"), []byte(liveLimits.config()), 0o644))
	for node := range s.kill {
		s.start(node)
	}
	s.command(s.ebb, append([]string{"bootstrap"}, s.groups()...)...)
	return s
}

func (s *site) command(name string, args ...string) {
	if printed, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v: %s", name, err, printed)
	}
}

func (s *site) addrs(port string) []string {
	return []string{s.subnet + "1:" + port, s.subnet + "2:" + port, s.subnet + "3:" + port}
}

func (s *site) groups() []string {
	servers := strings.Join(s.addrs("7400"), ",")
	return []string{"--controllers", servers, "--ledgers", servers}
}

func (s *site) data(node int) string { return filepath.Join(s.dir, fmt.Sprint("data", node)) }

func (s *site) diary(name string) diary { return diary{filepath.Join(s.dir, name+historyEnding)} }

// run keeps a part of the audit going until the returned function is called, or the test ends.
func (s *site) run(part func(context.Context) error) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := part(ctx); err != nil {
			s.t.Error(err)
		}
	})
	end = func() { cancel(); running.Wait() }
	s.t.Cleanup(end)
	return end
}

func (s *site) start(node int) {
	server := exec.Command(s.ebb, append([]string{
		"server", "--data", s.data(node), "--config", filepath.Join(s.dir, "ebb.yaml"),
		"--listen", s.addrs("7400")[node], "--relay-listen", s.addrs("7410")[node], "--http", s.addrs("7480")[node],
	}, s.groups()...)...)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(s.t, server.Start())
	endBeacon := s.run((&beaconCmd{s.addrs("7600")[node], s.addrs("7600"), true}).Run)
	s.kill[node] = sync.OnceFunc(func() { _, _ = server.Process.Kill(), server.Wait(); endBeacon() })
	s.t.Cleanup(s.kill[node])
}

// readOn adds the client's new replies and records to p. Parsing the whole history each time would starve the client, which shares this process.
func (s *site) readOn(p *process) {
	written, _ := os.ReadFile(s.diary("client").History) // It may not exist yet.
	for line := range bytes.Lines(written[s.read : bytes.LastIndexByte(written, '\n')+1]) {
		var e event
		must(s.t, json.Unmarshal(line, &e))
		keep(&p.replies, e.Reply)
		keep(&p.records, e.Record)
		s.read += len(line)
	}
}

// await returns once the client's new replies and records lack nothing.
func (s *site) await(lacks func(client *process) error) {
	s.t.Helper()
	since, client := now(), new(process)
	for sleep(s.t.Context(), 200*time.Millisecond) {
		s.readOn(client)
		client.replies = slices.DeleteFunc(client.replies, func(r reply) bool { return r.Start < since })
		err := lacks(client)
		if err == nil {
			return
		}
		if now().sub(since) < time.Minute {
			continue
		}
		reasons := map[string]int{}
		for _, r := range client.replies {
			reasons[r.Reason]++
		}
		members, _ := console{s.diary("operator"), s.ebb, s.addrs("7400"), s.addrs("7400")}.ebb(s.t.Context(), "members")
		s.t.Fatalf("service did not return: %v, of %v\n%s", err, reasons, members)
	}
}

// awaitService returns once the client has had new enhanced replies and acknowledgements.
func (s *site) awaitService() {
	s.t.Helper()
	s.await(func(client *process) error {
		enhanced := slices.DeleteFunc(slices.Clone(client.replies), func(r reply) bool { return r.Label != "enhanced" })
		chained := slices.ContainsFunc(enhanced, func(r reply) bool { return r.Plan == chainedPlan })
		deep := slices.DeleteFunc(enhanced, func(r reply) bool { return r.Plan != "deep" })
		if !chained || len(deep) < 10 {
			return fmt.Errorf("%d deep replies, chained %v", len(deep), chained)
		}
		i := slices.IndexFunc(deep[5:], func(r reply) bool { return !givesUp(r.ID) })
		if i < 0 || !slices.ContainsFunc(client.records, func(r record) bool { return r.ID == deep[5+i].ID && r.Error == "" }) {
			return errors.New("a deep reply's outcome is not acknowledged")
		}
		return nil
	})
}

// awaitWhole returns once every node votes in both groups. Until then, one more loss stops a group by design.
func (s *site) awaitWhole(operator console) {
	s.t.Helper()
	var members []byte
	for since := now(); now().sub(since) < time.Minute; sleep(s.t.Context(), 100*time.Millisecond) {
		members, _ = operator.ebb(s.t.Context(), "members")
		if len(voting.FindAll(members, -1)) == 2*len(s.kill) {
			return
		}
	}
	s.t.Fatalf("the groups are not whole:\n%s", members)
}

var voting = regexp.MustCompile(`:7400 +(leader|follower) `)

// awaitSplit returns once a plan that ran in several parts has been served.
func (s *site) awaitSplit() {
	s.t.Helper()
	s.await(func(*process) error {
		h, err := load(s.dir)
		if err == nil && splitPlans(h).trials == 0 {
			return errors.New("no split plan was served")
		}
		return err
	})
}

// The grace is long, since a test shares its machine.
var liveLimits = limits{capFlag{Cap: 100 * items}, time.Minute, time.Second}

func TestRealServersKeepEveryPromiseThroughKillsAndALostDisk(t *testing.T) {
	slowtest.Alone(t)
	s := newSite(t)
	reach := link{s.addrs("7410"), s.addrs("7600")}
	endStore := s.run((&workerCmd{diary: s.diary("store"), link: reach, Pool: "store"}).Run)
	endModel := s.run((&workerCmd{diary: s.diary("model"), link: reach, Pool: "model"}).Run)
	endShardA := s.run((&workerCmd{diary: s.diary("a"), link: reach, Pool: "index", Shard: "a"}).Run)
	endShardB := s.run((&workerCmd{diary: s.diary("b"), link: reach, Pool: "index", Shard: "b"}).Run)
	endClient := s.run((&clientCmd{diary: s.diary("client"), link: reach, Rate: 150, For: 10 * time.Minute}).Run)
	operator := console{s.diary("operator"), s.ebb, s.addrs("7400"), s.addrs("7400")}
	notes, err := operator.open()
	must(t, err)
	s.awaitService()

	t.Log("a node loses its disk, and is read as soon as it is back")
	s.kill[0]()
	must(t, os.RemoveAll(s.data(0)))
	s.awaitService()
	s.start(0)
	must(t, operator.countOutcomes(t.Context(), notes, operator.Ledgers[0]))

	t.Log("each of the others is killed in turn, so the dispatcher in use has been lost")
	for _, node := range []int{1, 2} {
		must(t, operator.countOutcomes(t.Context(), notes, operator.Ledgers[node-1]))
		s.awaitWhole(operator)
		s.kill[node]()
		s.awaitService()
		s.start(node)
	}
	must(t, operator.countOutcomes(t.Context(), notes, operator.Ledgers[2]))

	t.Log("every node is killed for longer than a lease")
	s.awaitService()
	for _, kill := range s.kill {
		kill()
	}
	time.Sleep(decayLimit + time.Second)
	for node := range s.kill {
		s.start(node)
	}
	s.awaitService()
	must(t, operator.noteLeaders(t.Context(), notes))

	t.Log("a stop")
	must(t, operator.stopAndResume(t.Context(), notes, time.Second))
	s.awaitSplit()
	s.awaitService()

	endClient()
	endStore()
	endModel()
	endShardA()
	endShardB()
	must(t, notes.close())
	must(t, (&readbackCmd{operator}).Run(t.Context()))
	h, err := load(s.dir)
	must(t, err)
	findings := liveLimits.check(h)
	_ = summarize(t.Output(), findings) // Whether work was under way at each fault depends on timing, so only breaches count.
	for _, f := range findings {
		if f.verdict() == "BROKEN" || f.trials == 0 && f.promise != "stop" && f.promise != "decay" && f.promise != "takeover" {
			t.Errorf("%s: %s", f.promise, f.verdict())
		}
	}
}
