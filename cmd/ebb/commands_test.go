//go:build linux

package main

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/transport"
)

func TestConfigurationHistoryAndRollback(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	// As a Windows editor saves it, with names in another script.
	first := "\uFEFF" + strings.NewReplacer("\n", "\r\n", "better", "重い", "model", "модель").Replace(modelConfig)
	pilot := startPilot(t, writeFile(t, "first.yaml", first), transport.Config{})
	run := func(status int, words string, args ...string) string {
		t.Helper()
		return expect(t, status, words, append(args, "--server", pilot.Server, "--timeout", patience.String())...)
	}
	eventually(t, "the first configuration", func() bool { return strings.Contains(run(0, "", "status"), "重い") })

	run(exitBadInput, `line 2: unknown field "plan"`, "config", "apply", writeFile(t, "typo.yaml", "pools: {}\nplan: {}\n"))
	run(0, "Change 2", "config", "apply", writeFile(t, "second.yaml", modelConfig), "--who", "ops", "--reason", "a\x1b[2Jb\tc")
	run(0, "~ plans.better.users: 100% -> 5%", "config", "apply", "--dry-run", writeFile(t, "third.yaml", strings.Replace(modelConfig, "100%", "5%", 1)))
	run(0, "limit set to 20%", "limit", "20 %")
	run(0, "limit of 20% still holds", "config", "rollback")
	if shown := run(0, "", "config", "show"); shown != first {
		t.Errorf("after a rollback the configuration is %q, want %q", shown, first)
	}
	run(exitBadInput, "none to go back to", "config", "rollback")
	run(0, `"a\x1b[2Jb\tc"`, "config", "history")
	run(exitBadInput, "99", "config", "rollback", "99")
	run(0, "重い enhances 0%", "explain", "--plan", "重い")
	run(exitBadInput, "better", "explain", "--plan", "better")

	for _, command := range []string{"status", "explain --plan 重い", "members", "config history", "config show", "limit 100%", "stop --wait", "resume"} {
		if out := run(0, "", append(strings.Fields(command), "--json")...); !json.Valid([]byte(out)) {
			t.Errorf("%s --json printed %q", command, out)
		}
	}
}

func TestADryRunReadsAMergeAsApplyDoes(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const start = "pools: {a: {kind: reserved}}\nplans:\n  x: {uses: &usual {a: 1ms}}\n"
	pilot := startPilot(t, writeFile(t, "ebb.yaml", start+"  y: {uses: *usual}\n"), transport.Config{})
	apply := []string{"config", "apply", writeFile(t, "next.yaml", start+"  y: {uses: {a: 30ms, <<: *usual}}\n"), "--server", pilot.Server, "--timeout", patience.String()}
	expect(t, 0, "a 1ms -> a 30ms", append(apply, "--dry-run")...)
	expect(t, 0, "a 1ms -> a 30ms", apply...)
	expect(t, 0, "No setting differs", append(apply, "--dry-run")...)
}

func TestEachRollbackGoesFurtherBack(t *testing.T) {
	t.Parallel()
	version := func(v string) string { return writeFile(t, "ebb.yaml", strings.Replace(modelConfig, "v1", v, 1)) }
	pilot := startPilot(t, version("v1"), transport.Config{})
	run := func(status int, words string, args ...string) {
		t.Helper()
		expect(t, status, words, append(args, "--server", pilot.Server, "--timeout", patience.String())...)
	}
	for _, v := range []string{"v2", "v3", "v3"} {
		run(0, "", "config", "apply", version(v))
	}
	for _, want := range []string{"v2", "v1"} {
		run(0, "-> "+want, "config", "rollback")
		run(0, want, "config", "show")
	}
	run(exitBadInput, "none to go back to", "config", "rollback")
	run(0, "", "config", "rollback", "3")
	run(0, "v3", "config", "show")
}

func TestTheUsualWaysToAskForHelpAndTheVersion(t *testing.T) {
	t.Parallel()
	for command, words := range map[string]string{"help": "On call", "help config apply": "--dry-run", "--version": "ebb ", "--version --json": `"version"`} {
		expect(t, 0, words, strings.Fields(command)...)
	}
}

func TestNamesInAnotherLetterCaseStillWork(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	config := strings.NewReplacer("pools: {model", "pools: {MODEL", "home", "Home", "better", "Better", "{rows: 1}", "{Rows: 1}").Replace(modelConfig)
	pilot := startPilot(t, writeFile(t, "ebb.yaml", config), transport.Config{})
	g := must(gate.New(gate.Config{Pool: "Model", Cell: "EU", Slots: 4, Relays: []string{pilot.Relay}, Logger: quiet}))
	defer g.Close()
	ebbhttp.Register(g, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	client := must(ebb.New(ebb.Config{Relays: []string{pilot.Relay}, Cell: "Eu", Logger: quiet}))
	defer client.Close()
	plans := ebb.Plans[int]{"BETTER": func(ctx context.Context) (int, error) {
		resp, err := ebbhttp.Stage("mOdel").RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, "http://model/", nil)))
		if err != nil {
			return 0, err
		}
		return 1, resp.Body.Close()
	}}
	eventually(t, "an enhanced reply", func() bool {
		var enhanced int
		for range 10 {
			enhanced += must(ebb.Do(t.Context(), client, ebb.Request{Endpoint: "home"}, func(context.Context) (int, error) { return 0, nil }, plans)).Value
		}
		return enhanced > 0
	})
}

func TestBadInputIsNamedAndStartsNothing(t *testing.T) {
	t.Parallel()
	data := filepath.Join(t.TempDir(), "data")
	server := "server --data " + data + " --http 127.0.0.1:0 "
	proxy := "proxy --pool p --backend http://" + freeAddr() + " --http 127.0.0.1:0 "
	for command, words := range map[string]string{
		"limit 20":                            "not a percentage",
		"limit NaN% --json":                   `{"error":`,
		"config check /dev/zero":              "over the limit",
		"config check " + data:                "no such file",
		"members override a:1 --group ledger": "--accept-data-loss",
		"members rebuild a:1 --group ledger":  "--accept-data-loss",
		"members add a:1 --group ledger":      "size is fixed",
		"status --cluster c3-12":              "not a cluster's id",
		"import":                              "--from",
		"members replace a:1 b:1":             "--group",
		"bootstrap":                           "--controllers",
		"certs " + t.TempDir() + " --name ../x --role gate": "folder's name",
		server + "--role ledgr":                             "must be one of",
		server + "--role relay":                             "controllers' addresses",
		server + "--listen :0":                              "--advertise",
		server + "--listen :0 --advertise a:1":              "--insecure",
		server + "--certs " + data:                          "tls.crt",
		server + "--bootstrap --ledgers a:1,b:1,c:1":        "ebb bootstrap",
		proxy + "--slots 0":                                 "--slots",
		proxy + "--slots 1 --baseline 127.0.0.1:0":          "--keep-free",
		proxy + "--slots 1 --backend localhost:1":           "http://HOST:PORT",
		proxy + "--slots 1 --listen :0 --advertise a:1":     "--insecure",
	} {
		expect(t, exitBadInput, words, strings.Fields(command)...)
	}
	if _, err := os.Stat(data); err == nil {
		t.Error("a server that was refused made its data folder")
	}
}

func FuzzPercentage(f *testing.F) {
	for _, seed := range []string{"20%", "0%", "100%", "1e2%", "-0%", "NaN%", "Inf%", "%", "20"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var p percentage
		if p.UnmarshalText([]byte(text)) != nil {
			return
		}
		if inRange := p >= 0 && p <= 1; !inRange || !strings.HasSuffix(text, "%") {
			t.Errorf("%q was read as %v", text, p)
		}
	})
}
