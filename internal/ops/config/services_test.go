package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const twoServices = `
pools: {model: {kind: opportunistic}, own: {kind: reserved}, spare: {kind: reserved}, front: {kind: local}}
caps: {rows: 10/s}
endpoints: {home: {max_added_wait: 5ms}}
plans:
  a: {service: Feed, uses: {model: 1ms, own: 1ms}, draws: {rows: 1}}
  b: {service: ads, uses: {model: 1ms}}
services:
  feed: {shares: {model: 60%}, endpoints: {Home: {max_added_wait: 9ms}}}
`

func TestEachServiceSeesItsOwnPartOfTheConfiguration(t *testing.T) {
	cfg, err := Parse([]byte(twoServices))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, own := range cfg.ByService() {
		got = append(got, fmt.Sprint(own.Services[0].Name, ":", len(own.Plans), len(own.Pools), len(own.Caps), own.Endpoint("home").MaxAddedWait))
	}
	if want := []string{":0 2 0 5ms", "ads:1 1 0 5ms", "feed:1 2 1 9ms"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if lines := Changes([]byte(twoServices), []byte(strings.Replace(twoServices, "60%", "70%", 1))); !slices.Equal(lines, []string{"~ services.feed.shares.model: 60% -> 70%"}) {
		t.Errorf("the changes are %q", lines)
	}
}

func TestFaultsInServicesAreNamed(t *testing.T) {
	var many strings.Builder
	for i := range 16 {
		fmt.Fprintf(&many, "  p%d: {service: ads, uses: {model: 1ms}}\n", i)
	}
	for _, c := range [][3]string{
		{"  feed: {", "  fed: {", "line 9: services.fed: no plan has `service: fed`"},
		{"{model: 60%}", "{other: 60%}", `there is no "other" under pools or caps`},
		{"{model: 60%}", "{front: 60%}", "has no shares"},
		{"services:\n", "services:\n  ads: {shares: {Model: 41%}}\n", "add up to more than 100%"},
		{"plans:\n", "plans:\n" + many.String(), "there are 17, and the limit is 16 for the service ads"},
	} {
		if _, err := Parse([]byte(strings.Replace(twoServices, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("got %v, want %q", err, c[2])
		}
	}
}
