package leader

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/renew"
	"github.com/lanternfeed/ebb/internal/ops/config"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// chain is a leader of two services with many segments, a relay, and a client of each service.
type chain struct {
	now     mono.Time
	leader  *Leader
	relay   *fanout.Relay
	clients [2]renew.Client
	peers   [2]*fanout.Peer
	// hung is a service whose turn never ends, if any.
	hung string
	// These may be nil. The first two change what is sent.
	asks   func(*ebbv1.RelayRequest)
	grants func(*ebbv1.RelayGrant, *ebbv1.PeerGrant)
	report func(client int) *ebbv1.ClientReport
}

func newChain(t *testing.T, takesPatches bool) *chain {
	var text strings.Builder
	text.WriteString("pools: {model: {kind: opportunistic}}\nplans:\n  a: {service: a, uses: {model: 5ms}}\n  b: {service: b, uses: {model: 5ms}}\nsegments:\n")
	for i := range config.MaxSegments {
		fmt.Fprintf(&text, "  segment-%d: {max_coverage: 90%%}\n", i)
	}
	cfg, err := config.Parse([]byte(text.String()))
	if err != nil {
		t.Fatal(err)
	}
	c := &chain{now: mono.Time(time.Hour), hung: "none"}
	c.leader, c.relay = New(c.now, Office{Epoch: 1, Settings: Settings{Config: cfg, Limit: 1}}), fanout.New(c.now, fanout.Config{})
	for i, service := range []string{"a", "b"} {
		hello := c.clients[i].Hello(1, "")
		hello.Service, hello.TakesPatches = service, takesPatches
		if c.peers[i], err = c.relay.Join(hello); err != nil {
			t.Fatal(err)
		}
	}
	c.run(2 * time.Second)
	return c
}

func (c *chain) run(d time.Duration) {
	for end := c.now.Add(d); c.now < end; c.now = c.now.Add(250 * time.Millisecond) {
		for range 2 {
			c.leader.Plan(c.now)
			for turn := c.leader.NextTurn(); turn != nil; turn = c.leader.NextTurn() {
				if turn.Service() != c.hung {
					turn.Run(nil)
				}
			}
		}
		c.leader.Confirm(c.now)
		req := c.relay.Request(c.now)
		if c.asks != nil && req != nil {
			c.asks(req)
		}
		if grant := c.leader.Renew(c.now, req, 1); grant != nil && req != nil {
			if c.grants != nil {
				grant = proto.CloneOf(grant)
				c.grants(grant, nil)
			}
			c.relay.Granted(c.now, grant)
		}
		for i := range c.clients {
			m := &ebbv1.Renewal{Request: c.clients[i].Ask(c.now), LacksTerms: c.clients[i].LacksTerms()}
			if c.report != nil {
				m.ClientReport = c.report(i)
			}
			_ = c.relay.Renew(c.now, c.peers[i], m) // Only a gate's can fail.
			grant := proto.CloneOf(c.relay.Grant(c.now, c.peers[i]))
			if c.grants != nil {
				c.grants(nil, grant)
			}
			c.clients[i].Apply(c.now, grant)
		}
	}
}

// current reports whether a client has a long lease, and its service's terms of the last two seconds.
func (c *chain) current(client int, service string) bool {
	got := new(ebbv1.Terms)
	return proto.Unmarshal(c.clients[client].Terms(), got) == nil && len(got.Segments) > config.MaxSegments &&
		got.Serial+4 >= c.leader.terms[service].serial && c.clients[client].Left(c.now) > 3*time.Second
}

func TestOnlyTheFirstTermsAreSentWholeUnlessAPeerIsOlder(t *testing.T) {
	var terms [2][]byte
	for i, takes := range []bool{true, false} {
		c, whole, patches := newChain(t, takes), 0, 0
		c.asks = func(req *ebbv1.RelayRequest) { req.TakesPatches = takes }
		c.grants = func(toRelay *ebbv1.RelayGrant, toClient *ebbv1.PeerGrant) {
			for _, s := range append(toRelay.GetServices(), &ebbv1.ServiceTerms{Terms: toClient.GetTerms(), Patch: toClient.GetTermsPatch()}) {
				whole, patches = whole+len(s.Terms), patches+proto.Size(s.Patch)
			}
		}
		if c.run(5 * time.Second); !c.current(0, "a") || whole == 0 != takes || patches > 0 != takes {
			t.Errorf("if they take patches is %v, they are sent %d bytes whole and %d in patches", takes, whole, patches)
		}
		terms[i] = c.clients[0].Terms()
	}
	if !bytes.Equal(terms[0], terms[1]) {
		t.Error("patches have led to other terms")
	}
}

func TestAPatchThatDoesNotFitCostsNoLease(t *testing.T) {
	for _, atRelay := range []bool{true, false} {
		c, damaged := newChain(t, true), false
		c.grants = func(toRelay *ebbv1.RelayGrant, toClient *ebbv1.PeerGrant) {
			p := toClient.GetTermsPatch()
			if len(toRelay.GetServices()) > 0 {
				p = toRelay.Services[0].Patch
			}
			if p != nil && !damaged && atRelay == (toRelay != nil) {
				p.Base, damaged = 0, true
			}
		}
		if c.run(6 * time.Second); !damaged || !c.current(0, "a") || !c.current(1, "b") {
			t.Errorf("if the relay's is damaged is %v, a client is left with old terms or none", atRelay)
		}
	}
}

func TestTermsEndWithinTheLeasesLengthOfTheirLastTurnAtAnyRelay(t *testing.T) {
	for _, endsTerms := range []bool{true, false} {
		c := newChain(t, true)
		c.asks = func(req *ebbv1.RelayRequest) { req.EndsTerms = endsTerms }
		if !endsTerms { // as a relay of 0.5
			c.grants = func(toRelay *ebbv1.RelayGrant, _ *ebbv1.PeerGrant) {
				if toRelay != nil {
					toRelay.TermsLives = nil
				}
			}
		}
		c.hung = "a"
		if c.run(lease.Max); c.clients[0].Left(c.now) > 0 || c.current(1, "b") != endsTerms {
			t.Errorf("if the relay ends terms is %v, the leases have %v and %v left", endsTerms, c.clients[0].Left(c.now), c.clients[1].Left(c.now))
		}
	}
}

func TestAServiceThatFloodsItsRelayIsHeldToItsPartOfTheReports(t *testing.T) {
	const rate, span = 200_000, 10 * time.Second
	flood := &ebbv1.ClientReport{ClientSeconds: 1, Requests: 1}
	for i := range meter.MaxShards {
		flood.Shards = append(flood.Shards, &ebbv1.ShardCount{Name: fmt.Sprint(i), Requests: 1})
	}
	c, bytes, requests := newChain(t, true), map[string]int{}, map[string]uint64{}
	c.report = func(client int) *ebbv1.ClientReport {
		return proto.CloneOf([]*ebbv1.ClientReport{flood, {ClientSeconds: 1, Requests: 1}}[client])
	}
	c.grants = func(toRelay *ebbv1.RelayGrant, _ *ebbv1.PeerGrant) {
		if toRelay != nil {
			toRelay.ReportBytesPerS = min(toRelay.ReportBytesPerS, rate) // as if there were 250 relays
		}
	}
	c.asks = func(req *ebbv1.RelayRequest) {
		for _, s := range req.Services {
			bytes[s.Name], requests[s.Name] = bytes[s.Name]+proto.Size(s.Report), requests[s.Name]+s.Report.GetClients().GetRequests()
		}
	}
	if c.run(span); bytes["a"] > int(span.Seconds())*rate/4+2*proto.Size(flood) || requests["a"] < 30 || requests["b"] != 39 {
		t.Errorf("the leader is sent %v bytes, on %v of each one's 40 requests", bytes, requests)
	}
}
