package raw

import (
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// Hosts lists hosts by index. It is text, so that a row stays small and comparable.
type Hosts string

// With returns the list with one more host.
func (h Hosts) With(host int) Hosts {
	if h == "" {
		return Hosts(strconv.Itoa(host))
	}
	return h + " " + Hosts(strconv.Itoa(host))
}

// All ranges over the hosts.
func (h Hosts) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for field := range strings.FieldsSeq(string(h)) {
			if host, err := strconv.Atoi(field); err != nil || !yield(host) {
				return
			}
		}
	}
}

func (h Hosts) String() string { return string(h) }

func parseHosts(text string) (Hosts, error) {
	for field := range strings.FieldsSeq(text) {
		if _, err := strconv.Atoi(field); err != nil {
			return "", err
		}
	}
	return Hosts(text), nil
}

// Other is one request to another service's endpoint, and its reply. The fields are those of Request.
type Other struct {
	ID       uint64
	Endpoint string
	Client   int
	Zone     string

	Scheduled, Latency time.Duration
	// Status is OK or the error. The checker works out for itself which errors the scenario injected.
	Status             string
	SendLag, PickupLag time.Duration
	Diverted           int
}

// Others is the table of Other.
var Others = &Table[Other]{name: "others", optional: true, columns: []column[Other]{
	unsigned("id", func(o *Other) *uint64 { return &o.ID }),
	text("endpoint", func(o *Other) *string { return &o.Endpoint }),
	integer("client", func(o *Other) *int { return &o.Client }),
	text("zone", func(o *Other) *string { return &o.Zone }),
	micros("scheduled_us", func(o *Other) *time.Duration { return &o.Scheduled }),
	micros("latency_us", func(o *Other) *time.Duration { return &o.Latency }),
	text("status", func(o *Other) *string { return &o.Status }),
	micros("send_lag_us", func(o *Other) *time.Duration { return &o.SendLag }),
	micros("pickup_lag_us", func(o *Other) *time.Duration { return &o.PickupLag }),
	integer("diverted", func(o *Other) *int { return &o.Diverted }),
}}

// Payload counts bytes that a request's extra calls and their answers carried. A request may have
// any number of rows. Each byte counts once, however many hops it made.
type Payload struct {
	Request uint64
	Plan    scenario.Plan
	// CrossZone counts those of Bytes that left a zone on any hop, and Relayed those that passed through a relay.
	Bytes, CrossZone, Relayed int
}

// Payloads is the table of Payload.
var Payloads = &Table[Payload]{name: "payloads", optional: true, columns: []column[Payload]{
	unsigned("request", func(p *Payload) *uint64 { return &p.Request }),
	named("plan", scenario.ParsePlan, func(p *Payload) *scenario.Plan { return &p.Plan }),
	integer("bytes", func(p *Payload) *int { return &p.Bytes }),
	integer("cross_zone_bytes", func(p *Payload) *int { return &p.CrossZone }),
	integer("relayed_bytes", func(p *Payload) *int { return &p.Relayed }),
}}
