package choose

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestCompiledChargesDecideAsPricingEachRequestDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		terms := testTerms()
		for _, p := range terms.Pools {
			p.Price, p.Closed, p.Sharded = random.Float64()/4, random.IntN(8) == 0, random.IntN(2) == 0
			for i := range random.IntN(4) {
				p.Shards = append(p.Shards, &pb.ShardTerms{Name: fmt.Sprint(i), Price: random.Float32() / 4, Closed: random.IntN(8) == 0, CutoffTrim: random.Float32()})
			}
		}
		c := leased(terms)
		quick := c.view.Load()
		slow := *quick
		if slow.whole = false; !quick.whole {
			t.Fatal("a client with no news prices each request")
		}
		in, rnd := request(5*random.Float64(), 5*random.Float64(), 5*random.Float64()), random.Uint64()
		in.Shard = fmt.Sprint(random.IntN(4))
		got := c.Decide(begin, &in, rnd)
		c.view.Store(&slow)
		if want := c.Decide(begin, &in, rnd); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v\nwant %+v", got, want)
		}
	}
}

func TestAnIndexFindsEachOfManyNames(t *testing.T) {
	var x index[int]
	for i := range 3 * scanned {
		insert(&x, fmt.Sprint(i), &i)
	}
	for i := range 3 * scanned {
		if got := find(&x, fmt.Sprint(i)); got == nil || *got != i {
			t.Errorf("%d: got %v", i, got)
		}
	}
	if find(&x, "other") != nil {
		t.Error("found a name that was not added")
	}
}
