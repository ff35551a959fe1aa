package renew

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAClientForgetsShardsThatAreLongGone(t *testing.T) {
	var c Client
	const renamings = 1000
	for i := range renamings {
		c.Apply(mono.Time(time.Duration(i)*time.Second), &ebbv1.PeerGrant{Sequence: uint64(i + 1), View: &ebbv1.GateView{Groups: []*ebbv1.GateGroup{
			{Pool: "store", Shard: fmt.Sprint(i - 1)},
			{Pool: "store", Shard: fmt.Sprint(i), Gates: []*ebbv1.GateAddress{{Id: 1}}},
		}}})
	}
	gates, pools := c.Supply()
	if lost := pools[0].LostShards; len(gates) != 1 || len(lost) > 100 || !slices.Contains(lost, fmt.Sprint(renamings-30)) {
		t.Errorf("it has the gates %v, and %d lost shards", gates, len(lost))
	}
}
