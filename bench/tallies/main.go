// Command tallies fills a running ledger with made-up records of the last days, to time reports on.
//
// Segments are uneven, most outcomes take seconds and a few take hours, a new model is rolled out
// every few days, and notices are lost for a while.
package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const day = 24 * 3600

var key = []byte("a key for this benchmark only")

type options struct {
	Ledger   []string `arg:"" help:"The addresses of ledger nodes."`
	Live     bool     `help:"Send signed tokens, as relays do, instead of restoring. They must be under 7 days old."`
	Records  int      `default:"100000000" help:"About how many notices and outcomes to add."`
	Days     float64  `default:"14"`
	Segments int      `default:"8"`
	Clients  int      `default:"1000"`
	Outage   int64    `default:"600" help:"For how many seconds notices are lost."`
	Seed     uint64   `default:"1"`
}

func main() {
	var o options
	cli := kong.Parse(&o)
	client, err := ledgerclient.New(ledgerclient.Config{Addrs: o.Ledger, Key: func() []byte { return key }})
	cli.FatalIfErrorf(err)
	if o.Live {
		cli.FatalIfErrorf(o.makeUp(func(_ *pb.ScanPart, rows *block.Block) error { return record(client, rows) }))
		return
	}
	done, err := client.RestoreParts(context.Background(), o.makeUp)
	cli.FatalIfErrorf(err)
	fmt.Println("added", done.Added, "records")
}

func record(client *ledgerclient.Client, rows *block.Block) error {
	var entries []*pb.LedgerEntry
	signer := token.NewSigner(key)
	_ = rows.Each(func(r *uplift.Record) error {
		if entries = append(entries, &pb.LedgerEntry{Token: signer.Sign(r.Assignment)}); r.HasOutcome {
			entries[len(entries)-1].Outcome = new(r.Outcome)
		}
		return nil
	})
	for batch := range slices.Chunk(entries, ledgerclient.MaxBatch) {
		statuses, err := client.Append(context.Background(), batch)
		for _, s := range statuses {
			err = cmp.Or(err, ledgerclient.Refusal(s))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (o *options) makeUp(give func(*pb.ScanPart, *block.Block) error) error {
	world, kinds := upliftest.NewWorld(o.Seed), upliftest.Drift(0)
	world.Users, world.Sticky, world.Missing = 10_000_000, 0.02, 0
	random, segments, ids := world.Rand, make([]upliftest.Segment, o.Segments), make([]token.ID, o.Clients)
	for i := range segments {
		segments[i] = kinds[i%len(kinds)]
		segments[i].Name = fmt.Sprint("segment", i)
	}
	for i := range ids {
		ids[i].Source = random.Uint64() >> 1
	}
	seconds, due := int64(o.Days*day), map[int64][]uplift.Record{}
	start, lost := time.Now().Unix()-seconds, seconds/1200*600
	var rows block.Block
	for at := range seconds {
		rate := float64(o.Records) / 2 / float64(seconds) * (1 + 0.6*math.Sin(2*math.Pi*float64(at)/day))
		for range int(rate + random.Float64()) {
			r, id := world.Request(&segments[random.IntN(1+random.IntN(len(segments)))]).Record, &ids[random.IntN(len(ids))]
			id.Seq++
			if r.ID, r.Issued, r.Version = *id, start+at, "v1"; r.Delivered {
				r.Served = fmt.Sprint("m", (at+random.Int64N(1800))/(5*day))
			}
			delay := 30 * random.ExpFloat64()
			if random.IntN(50) == 0 {
				delay = 6 * 3600 * random.Float64()
			}
			due[at+int64(delay)] = append(due[at+int64(delay)], r)
			if r.HasOutcome, r.Outcome = false, 0; at < lost || at >= lost+o.Outage {
				rows.Add(&r)
			}
		}
		for i := range due[at] {
			rows.Add(&due[at][i])
		}
		if delete(due, at); len(rows.Rows) > 16_000 {
			if err := give(new(pb.ScanPart), &rows); err != nil {
				return err
			}
			rows.Reset()
		}
	}
	return give(new(pb.ScanPart), &rows)
}
