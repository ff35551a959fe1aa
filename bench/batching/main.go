// Batching measures the value that Ebb gets from the recommender's batching model server, for several settings of --slots.
// The server, the proxy and the model are processes of their own. bench/batching/run sets it up.
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
)

// rowBytes is the size of a user's or an item's features.
const rowBytes = 33 * 4

var flags struct {
	Rate    float64       `default:"600" help:"Requests a second."`
	Rows    float64       `default:"500" help:"Candidates in a request of size 1."`
	WarmUp  time.Duration `default:"15s"`
	Measure time.Duration `default:"15s"`
	Seed    uint64
}

type tally struct {
	sync.Mutex
	value   float64
	reasons map[string]int
}

func main() {
	kong.Parse(&flags)
	cfg := ebb.FromEnv()
	cfg.Logger = slog.New(slog.DiscardHandler)
	client, err := ebb.New(cfg)
	if err != nil {
		log.Fatal(err)
	}
	random, sum := rand.New(rand.NewPCG(flags.Seed, 0)), tally{reasons: map[string]int{}}
	lognormal := func(sigma float64) float64 { return math.Exp(sigma*random.NormFloat64() - sigma*sigma/2) }
	var requests sync.WaitGroup
	for began, at := time.Now(), time.Duration(0); at < flags.WarmUp+flags.Measure; at += time.Duration(random.ExpFloat64() / flags.Rate * 1e9) {
		time.Sleep(time.Until(began.Add(at)))
		size, value, takes := lognormal(0.45), lognormal(0.8), time.Duration(lognormal(0.4)*float64(25*time.Millisecond))
		requests.Go(func() {
			res := request(client, size, value, takes)
			if at < flags.WarmUp {
				return
			}
			sum.Lock()
			defer sum.Unlock()
			if sum.reasons[fmt.Sprint(res.Reason)]++; res.Value {
				sum.value += value
			}
		})
	}
	requests.Wait()
	fmt.Fprintf(os.Stdout, "%.0f value/s %v\n", sum.value/flags.Measure.Seconds(), sum.reasons)
}

func request(client *ebb.Client, size, value float64, takes time.Duration) ebb.Result[bool] {
	baseline := func(context.Context) (bool, error) {
		time.Sleep(takes)
		return false, nil
	}
	heavy := func(ctx context.Context) (bool, error) {
		_, err := ebb.Split(ctx, 4, func(ctx context.Context, _, parts int) (bool, error) {
			return true, score(ctx, 1+int(size*flags.Rows)/parts)
		})
		return true, err
	}
	req := ebb.Request{Endpoint: "home", User: fmt.Sprint(rand.Int()), Size: size, Hints: []ebb.Hint{{Plan: "heavy", Value: value}}}
	res, _ := ebb.Do(context.Background(), client, req, baseline, ebb.Plans[bool]{"heavy": heavy})
	return res
}

// score stands in for generated code: a BytesValue has the first field of both of ranker.proto's messages.
func score(ctx context.Context, rows int) error {
	in, out := wrapperspb.Bytes(make([]byte, rowBytes)), new(wrapperspb.BytesValue)
	in.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 2, protowire.BytesType), make([]byte, rows*rowBytes)))
	if err := ebb.Stage(ctx, "spare").Invoke(ctx, "/recommender.Ranker/Score", in, out); err != nil {
		return err
	}
	if len(out.Value) != 4*rows {
		log.Fatalf("%d bytes of scores for %d rows", len(out.Value), rows)
	}
	return nil
}
