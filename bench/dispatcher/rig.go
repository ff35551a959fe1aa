//go:build linux

package main

import (
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/transport"
)

// roleVariable tells this program which part of the rig to be.
const roleVariable = "DISPATCHER_BENCH_ROLE"

var roles = map[string]func(){"clients": runClients, "hosts": runHosts, "forwarder": runForwarder, "waker": runWaker}

const config = "pools:\n  echo: {kind: opportunistic}\nplans:\n  echo: {uses: {echo: 20us}, mode: live}\n"

// setup is the first thing that a process is told.
type setup struct {
	Count int
	Relay string
	Work  work
	// Addresses, by way.
	Lanes, GRPC map[string][]string
}

// rig is the processes of a run.
type rig struct {
	dir                 string
	began               time.Time
	all, clients, hosts []*process
	hops                map[string][]*process // by way
}

type process struct {
	*exec.Cmd
	in  io.Writer
	out io.Reader
	*gob.Encoder
	*gob.Decoder
}

func startRig(o *options) *rig {
	r := &rig{dir: must(os.MkdirTemp("", "dispatcher")), began: time.Now(), hops: map[string][]*process{}}
	check(os.WriteFile(filepath.Join(r.dir, "ebb.yaml"), []byte(config), 0o644))
	if o.TLS {
		check(exec.Command(o.Ebb, "certs", r.dir, "--name", "all", "--role", "client,gate,server,operator").Run())
		certs := filepath.Join(r.dir, "all")
		read := func(name string) []byte { return must(os.ReadFile(filepath.Join(certs, name))) }
		check(os.WriteFile(filepath.Join(r.dir, "both.pem"), append(read(transport.CertFile), read(transport.KeyFile)...), 0o600))
		check(os.Setenv("EBB_CERTS", certs))
	}
	var control, relay struct{ Server, Relay string }
	const ports = " --json --listen 127.0.0.1:0 --relay-listen 127.0.0.1:0 --http 127.0.0.1:0"
	server := func(cores, flags string, addresses any) *process {
		p := r.start(cores, nil, append([]string{o.Ebb, "server"}, strings.Fields(flags+ports)...)...)
		check(json.NewDecoder(p.out).Decode(addresses))
		return p
	}
	server(o.OtherCores, "--role controller,ledger --bootstrap --config ebb.yaml", &control)
	dispatcher := server(o.RelayCores, "--role relay --controllers "+control.Server+" --ledgers "+control.Server, &relay)

	s := setup{Relay: relay.Relay, Work: work{o.Burn, o.Answer}, Count: o.Gates / len(o.HostCores), Lanes: map[string][]string{}, GRPC: map[string][]string{}}
	var servers []string
	for _, cores := range o.HostCores {
		p, lanes := r.startRole(cores, "hosts", s)
		r.hosts, s.Lanes[direct], servers = append(r.hosts, p), append(s.Lanes[direct], lanes[:s.Count]...), append(servers, lanes[s.Count:]...)
	}
	for _, p := range o.Phases {
		if (p.Way == viaNginx || p.Way == viaHAProxy) && s.GRPC[p.Way] == nil {
			s.GRPC[p.Way] = []string{r.startProxy(p.Way, o, servers)}
		}
	}
	forwarder, lanes := r.startRole(o.RelayCores, "forwarder", s)
	r.hops[viaDispatcher], r.hops[viaForwarder] = []*process{dispatcher}, []*process{forwarder}
	s.Count, s.Lanes[viaForwarder] = o.Clients/len(o.ClientCores), lanes
	for _, cores := range o.ClientCores {
		p, _ := r.startRole(cores, "clients", s)
		r.clients = append(r.clients, p)
	}
	for _, core := range o.Awake {
		r.start(fmt.Sprint(core), []string{roleVariable + "=waker"}, "chrt", "--idle", "0", must(os.Executable()))
	}
	return r
}

func (r *rig) start(cores string, env []string, args ...string) *process {
	cmd := exec.Command("taskset", append([]string{"-c", cores}, args...)...)
	cmd.Dir, cmd.Env, cmd.SysProcAttr = r.dir, append(os.Environ(), env...), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if env != nil {
		cmd.Stderr = os.Stderr
	}
	p := &process{Cmd: cmd, in: must(cmd.StdinPipe()), out: must(cmd.StdoutPipe())}
	check(cmd.Start())
	r.all = append(r.all, p)
	return p
}

// startRole returns the addresses that the process listens on. It collects garbage seldom, so as to add little to the tail.
func (r *rig) startRole(cores, role string, s setup) (p *process, addresses []string) {
	p = r.start(cores, []string{roleVariable + "=" + role, "GOGC=off", "GOMEMLIMIT=512MiB"}, must(os.Executable()))
	p.Encoder, p.Decoder = gob.NewEncoder(p.in), gob.NewDecoder(p.out)
	check(p.Encode(s))
	check(p.Decode(&addresses))
	return p, addresses
}

// join is the other end of startRole.
func join(start func(setup) (addresses []string)) (*gob.Decoder, *gob.Encoder) {
	var s setup
	in, out := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	check(in.Decode(&s))
	check(out.Encode(start(s)))
	return in, out
}

func (r *rig) close() {
	for _, p := range r.all {
		_ = p.Process.Kill()
		_ = p.Wait()
	}
	check(os.RemoveAll(r.dir))
}

// measures is what a phase took.
type measures struct {
	took                []time.Duration
	failed              int
	hop, clients, hosts usage
}

func (r *rig) run(p phase) (m measures) {
	count := func(sign float64) {
		m.hop.add(sign, r.hops[p.Way])
		m.clients.add(sign, r.clients)
		m.hosts.add(sign, r.hosts)
	}
	count(-1)
	p.Rate, p.OtherRate = p.Rate/len(r.clients), p.OtherRate/len(r.clients)
	for _, c := range r.clients {
		check(c.Encode(order(p)))
	}
	for _, c := range r.clients {
		var t tally
		check(c.Decode(&t))
		m.took, m.failed = append(m.took, t.Took...), m.failed+t.Failed
	}
	count(1)
	return m
}

// usage is the kernel's account of some processes.
type usage struct{ micros, reads, writes, switches float64 }

func (u *usage) add(sign float64, processes []*process) {
	for _, p := range processes {
		var skip string
		var ran, switches, reads, writes float64
		for _, thread := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.Process.Pid))) {
			must(fmt.Sscan(string(must(os.ReadFile(thread))), &ran, &skip, &switches))
			u.micros, u.switches = u.micros+sign*ran/1e3, u.switches+sign*switches
		}
		_, calls, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/io", p.Process.Pid)))), "syscr:")
		must(fmt.Sscan(calls, &reads, &skip, &writes))
		u.reads, u.writes = u.reads+sign*reads, u.writes+sign*writes
	}
}

func runWaker() {
	for {
		_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
	}
}
