//go:build linux

package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// How a service ends, where it gets no signal.
const (
	endOfInput syscall.Signal = -iota // It returns from main, with no close.
	atOnce                            // os._exit, or Runtime.halt
)

// recordAndEnd runs a service, which records each line of "TOKEN VALUE" and then prints an empty one. A third word makes it exit at once instead.
func recordAndEnd(t *testing.T, env, command, records []string, how syscall.Signal) {
	cmd := exec.Command(command[0], command[1:]...)
	in := must(cmd.StdinPipe())
	service := spawnCmd(t, env, cmd)
	for i, record := range records {
		if i == len(records)-1 && how == atOnce {
			fmt.Fprintln(in, record, "exit")
			break
		}
		fmt.Fprintln(in, record)
		eventually(t, "a record to return", func() bool { return len(service.stdout.String()) > i })
	}
	switch how {
	case endOfInput, atOnce:
		in.Close()
		service.wait()
	case syscall.SIGKILL:
		time.Sleep(200 * time.Millisecond)
		service.end(how)
	default:
		service.end(how)
	}
}

func issueTokens(t *testing.T, relay string, count int) (tokens []string) {
	client := must(ebb.New(ebb.Config{Relays: []string{relay}, Logger: quiet}))
	t.Cleanup(func() { client.Close() })
	nothing := func(context.Context) (int, error) { return 0, nil }
	eventually(t, "enough tokens", func() bool {
		for range 20 {
			if res := must(ebb.Do(t.Context(), client, ebb.Request{User: fmt.Sprint(len(tokens))}, nothing, ebb.Plans[int]{"heavy": nothing})); res.Token != "" {
				tokens = append(tokens, res.Token)
			}
		}
		return len(tokens) >= count
	})
	return tokens[:count]
}

// TestEveryClientConformsHoweverItEnds ends services, their agent and the ledger at random. Each outcome is recorded
// as 1, and some again as 2, by the same process or the next.
func TestEveryClientConformsHoweverItEnds(t *testing.T) {
	slowtest.Alone(t)
	const rounds, perRound = 16, 6
	const config = "pools: {here: {kind: local}}\nplans: {heavy: {mode: live, uses: {here: 1ms}}}\n"
	at, agentAddr := serverAddrs{Server: freeAddr(), Relay: freeAddr()}, freeAddr()
	parts := []struct {
		*process
		args []string
	}{
		{args: []string{"server", "--bootstrap", "--config", writeFile(t, "ebb.yaml", config), "--data", t.TempDir(), "--listen", at.Server, "--relay-listen", at.Relay, "--http", freeAddr()}},
		{args: []string{"agent", "--relay", at.Relay, "--listen", agentAddr, "--http", freeAddr(), "--drain", "500ms"}},
	}
	start := func(i int) {
		if parts[i].process == nil {
			parts[i].process = spawnEbb(t, parts[i].args...)
		}
	}
	python := []string{needProgram(t, "python3"), "-B", "../../clients/python/tests/endings.py"}
	services := [][]string{append(slices.Clone(python), "threads"), append(slices.Clone(python), "asyncio"), javaProgram(t, "Endings")}
	envs := [][]string{clientEnv(t, agentAddr), clientEnv(t, agentAddr), clientEnv(t, agentAddr)}
	start(0)
	tokens, random := issueTokens(t, at.Relay, len(services)*rounds*perRound), rand.New(rand.NewPCG(1, 2))

	for round := range rounds {
		var running sync.WaitGroup
		for i := range parts {
			if random.IntN(3) > 0 {
				start(i)
			}
		}
		for i, command := range services {
			own, records := tokens[i*rounds*perRound:][:(round+1)*perRound], []string{}
			for n := round * perRound; n < len(own); n++ {
				if n > 0 {
					records = append(records, own[max(n-1-random.IntN(perRound), 0)]+" 2")
				}
				records = append(records, own[n]+" 1")
			}
			how := []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, atOnce, endOfInput}[random.IntN(4)]
			running.Go(func() { recordAndEnd(t, envs[i], command, records, how) })
		}
		for i := range parts {
			time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			if how := []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, 0, 0, 0}[random.IntN(5)]; how != 0 && parts[i].process != nil {
				parts[i].end(how)
				parts[i].process = nil
			}
		}
		running.Wait()
	}

	start(0)
	start(1)
	for i, command := range services { // These record nothing.
		cmd := exec.Command(command[0], command[1:]...)
		must(cmd.StdinPipe())
		spawnCmd(t, envs[i], cmd)
	}
	eventually(t, "every outcome", func() bool {
		export := spawnEbb(t, "ledger", "export", "-", "--server", at.Server)
		if export.wait() != 0 {
			return false
		}
		rows := must(csv.NewReader(strings.NewReader(export.stdout.String())).ReadAll())
		outcome := slices.Index(rows[0], "outcome")
		rows = slices.DeleteFunc(rows[1:], func(row []string) bool { return row[outcome] == "" })
		if i := slices.IndexFunc(rows, func(row []string) bool { return !strings.HasPrefix(row[outcome], "1") }); i >= 0 {
			t.Fatalf("a later value has replaced the first: %v", rows[i])
		}
		return len(rows) == len(tokens)
	})
}
