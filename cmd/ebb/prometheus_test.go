//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbprom"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/transport"
)

const (
	alertsFile    = "../../deploy/prometheus/alerts.yaml"
	dashboardFile = "../../deploy/grafana/ebb.json"
	// growingOnly is absent until the ledger has grown for a while.
	growingOnly = "ebb_ledger_disk_left_seconds"
)

func TestAlertRules(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	p := spawn(t, []string{"GOGC=800"}, needProgram(t, "promtool"), "test", "rules", strings.TrimSuffix(alertsFile, ".yaml")+"_test.yaml")
	<-p.ended // It only computes, which on a busy machine outlasts patience.
	if p.wait() != 0 {
		t.Error(p.stdout.String())
	}
}

func metricNames(text string) []string {
	return slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`\bebb_[a-z0-9_]+`).FindAllString(text, -1))))
}

func TestPrometheusScrapesEveryRole(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	program, issue := needProgram(t, "prometheus"), catest.New(t)
	viewer, server := issue(transport.Viewer), issue(transport.Server)
	controller, ledger, relay := freeAddr(), freeAddr(), freeAddr()
	var calls atomic.Int64
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/predict" && calls.Add(1)%50 == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(backend.Close)
	asServer := []string{"server", "--certs", server.CertDir, "--controllers", controller, "--ledgers", ledger, "--data", t.TempDir(), "--bootstrap"}
	var targets []string
	for _, args := range [][]string{
		slices.Concat(asServer, []string{"--role", "controller", "--listen", controller, "--config", writeFile(t, "ebb.yaml", strings.NewReplacer("pools: {", "pools: {features: {kind: store}, ", "plans: {", "plans: {other: {service: other, uses: {model: 1ms}}, ").Replace(modelConfig))}),
		slices.Concat(asServer, []string{"--role", "ledger", "--listen", ledger}),
		slices.Concat(asServer, []string{"--role", "relay", "--relay-listen", relay, "--zone", "a"}),
		{"proxy", "--certs", issue(transport.Gate).CertDir, "--pool", "model", "--backend", backend.URL, "--slots", "4", "--relay", relay},
	} {
		targets = append(targets, freeAddr())
		spawnEbb(t, append(args, "--http", targets[len(targets)-1])...)
	}
	front := startService(t, issue(transport.Client), callOverHTTP, relay)
	startServiceOf(t, ebb.Config{Relays: []string{relay}, Zone: "a", Cell: "east", Transport: issue(transport.Client), Logger: quiet}, callOverHTTP)
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(ebbprom.Client(front.Client))
	client := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	t.Cleanup(client.Close)

	addr := freeAddr()
	spawn(t, nil, program, "--web.listen-address", addr, "--storage.tsdb.path", t.TempDir(), "--config.file", writeFile(t, "prometheus.yaml", fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs:
  - job_name: ebb
    scheme: https
    tls_config: {ca_file: "%[1]s/ca.crt", cert_file: "%[1]s/tls.crt", key_file: "%[1]s/tls.key"}
    static_configs: [{targets: ["%s"]}]
  - job_name: service
    static_configs: [{targets: ["%s"]}]
`, viewer.CertDir, strings.Join(targets, `", "`), client.Listener.Addr())))
	query := func(expr string) (valid bool, series int) {
		var answer struct {
			Data struct{ Result []json.RawMessage }
		}
		code, body := fetch(http.DefaultClient, http.MethodGet, "http://"+addr+"/api/v1/query?query="+url.QueryEscape(expr), nil)
		return code == http.StatusOK && json.Unmarshal([]byte(body), &answer) == nil, len(answer.Data.Result)
	}
	for _, expr := range []string{"sum(up) == 5", "ebb_coverage_ratio > 0", "rate(ebb_gate_extra_cpu_seconds_total[1m]) > 0", "ebb_relay_clients == 2",
		"count(abs(ebb_certificate_expiry_timestamp_seconds - time() - 3000) < 600) == 4",
		"ebb_ledger_assignments > 0", "ebb_cap_used_per_second > 0", `ebb_client_requests_total{label="enhanced",plan="better"} > 0`,
		`ebb_client_failures_total{cause="unavailable",plan="better"} > 0`, `ebb_gate_failures_total{cause="unavailable",plan="better"} > 0`, "ebb_dispatcher_orders_total > 0",
		"count(ebb_zone_price) == 2", `sum(max by (ebb_zone) (ebb_advised_cores{pool="model"})) > 0`} {
		eventually(t, expr, func() bool { _, series := query(expr); return series > 0 })
	}

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal(must(os.ReadFile(dashboardFile)), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("the dashboard has no panels: %v", err)
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			if valid, _ := query(strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")); !valid {
				t.Errorf("Prometheus refuses %s", target.Expr)
			}
		}
	}

	_, exported := fetch(http.DefaultClient, http.MethodGet, client.URL, nil)
	pages, agent := []string{exported}, freeAddr()
	spawnEbb(t, "agent", "--relay", freeAddr(), "--listen", freeAddr(), "--http", agent)
	eventually(t, "the agent's metrics", func() bool {
		code, page := fetch(http.DefaultClient, http.MethodGet, "http://"+agent+"/metrics", nil)
		if code == http.StatusOK {
			pages = append(pages, page)
		}
		return code == http.StatusOK
	})
	for i, target := range targets {
		var page string
		eventually(t, "a page of metrics, and the controller's while it leads", func() bool {
			var code int
			code, page = fetch(webClient(viewer, viewer), http.MethodGet, "https://"+target+"/metrics", nil)
			return code == http.StatusOK && (i > 0 || strings.Contains(page, "ebb_coverage_ratio"))
		})
		pages = append(pages, page)
		if code, _ := fetch(webClient(viewer, server), http.MethodGet, "https://"+target+"/metrics", nil); code != http.StatusForbidden {
			t.Errorf("%s shows its metrics without the role viewer: %d", target, code)
		}
	}
	for _, page := range pages {
		for _, problem := range must(promlint.New(strings.NewReader(page)).Lint()) {
			t.Errorf("%s: %s", problem.Metric, problem.Text)
		}
	}
	names := metricNames(strings.Join(pages, "") + growingOnly)
	for _, file := range []string{alertsFile, dashboardFile} {
		for _, name := range metricNames(string(must(os.ReadFile(file)))) {
			if !slices.Contains(names, name) {
				t.Errorf("%s uses %s, which nothing exports", file, name)
			}
		}
	}
	if documented := metricNames(string(must(os.ReadFile("../../docs/metrics.md")))); !slices.Equal(documented, names) {
		t.Errorf("docs/metrics.md lists\n%v\nbut the processes export\n%v", documented, names)
	}
}
