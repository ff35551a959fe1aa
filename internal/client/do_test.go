package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/script"
	"github.com/lanternfeed/ebb/internal/control/meter"
)

func TestAFailedBaselineIsReportedWithoutItsTime(t *testing.T) {
	c := Start(Config{Script: script.Script{Decide: func(*choose.Input) choose.Decision { return choose.Decision{Reason: choose.LowValue} }}})
	t.Cleanup(c.Close)
	c.meter = meter.NewClient(1) // which no session drains
	_, _ = Do(t.Context(), c, choose.Input{}, time.Time{}, func(context.Context) (string, error) { return "", errors.New("refused") }, nil)
	relay := meter.NewMerger(1)
	relay.AddClient(c.meter.Drain(time.Second))
	if r := relay.Drain().GetClients(); r.GetRequests() != 1 || r.GetFailed() != 1 || len(r.GetEndings()) != 1 ||
		len(r.GetEndpoints()) != 1 || r.Endpoints[0].Failed != 1 || r.Endpoints[0].Baseline != nil {
		t.Errorf("the leader is told %v", r)
	}
}

func TestAnExcludedRequestIsMeasuredApartFromItsEndpoint(t *testing.T) {
	c := Start(Config{})
	t.Cleanup(c.Close)
	c.meter = meter.NewClient(1) // which no session drains
	for _, err := range []error{nil, errors.New("refused")} {
		_, _ = Do(t.Context(), c, choose.Input{Endpoint: "home", Exclude: true}, time.Time{}, func(context.Context) (string, error) { return "", err }, nil)
	}
	if r := c.meter.Drain(time.Second); r.Requests != 2 || len(r.Endpoints) != 1 || r.Endpoints[0].Name != "home(excluded)" || r.Endpoints[0].Failed != 1 {
		t.Errorf("the leader is told %v", r)
	}
}

func TestAUserWhoseIDHasPassedThroughAFloatIsTheSameUser(t *testing.T) {
	var got uint16
	c := Start(Config{Script: script.Script{Decide: func(in *choose.Input) choose.Decision {
		got = in.Cohort(0)
		return choose.Decision{Reason: choose.LowValue}
	}}})
	t.Cleanup(c.Close)
	for _, user := range []string{"1234", "1234\n", " 1234.0", "1.234E3"} {
		_, _ = Do(t.Context(), c, choose.Input{User: user}, time.Time{}, func(context.Context) (string, error) { return "", nil }, nil)
		if want := (&choose.Input{User: "1234"}).Cohort(0); got != want {
			t.Errorf("%q is in the cohort %d, and not in %d", user, got, want)
		}
	}
}
