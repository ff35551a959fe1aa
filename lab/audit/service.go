package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"time"

	"google.golang.org/protobuf/types/known/anypb"
)

// The audited service sums a hash over a request's items. Each plan adds further
// stages to baseline's sum, so a reply with any part missing, doubled or taken
// from another request has the wrong value.
const (
	items    = 12
	maxParts = 4 // Every number of parts up to this divides the items evenly.
	itemCost = 40 * time.Microsecond
	deadline = 100 * time.Millisecond
	// cappedStage draws one unit of the cap for each item.
	cappedStage = "fetch"
	// shardedStage gives another sum on each shard.
	shardedStage = "lookup"
	// chainedPlan hands each stage's sum to the next with ebb.Chain.
	chainedPlan = "chained"
)

var stagesOf = map[string][]string{"heavy": {"score"}, "deep": {cappedStage, "score"}, chainedPlan: {shardedStage, "score"}}

// sizeOf makes some requests large enough to be split. None of them has the capped stage.
func sizeOf(id uint64) int {
	if id%21 == 0 {
		return 16
	}
	return 1
}

func shardOf(id uint64) string { return []string{"a", "b"}[id/4%2] }

// onShard is what a stage is called once a shard has run it.
func onShard(stage, shard string) string {
	if stage != shardedStage {
		return stage
	}
	return stage + "@" + shard
}

type capFlag struct {
	Cap float64 `default:"1200" help:"The cap, in items a second."`
}

func (f capFlag) config() string {
	return fmt.Sprintf(`pools:
  store: {kind: reserved}
  index: {kind: reserved, sharded: true}
  model: {kind: opportunistic}
plans:
  heavy:
    mode: live
    stages:
      - {name: score, pool: model, cost: %[1]v}
  deep:
    mode: live
    stages:
      - {name: fetch, pool: store, cost: %[1]v, draws: {items: %[2]d}}
      - {name: score, pool: model, cost: %[1]v}
  chained:
    mode: live
    stages:
      - {name: lookup, pool: index, cost: %[1]v}
      - {name: score, pool: model, cost: %[1]v}
caps: {items: %[3]v/s}
`, items*itemCost, items, f.Cap)
}

// part is the items from Low up to High, in one stage of one request.
type part struct {
	ID        uint64
	Stage     string
	Low, High int
}

func (p part) sum() (total uint32) {
	for item := p.Low; item < p.High; item++ {
		h := crc32.ChecksumIEEE(fmt.Append(nil, p.ID, p.Stage, item))
		total += h * (h>>15 | 1)
	}
	return total
}

// A call is an Any with its part as the name. Its value, and that of the BytesValue
// that answers it, is the sum so far, which a chain carries from the one to the other.
const method, carried = "/audit/Sum", "value"

func (p part) call() *anypb.Any {
	name, _ := json.Marshal(p)
	return &anypb.Any{TypeUrl: string(name)}
}

// sumIn takes a missing value for zero.
func sumIn(value []byte) (sum uint32) {
	_, _ = binary.Decode(value, binary.BigEndian, &sum)
	return sum
}

func wholeStage(id uint64, stage string) uint32 { return part{id, stage, 0, items}.sum() }

// An outcome is a gain in halves, with the request's id in its low bits. So a
// row of the ledger names its request, and tokens need never be read.
const (
	idBits  = 40
	seqBits = 28
)

func outcomeOf(id uint64, gain float64) float64 { return gain + float64(id)/(1<<idBits) }

func requestOf(outcome float64) uint64 { return uint64(outcome*(1<<idBits)) % (1 << (idBits - 1)) }
