package ebbprom_test

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbprom"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/gate"
)

func TestACollectorCanBeReplaced(t *testing.T) {
	client, err := ebb.New(ebb.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	g, err := gate.New(gate.Config{Pool: "model", Slots: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()

	for metric, collector := range map[string]func() prometheus.Collector{
		"ebb_client_requests_total": func() prometheus.Collector { return ebbprom.Client(client) },
		"ebb_gate_cores":            func() prometheus.Collector { return ebbprom.Gate(g) },
	} {
		registry, old := prometheus.NewPedanticRegistry(), collector()
		registry.MustRegister(old)
		// A series that did not exist when the collector was registered.
		_, _ = ebb.Do(t.Context(), client, ebb.Request{}, func(context.Context) (int, error) { return 0, nil }, nil)
		if n, err := testutil.GatherAndCount(registry, metric); n != 1 || err != nil {
			t.Errorf("%s has %d series: %v", metric, n, err)
		}
		if registry.Register(collector()) == nil {
			t.Errorf("a second collector of %s was accepted, and would break every scrape", metric)
		}
		if !registry.Unregister(old) {
			t.Errorf("the collector of %s cannot be unregistered", metric)
		}
		for _, name := range []string{"a", "b"} {
			prometheus.WrapRegistererWithPrefix(name+"_", registry).MustRegister(collector())
		}
		registry.MustRegister(collector())
		if n, err := testutil.GatherAndCount(registry, metric); n != 1 || err != nil {
			t.Errorf("after the replacement %s has %d series: %v", metric, n, err)
		}
	}
}

func TestTheAddedWaitHasAHistogram(t *testing.T) {
	const wait = 3 * time.Millisecond
	client, registry := ebbtest.Enhanced(t, "heavy", nil), prometheus.NewPedanticRegistry()
	registry.MustRegister(ebbprom.Client(client))
	var requests uint64
	for before := -wait; client.Stats().AddedWait-before < wait || requests == 0; requests++ { // until one reply has waited that long
		before = client.Stats().AddedWait
		_, _ = ebb.Do(t.Context(), client, ebb.Request{}, func(context.Context) (int, error) { return 0, nil },
			ebb.Plans[int]{"heavy": func(context.Context) (int, error) { time.Sleep(2 * wait); return 1, nil }})
	}
	families, err := registry.Gather()
	for _, family := range families {
		if family.GetName() == "ebb_client_request_added_wait_seconds" {
			h := family.GetMetric()[0].GetHistogram()
			if short := h.GetBucket()[2]; h.GetSampleCount() != requests || h.GetSampleSum() < wait.Seconds() || short.GetUpperBound() != 0.002 || short.GetCumulativeCount() == requests {
				t.Errorf("after %d requests: %v", requests, h)
			}
			return
		}
	}
	t.Errorf("there is none: %v", err)
}
