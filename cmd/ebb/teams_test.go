//go:build linux

package main

import (
	"testing"

	"github.com/lanternfeed/ebb/transport"
)

func TestAnOperatorStopsAndLimitsOnePlan(t *testing.T) {
	t.Parallel()
	s := startPilot(t, writeFile(t, "ebb.yaml", "pools: {model: {kind: opportunistic}}\nplans: {better: {uses: {model: 1ms}, service: feed}}"), transport.Config{})
	run := func(code int, words string, args ...string) {
		t.Helper()
		expect(t, code, words, append(args, "--server", s.Server)...)
	}
	run(exitBadInput, `no plan "beter"; the cluster has better`, "stop", "--plan", "beter")
	run(exitBadInput, `no zone "east"`, "limit", "10%", "--zone", "east")
	run(exitBadInput, "can't be used together", "stop", "--plan", "better", "--zone", "east")
	run(exitBadInput, "needs a name", "resume", "--plan", "")
	run(0, "until `ebb resume --plan better`", "stop", "--plan", "better")
	run(0, "The plan better was stopped", "resume")
	run(0, "An operator has stopped this plan", "explain", "--plan", "better")
	run(0, "limit of plan better set to 20%", "limit", "20%", "--plan", "better")
	run(0, "plan better resumed", "resume", "--plan", "better")
	run(0, "The plan better is limited to 20%", "status", "--service", "feed")
	run(exitBadInput, `no service "fed"; the configuration has feed`, "status", "--service", "fed")
	run(0, "plan better stopped", "config", "history")
	run(exitBadInput, "add --unseen", "stop", "--zone", "east")
	run(exitBadInput, "needs --zone", "stop", "--unseen")
	run(0, "until `ebb resume --zone east`", "stop", "--zone", "east", "--unseen")
	run(0, "zone east resumed", "resume", "--zone", "east")
}

func TestApplyAfterRefusesToOverwriteAnUnseenChange(t *testing.T) {
	t.Parallel()
	s := startPilot(t, writeFile(t, "ebb.yaml", "caps: {rows: 1/s}"), transport.Config{})
	apply := func(code int, words, text string, flags ...string) {
		t.Helper()
		expect(t, code, words, append([]string{"config", "apply", writeFile(t, "new.yaml", text), "--server", s.Server}, flags...)...)
	}
	apply(0, "--after 1", "caps: {rows: 2/s}", "--dry-run")
	apply(0, "Change 2", "caps: {rows: 2/s}", "--after", "1", "--who", "first team")
	expect(t, 0, "Change 3", "limit", "50%", "--server", s.Server)
	apply(exitBadInput, `change 2, by "first team" (""). Since change 1: ~ caps.rows: 1/s -> 2/s`, "caps: {rows: 3/s}", "--after", "1")
	apply(exitBadInput, "nothing was applied", "caps: {rows: 3/s}", "--after", "0")
	apply(exitBadInput, "change 3 did not set a configuration", "caps: {rows: 3/s}", "--after", "3")
	apply(exitBadInput, "would be refused", "caps: {rows: 3/s}", "--after", "1", "--dry-run")
	apply(0, "Nothing was applied", "caps: {rows: 3/s}", "--after", "2", "--dry-run")
	apply(0, "2/s -> 3/s", "caps: {rows: 3/s}", "--after", "2")
}
