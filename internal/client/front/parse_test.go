package front

import (
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb"
)

func TestRoutes(t *testing.T) {
	got := must(ParseRoutes([]string{" /m/light:predict\tplan=a  pool=x path=/m/heavy:predict endpoint=home", "post /m/light%3Apredict Plan=b pool=y", "GET /q plan=a pool=x"}))
	want := Routes{
		{"POST", "/m/light:predict"}: {endpoint: "home", plans: []plan{{"a", "x", "/m/heavy:predict"}, {"b", "y", ""}}},
		{"GET", "/q"}:                {endpoint: "/q", plans: []plan{{"a", "x", ""}}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the routes are %v", got)
	}
	for lines, why := range map[string]string{
		"":                                  "want [METHOD]",
		"predict plan=a pool=x":             "not one whole path",
		"/v1/* plan=a pool=x":               "not one whole path",
		"/p plan=a":                         "needs plan= and pool=",
		"/p plan=a pool=x pol=y":            `"pol=y" is unknown`,
		"/p plan=a plan=b pool=x":           "repeated",
		"/p plan=a pool=x path=heavy":       "not one whole path",
		"HEAD /p plan=a pool=x":             "no answer",
		"/p plan=a pool=x;/p plan=a pool=y": "earlier route",
		"/p plan=a pool=x;/p plan=b pool=y endpoint=e":    "earlier route",
		"/" + strings.Repeat("p", 200) + " plan=a pool=x": "set endpoint=",
	} {
		if _, err := ParseRoutes(strings.Split(lines, ";")); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%q: %v, want %q", lines, err, why)
		}
	}
}

// from is a plain connection from an address.
type from struct {
	net.Conn
	ip string
}

func (f from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(f.ip)} }

func TestHeadersCountOnlyFromLoopbackOrAClient(t *testing.T) {
	c := &call{route: &route{endpoint: "home"}, header: http.Header{
		"Ebb-User": {"u", "u"}, "Ebb-Segment": {"s"}, "Ebb-Shard": {"3"}, "Ebb-Size": {"1.5"}, "Ebb-Hints": {"a=1, b = -2e-1,", "c=0"},
		"Ebb-Exclude": {"True"}, "Ebb-Timeout": {"20 MS"}, "Grpc-Timeout": {"1S"}, "Ebb-Features": {`age = 31, device=tv, zip="101"`},
	}}
	full := ebb.Request{Endpoint: "home", User: "u", Segment: "s", Shard: "3", Size: 1.5, Exclude: true, Hints: []ebb.Hint{{Plan: "a", Value: 1}, {Plan: "b", Value: -0.2}, {Plan: "c"}}}
	full.Features = []ebb.Feature{ebb.Number("age", 31), ebb.Category("device", "tv"), ebb.Category("zip", "101")}
	for ip, want := range map[string]struct {
		req     ebb.Request
		timeout time.Duration
	}{"127.0.0.1": {full, 20 * time.Millisecond}, "::1": {full, 20 * time.Millisecond}, "192.0.2.1": {ebb.Request{Endpoint: "home"}, time.Second}} {
		caller := from{ip: ip}
		p := &visitor{Front: New(Config{Logger: slog.New(slog.DiscardHandler)}), caller: &end{Conn: caller}, trusted: isTrusted(caller)}
		if req, timeout, err := p.describe(c); err != nil || timeout != want.timeout || !reflect.DeepEqual(req, want.req) {
			t.Errorf("from %s: %+v, %v, %v", ip, req, timeout, err)
		}
	}
	for name, values := range map[string][]string{"Ebb-User": {"a", "b"}, "Ebb-Size": {"-1"}, "Ebb-Hints": {"a=NaN"}, "Ebb-Features": {strings.Repeat("a=1,", ebb.MaxFeatures+1)}, "Ebb-Exclude": {"maybe"}, "Ebb-Timeout": {"20"}} {
		c.header = http.Header{name: values}
		if _, _, err := (&visitor{trusted: true}).describe(c); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v gives %v", name, values, err)
		}
	}
}

func TestAUserOrSegmentIsAnyOneText(t *testing.T) {
	for _, name := range []string{"Ebb-User", "Ebb-Segment"} {
		describe := func(values ...string) (ebb.Request, error) {
			req, _, err := (&visitor{trusted: true}).describe(&call{route: &route{}, header: http.Header{name: values}})
			return req, err
		}
		for _, value := range []string{"[18-24]", "[18, 25)", "'90s", "CN=a,OU=b"} {
			if req, err := describe(value); err != nil || req.User+req.Segment != value {
				t.Errorf("%s: %s gives %+v and %v", name, value, req, err)
			}
		}
		if _, err := describe("minors", "adults"); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s, with two values, gives %v", name, err)
		}
		if req, err := describe("minors, minors"); err != nil || req.User+req.Segment != "minors" {
			t.Errorf("%s, given twice and joined, gives %+v and %v", name, req, err)
		}
	}
}
