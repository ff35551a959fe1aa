//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/transport"
)

// guardedConfig takes the loss that is tolerated.
const guardedConfig = `
pools: {model: {kind: opportunistic}}
endpoints: {home: {cutoff: 500ms, allow_slower_p99: true}}
plans:
  better:
    {version: v1, uses: {model: 100us}, mode: live, rank_by: clicks, guardrails: {complaints: {tolerated_loss: %g}}}
measure:
  outcomes: {clicks: {missing: zero}, complaints: {missing: zero, better: lower}}
`

// startClickbait serves requests on which the plan brings more clicks, and more complaints.
func startClickbait(t *testing.T, relays []string) (s *service, clicked *atomic.Pointer[string]) {
	s, clicked = &service{Client: must(ebb.New(ebb.Config{Relays: relays, Logger: quiet}))}, new(atomic.Pointer[string])
	baseline := func(context.Context) (float64, error) { time.Sleep(20 * time.Millisecond); return 0.1, nil }
	plans := ebb.Plans[float64]{"better": func(ctx context.Context) (float64, error) { return 0.7, callOverHTTP(ctx) }}
	var callers sync.WaitGroup
	for range 12 {
		callers.Go(func() {
			for t.Context().Err() == nil {
				res := must(ebb.Do(context.Background(), s.Client, ebb.Request{Endpoint: "home", User: fmt.Sprint(rand.Int())}, baseline, plans))
				if s.requests.Add(1); res.Label == ebb.Enhanced {
					s.enhanced.Add(1)
				}
				for _, name := range []string{"clicks", "complaints"} {
					if rand.Float64() < res.Value && res.Token != "" {
						callers.Go(func() {
							if err := s.RecordNamed(t.Context(), res.Token, name, 1); err == nil && name == "clicks" {
								clicked.CompareAndSwap(nil, &res.Token)
							}
						})
					}
				}
			}
		})
	}
	t.Cleanup(func() { callers.Wait(); s.Close() })
	return s, clicked
}

func TestAPlanThatRaisesClicksAndBreaksAGuardrailIsWithdrawn(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	cluster := newMachines(t, 3)
	cluster.create(true)
	tolerate := func(loss float64) {
		cluster.operate("Change", "config", "apply", writeFile(t, "ebb.yaml", fmt.Sprintf(guardedConfig, loss)))
	}
	tolerate(0.9)
	startReplica(t, transport.Config{}, cluster.relays()...)
	front, clicked := startClickbait(t, cluster.relays())
	coverage := func() float64 {
		requests, enhanced := front.requests.Load(), front.enhanced.Load()
		awaitMore(t, "requests", &front.requests, 300)
		return float64(front.enhanced.Load()-enhanced) / float64(front.requests.Load()-requests)
	}
	withdrawn := func() bool { return strings.Contains(cluster.operate("", "status", "--json"), "made complaints worse") }
	eventually(t, "more clicks and complaints", func() bool {
		var report valueReport
		must(0, json.Unmarshal([]byte(cluster.operate("", "value", "--json")), &report))
		return coverage() > 0.5 && len(report.Named) == 2 && report.Plans[0].Value != nil &&
			!slices.ContainsFunc(report.Named, func(o namedReport) bool { return o.Plans[0].Uplift == nil || o.Plans[0].Uplift.Low < 0.5 })
	})
	if withdrawn() {
		t.Fatal("a loss that is tolerated withdrew the plan")
	}
	tolerate(0.1)
	eventually(t, "the withdrawal", func() bool { return withdrawn() && coverage() < 0.15 })

	cluster.operate(must(ebb.TokenKey(*clicked.Load())), "ledger", "export", "-", "--outcome", "clicks")
	expect(t, 0, must(ebb.TokenKey(*clicked.Load())), "ledger", "keys", writeFile(t, "tokens", "\ufeff"+*clicked.Load()+"\r\n"))
	tolerate(0.9)
	eventually(t, "the plan's return", func() bool { return !withdrawn() && coverage() > 0.5 })
}

func TestTotalsUseEachPlansOwnWorth(t *testing.T) {
	t.Parallel()
	pilot := startPilot(t, writeFile(t, "ebb.yaml", strings.Replace(modelConfig, "plans: {", "plans: {other: {uses: {model: 3ms}, worth: 0.25}, ", 1)), transport.Config{})
	eventually(t, "both worths", func() bool {
		said := expect(t, 0, "", "value", "--worth", "3", "--server", pilot.Server)
		return strings.Contains(said, "3 for better") && strings.Contains(said, "0.25 for other")
	})
}

func TestEachNameCountsOnceForATokenOverHTTP(t *testing.T) {
	t.Parallel()
	pilot := startPilot(t, writeFile(t, "ebb.yaml", modelConfig), transport.Config{})
	front := startService(t, transport.Config{}, callOverHTTP, pilot.Relay)
	eventually(t, "a token", func() bool { return front.token.Load() != nil })
	token := *front.token.Load()
	var entries []string
	for i, name := range []string{`"watch_time"`, `"clicks"`, `null`, `"watch_time"`, `""`, `"Clicks"`, `7`} {
		entries = append(entries, fmt.Sprintf(`{"token": %q, "name": %s, "value": %d.5}`, token, name, 70+i))
	}
	// Version 0.3 would take the first two for the outcome with no name, so no sender may come to rely on them.
	for _, fields := range []string{`"name": "likes", "outcome": 1`, `"name": "likes", "value": 1, "outcome": 1`, `"name": "likes"`, `"value": 1`} {
		entries = append(entries, fmt.Sprintf(`{"token": %q, %s}`, token, fields))
	}
	for _, outcome := range []string{"77.5", "78.5"} {
		entries = append(entries, fmt.Sprintf(`{"token": %q, "outcome": %s}`, token, outcome))
	}
	resp, err := http.Post(pilot.HTTP+"/v1/outcomes", "", strings.NewReader(`{"outcomes": [`+strings.Join(entries, ",")+`]}`))
	must(0, err)
	defer resp.Body.Close()
	var reply struct {
		Recorded, Duplicates int
		Refused              []struct{ Reason string }
	}
	if must(0, json.NewDecoder(resp.Body).Decode(&reply)); fmt.Sprint(reply) != "{3 2 [{bad_name} {bad_name} {bad_name} {bad_name} {bad_outcome} {bad_outcome} {bad_outcome} {bad_outcome}]}" {
		t.Errorf("got %+v", reply)
	}
	for name, outcome := range map[string]string{"watch_time": "70.5", "clicks": "71.5", "": "77.5", "likes": ""} {
		rows := project(expect(t, 0, "", "ledger", "export", "-", "--outcome="+name, "--server", pilot.Server), []string{"key", "outcome"})
		key := must(ebb.TokenKey(token)) + ","
		if rows = slices.DeleteFunc(rows, func(row string) bool { return !strings.HasPrefix(row, key) }); !slices.Equal(rows, []string{key + outcome}) {
			t.Errorf("the export of %q has %q", name, rows)
		}
	}
	expect(t, 0, "measure.outcomes: clicks, watch_time", "value", "--server", pilot.Server)
}
