//go:build linux

package main

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/transport"
)

// machine is an address and a data folder, on which servers with any flags come and go.
type machine struct {
	t                *testing.T
	addr, relay, dir string
	program          string // another build of ebb, if set
	id               string // in the flags of its latest server
	server           *process
}

type machines []*machine

func newMachines(t *testing.T, n int) (all machines) {
	for range n {
		all = append(all, &machine{t: t, addr: freeAddr(), relay: freeAddr(), dir: t.TempDir()})
	}
	return all
}

func (m *machine) args(flags ...string) []string {
	return append([]string{"server", "--json", "--data", m.dir, "--listen", m.addr, "--relay-listen", m.relay, "--http", "127.0.0.1:0"}, flags...)
}

func (all machines) start(flags ...string) {
	for _, m := range all {
		if id, told := strings.CutPrefix(flags[0], "--cluster="); told {
			m.id = id
		} else {
			m.id = ""
		}
		if m.program == "" {
			m.server = spawnEbb(m.t, m.args(flags...)...)
		} else {
			m.server = spawn(m.t, nil, m.program, m.args(flags...)...)
		}
		m.server.firstJSON(new(serverAddrs))
	}
}

func (all machines) kill() {
	for _, m := range all {
		m.server.end(syscall.SIGKILL)
	}
}

func (all machines) list() string {
	var addrs []string
	for _, m := range all {
		addrs = append(addrs, m.addr)
	}
	return strings.Join(addrs, ",")
}

func (all machines) relays() (addrs []string) {
	for _, m := range all {
		addrs = append(addrs, m.relay)
	}
	return addrs
}

// asGroups returns the flags of a server of the cluster id, which may be empty, whose members are all.
func (all machines) asGroups(id string) []string {
	return []string{"--cluster=" + id, "--controllers", all.list(), "--ledgers", all.list()}
}

// id returns the one that the last of the machines was told, if any.
func (all machines) id() string { return all[len(all)-1].id }

// operate runs a command against all, which must succeed and say words.
func (all machines) operate(words string, args ...string) string {
	all[0].t.Helper()
	return strings.TrimSpace(expect(all[0].t, 0, words, append(args, "--cluster="+all.id(), "--server", all.list(), "--timeout", patience.String())...))
}

func (all machines) awaitWhole() {
	all[0].t.Helper()
	eventually(all[0].t, "a whole cluster", func() bool {
		members := all.operate("", "members", "--json")
		return strings.Count(members, `"leader"`) == 2 && strings.Count(members, `"follower"`) == 2*(len(all)-1)
	})
}

// create starts a new cluster. It returns the id if the servers were told it, and otherwise nothing.
func (all machines) create(told bool) (id string) {
	t := all[0].t
	if told {
		id = strings.TrimSpace(expect(t, 0, "c", "id", "new", "--size", fmt.Sprint(len(all))))
	}
	all.start(all.asGroups(id)...)
	expect(t, 0, id, append([]string{"bootstrap"}, all.asGroups(id)...)...)
	all.awaitWhole()
	return id
}

// recorder sends an outcome for a service's tokens, and remembers which were acknowledged.
type recorder struct {
	t            *testing.T
	count        atomic.Int64
	acknowledged sync.Map
	finish       func()
}

func startRecorder(t *testing.T, front *service) *recorder {
	r := &recorder{t: t}
	ctx, cancel := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		for last := (*string)(nil); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			next := front.token.Load()
			if next == last {
				continue
			}
			last = next
			sending.Go(func() {
				if err := front.Record(ctx, *next, 1); err == nil {
					r.acknowledged.Store(must(token.Parse(*next)).ID, nil)
					r.count.Add(1)
				} else if !errors.Is(err, context.Canceled) {
					t.Errorf("a valid token got the final refusal: %v", err)
				}
			})
		}
	})
	r.finish = func() { cancel(); sending.Wait() }
	t.Cleanup(r.finish)
	awaitMore(t, "acknowledged records", &r.count, 20)
	return r
}

// requireAllIn ends the recording, and fails unless each of the machines has every outcome that was acknowledged.
func (r *recorder) requireAllIn(cluster machines) {
	r.t.Helper()
	r.finish()
	ledger := must(ledgerclient.New(ledgerclient.Config{Addrs: strings.Split(cluster.list(), ","), Transport: transport.Config{Cluster: cluster.id()}}))
	defer ledger.Close()
	for _, m := range cluster {
		missing := r.count.Load()
		must(0, ledger.Records(r.t.Context(), m.addr, func(record *ledgerclient.Record) error {
			if _, sent := r.acknowledged.Load(record.ID); sent && record.HasOutcome {
				missing--
			}
			return nil
		}))
		if missing != 0 {
			r.t.Errorf("%s lacks %d of %d acknowledged records", m.addr, missing, r.count.Load())
		}
	}
	r.t.Logf("%d records were acknowledged", r.count.Load())
}

// requireATrueStop stops the cluster, and fails if the model is called after that is confirmed.
func requireATrueStop(t *testing.T, cluster machines, model *replica, front *service) {
	t.Helper()
	awaitMore(t, "extra work", &model.calls, 5)
	cluster.operate("Confirmed", "stop", "--wait")
	calls := model.calls.Load()
	if awaitMore(t, "requests", &front.requests, 200); model.calls.Load() != calls {
		t.Errorf("%d calls ran after a confirmed stop", model.calls.Load()-calls)
	}
}

func withAndWithoutAnID(t *testing.T, test func(t *testing.T, told bool)) {
	t.Parallel()
	for name, told := range map[string]bool{"told the id": true, "told no id": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, told)
		})
	}
}

// The pilot's machine becomes a member of its successor. Then all three die, and only that machine comes back, as it was set up for the pilot.
func TestAPilotsFlagsOnAMemberOfItsSuccessorLoseNoRecordAndConfirmNoStop(t *testing.T) {
	slowtest.Sweep(t)
	withAndWithoutAnID(t, func(t *testing.T, told bool) {
		all, asPilot := newMachines(t, 4), []string{"--bootstrap", "--config", writeFile(t, "ebb.yaml", modelConfig)}
		pilot, first, cluster, oldDisk := all[:1], all[1:], all[:3], t.TempDir()
		pilot.start(asPilot...)
		forgotten := startRecorder(t, startService(t, transport.Config{}, callOverHTTP, pilot.relays()...)) // Its only relay stays the pilot's.
		pilot.kill()
		must(0, os.CopyFS(oldDisk, os.DirFS(pilot[0].dir)))
		pilot.start(asPilot...)

		id := first.create(told)
		first.operate("The configuration is the source's", "import", "--from", pilot.list())
		expect(t, exitFailed, "retired", "stop", "--server", pilot.list())
		pilot.kill()
		expect(t, exitFailed, "ebb import --folder", pilot[0].args(cluster.asGroups(id)...)...)
		pilot[0].dir = t.TempDir()
		pilot.start(cluster.asGroups(id)...)
		for _, group := range []string{"controller", "ledger"} {
			cluster.operate("replaces", "members", "replace", all[3].addr, pilot[0].addr, "--group", group)
		}
		all[3:].kill()
		cluster.awaitWhole()
		as := transport.Config{Cluster: id}
		model, front := startReplica(t, as, cluster.relays()...), startService(t, as, callOverHTTP, cluster.relays()...)
		records := startRecorder(t, front)

		cluster.kill()
		strays := []string{t.TempDir(), oldDisk}
		for _, pilot[0].dir = range strays {
			pilot.start(asPilot...)
			awaitMore(t, "records that only the stray has", &forgotten.count, 20)
			expect(t, exitFailed, "belongs to", "stop", "--wait", "--cluster="+id, "--server", cluster.list(), "--timeout", "2s")
			pilot.kill()
		}
		pilot[0].dir = t.TempDir()
		cluster.start(cluster.asGroups(id)...)
		cluster.awaitWhole()
		awaitMore(t, "acknowledged records", &records.count, 20)
		requireATrueStop(t, cluster, model, front)
		records.requireAllIn(cluster)
		for _, stray := range strays {
			cluster.operate("keeps its own estimates", "import", "--folder", stray)
		}
		forgotten.requireAllIn(cluster)
		expect(t, exitFailed, "imported into", "server", "--data", oldDisk, "--listen", freeAddr(), "--http", "127.0.0.1:0")
	})
}

// A member moves, another cluster is given its address, and a relay restarts with the old list while its own cluster is down.
func TestAnotherClusterAtAStaleAddressGetsNoRecordAndConfirmsNoStop(t *testing.T) {
	slowtest.Sweep(t)
	withAndWithoutAnID(t, func(t *testing.T, told bool) {
		all, config := newMachines(t, 5), writeFile(t, "ebb.yaml", modelConfig)
		stranger, stale, cluster, relay := all[:1], all[:3], all[1:4], all[4:]
		id := stale.create(told)
		stale.operate("Change 1", "config", "apply", config)
		asRelay := append(stale.asGroups(id), "--role", "relay")
		relay.start(asRelay...)
		model, front := startReplica(t, transport.Config{}, relay.relays()...), startService(t, transport.Config{}, callOverHTTP, relay.relays()...)
		records := startRecorder(t, front)
		all[3:4].start(cluster.asGroups(id)...)
		for _, group := range []string{"controller", "ledger"} {
			cluster.operate("replaces", "members", "replace", stranger[0].addr, all[3].addr, "--group", group)
		}
		cluster.awaitWhole()

		all.kill()
		stranger[0].dir = t.TempDir()
		stranger.start("--bootstrap", "--config", config)
		relay.start(asRelay...)
		stranger.operate("", "status")
		expect(t, exitFailed, "belongs to", "stop", "--wait", "--cluster="+id, "--server", stale.list(), "--timeout", "2s")
		cluster.start(cluster.asGroups(id)...)
		cluster.awaitWhole()
		awaitMore(t, "acknowledged records", &records.count, 20)
		requireATrueStop(t, stale, model, front)
		records.requireAllIn(cluster)
		if history, export := stranger.operate("", "config", "history"), stranger.operate("", "ledger", "export", "-"); strings.Contains(history, "stop") || strings.Contains(export, "\n") {
			t.Errorf("the other cluster has\n%s\n%s", history, export)
		}
	})
}

func TestAClusterOfThreeMovesIntoOneOfFiveUnderLoadThoughTheImportIsKilled(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	three, five := newMachines(t, 3), newMachines(t, 5)
	from, to := three.create(true), five.create(true)
	three.operate("Change 1", "config", "apply", writeFile(t, "ebb.yaml", modelConfig))
	five.operate("Change 1", "config", "apply", writeFile(t, "ebb.yaml", "pools: {}"))
	three.operate("", "limit", "30%")
	front := startService(t, transport.Config{Cluster: from}, callOverHTTP, three.relays()...)
	records, move := startRecorder(t, front), []string{"import", "--from", three.list(), "--from-cluster", from, "--cluster", to}
	expect(t, exitFailed, "this very cluster", "import", "--from", five.list(), "--from-cluster", to, "--server", five.list(), "--cluster", to)
	expect(t, exitFailed, "--config=replace", append(move, "--server", five.list())...)
	awaitMore(t, "records after the refusal", &records.count, 20)

	move = slices.Clip(append(move, "--config=replace"))
	interrupted := spawnEbb(t, append(move, "--server", five.list())...)
	eventually(t, "the source to be retired", func() bool { return strings.Contains(three.operate("", "members"), "imported into "+to) })
	interrupted.end(syscall.SIGKILL)
	three.kill()
	three.start(three.asGroups(from)...)
	five.operate("A limit of 30% holds", move...)
	if five.operate("plans: {better", "config", "show"); front.Stats().LeaseLeft > 0 {
		t.Error("the retired cluster still gives leases")
	}
	records.requireAllIn(five)
	if err := startService(t, transport.Config{Cluster: to}, callOverHTTP, five.relays()...).Record(t.Context(), *front.token.Load(), 1); err != nil {
		t.Errorf("a token of the source: %v", err)
	}
	expect(t, exitFailed, "retired", "import", "--from", five.list(), "--from-cluster", to, "--server", three.list(), "--cluster", from)
}

func TestAClusterThatWasGivenItsIDRequiresItOfServersAndOfCommandsWithSeveralAddresses(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const refusal = "--cluster or EBB_CLUSTER (`ebb id --server ADDR` prints it"
	all := newMachines(t, 4)
	cluster, member, relay := all[:3], all[0], all[3]
	id := cluster.create(true)
	for _, command := range []string{"stop", "status", "members", "ledger", "value", "id"} {
		expect(t, exitFailed, refusal, command, "--server", cluster.list())
	}
	expect(t, exitFailed, refusal, append([]string{"bootstrap"}, cluster.asGroups("")...)...)
	expect(t, 0, id, "id", "--server", member.addr)
	expect(t, 0, "Change 1", "config", "apply", writeFile(t, "ebb.yaml", modelConfig), "--server", member.addr, "--timeout", patience.String())
	for _, listed := range []machines{cluster, cluster[:1]} {
		expect(t, exitFailed, refusal, relay.args(append(listed.asGroups(""), "--role", "relay")...)...)
	}
	startRecorder(t, startService(t, transport.Config{}, callOverHTTP, cluster.relays()...)).requireAllIn(cluster)

	cluster[:1].kill()
	for _, member.dir = range []string{member.dir, t.TempDir()} {
		expect(t, exitFailed, refusal, member.args(cluster.asGroups("")...)...)
	}
	cluster[:1].start(cluster.asGroups(id)...)
	cluster.awaitWhole()
}

func TestOutcomesThatArePostedToAnotherClusterAreToBeSentAgain(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	config := writeFile(t, "ebb.yaml", modelConfig)
	own, other := startPilot(t, config, transport.Config{}), startPilot(t, config, transport.Config{})
	front, id := startService(t, transport.Config{}, callOverHTTP, own.Relay), strings.TrimSpace(expect(t, 0, "c1-", "id", "--server", own.Server))
	eventually(t, "a token", func() bool { return front.token.Load() != nil })
	for _, c := range []struct {
		to            serverAddrs
		header, words string
		code          int
	}{{other, "", "send it to its own", 503}, {other, id, "belongs to another cluster", 503}, {own, id, `"recorded":1`, 200}} {
		post := must(http.NewRequest(http.MethodPost, c.to.HTTP+"/v1/outcomes", strings.NewReader(`{"outcomes":[{"token":"`+*front.token.Load()+`","outcome":1}]}`)))
		post.Header.Set("Ebb-Cluster", c.header)
		resp, err := http.DefaultClient.Do(post)
		must(0, err)
		if body := string(must(io.ReadAll(resp.Body))); resp.StatusCode != c.code || !strings.Contains(body, c.words) {
			t.Errorf("%+v: %d %s", c, resp.StatusCode, body)
		}
		resp.Body.Close()
	}
}

func TestARollingUpgradeUnderLoadFailsNoRequestAndLosesNoRecord(t *testing.T) {
	previous := previousVersion(t)
	withAndWithoutAnID(t, func(t *testing.T, told bool) {
		all := newMachines(t, 4)
		cluster, relay := all[:3], all[3:]
		for _, m := range all {
			m.program = previous
		}
		lists := cluster.asGroups("")[1:]
		cluster.start(lists...)
		relay.start(append(lists, "--role", "relay")...)
		if spawn(t, nil, previous, append([]string{"bootstrap"}, lists...)...).wait() != 0 {
			t.Fatal("the previous version created no cluster")
		}
		cluster.awaitWhole()
		cluster.operate("Change 1", "config", "apply", writeFile(t, "ebb.yaml", modelConfig))
		model, front := startReplica(t, transport.Config{}, all.relays()...), startService(t, transport.Config{}, callOverHTTP, all.relays()...)
		records, id := startRecorder(t, front), cluster.operate("c3-", "id")
		flags := cluster.asGroups(map[bool]string{true: id}[told])
		for i, m := range all {
			if m.server.end(syscall.SIGTERM); m == relay[0] {
				flags = append(flags, "--role", "relay")
			}
			m.program = ""
			all[i : i+1].start(flags...)
			cluster.awaitWhole()
			cluster.operate(id, "id")
			awaitMore(t, "acknowledged records", &records.count, 100)
			awaitMore(t, "enhanced replies", &front.enhanced, 20)
		}
		for begun := time.Now(); isReadable(*front.token.Load()); time.Sleep(10 * time.Millisecond) {
			if time.Since(begun) > time.Minute {
				t.Fatal("tokens are not encrypted after the upgrade")
			}
		}
		awaitMore(t, "acknowledged records of encrypted tokens", &records.count, 100)
		requireATrueStop(t, cluster, model, front)
		records.requireAllIn(cluster)
	})
}

// isReadable reports whether a token shows flags, as every plain one does.
func isReadable(signed string) bool { return must(base64.RawURLEncoding.DecodeString(signed))[1] != 0 }

func TestInARollingUpgradeAnOldNodeCanCopyButNotRebuild(t *testing.T) {
	previous, all := previousVersion(t), newMachines(t, 3)
	flags, old := all.asGroups("")[1:], all[2]
	for _, m := range all { // A ledger whose members have all been new takes on a format that the old one cannot read.
		m.program = previous
	}
	all.start(flags...)
	if spawn(t, nil, previous, append([]string{"bootstrap"}, flags...)...).wait() != 0 {
		t.Fatal("no cluster was created")
	}
	for i, m := range all[:2] {
		all.awaitWhole()
		m.server.end(syscall.SIGTERM)
		m.program = ""
		all[i : i+1].start(flags...)
	}
	all.awaitWhole()
	all[2:].kill()
	old.dir = t.TempDir()
	all[2:].start(flags...)
	all.awaitWhole()

	all[:2].kill()
	p := spawnEbb(t, "members", "rebuild", old.addr, "--group", "ledger", "--accept-data-loss", "--server", old.addr)
	if p.wait() == 0 || !strings.Contains(p.stderr.String(), "upgrade it first") {
		t.Errorf("the rebuild says %q", p.stdout.String()+p.stderr.String())
	}
}

func previousVersion(t *testing.T) string {
	program := os.Getenv("EBB_TEST_PREVIOUS")
	if program == "" {
		t.Skip("set EBB_TEST_PREVIOUS to the ebb program of version 0.3")
	}
	return program
}
