package fanout

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAClientGetsOnlyItsOwnZonesPrices(t *testing.T) {
	at := func(price float64) []*ebbv1.PoolTerms { return []*ebbv1.PoolTerms{{Name: "p", Price: price}} }
	whole, _ := proto.Marshal(&ebbv1.Terms{Serial: 7, Pools: at(2), Zones: []*ebbv1.ZoneTerms{{Name: "a", Pools: at(1)}, {Name: "b", Pools: at(3)}}})
	zoned := zonedTerms{whole: whole}
	for zone, price := range map[string]float64{"a": 1, "b": 3, "new": 2} {
		got := new(ebbv1.Terms)
		if err := proto.Unmarshal(zoned.in(zone), got); err != nil || !proto.Equal(got, &ebbv1.Terms{Serial: 7, Pools: at(price)}) {
			t.Errorf("zone %s gets %v: %v", zone, got, err)
		}
	}
}
