package ledger

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Tallies and thinning name blocks by number, so members of two versions must end each block at the same row.
// The digest is what this same test gives in version 0.4, at 8d8512fb. A command that is to act otherwise needs a new number.
func TestEveryCommandFillsTheSameBlocksAsInVersion04(t *testing.T) {
	t.Parallel()
	digest := sha256.New()
	for seed := range uint64(8) {
		random, b := rand.New(rand.NewPCG(seed, 4)), newBare(smallLayout, 4<<20)
		records, now := history(random, historyStart, 1500), time.Hour
		apply := func(proposal []byte) {
			result := b.apply(proposal)
			fmt.Fprintf(digest, "%x %x", result, encode(&b.store.meta))
		}
		rows := func(c command, stamp time.Duration) {
			var some block.Block
			for n := random.IntN(80); n > 0 && len(records) > 0; n, records = n-1, records[1:] {
				some.Add(&records[0])
			}
			apply(some.AppendTo(c.with(uint64(stamp), nil)))
		}
		apply(commandUpgrade.with(0, nil))
		for live := false; len(records) > 0; {
			switch kind := random.IntN(16); kind {
			case 0, 1, 2, 3:
				empty := newEstimators()
				saved := must(empty.encode())
				sum := sha256.Sum256(saved[:len(saved)*min(random.IntN(4), 1)])
				apply(commandUpload.with(0, saved))
				if kind < 2 {
					apply(commandAdopt.with(0, append(be.AppendUint64(nil, random.Uint64N(4)), sum[:]...)))
				} else {
					apply([]command{commandAdoptV1, commandAdoptV2}[kind-2].with(0, sum[:]))
				}
			case 4:
				uses := []*ebbv1.OutcomeUse{{Plan: "deep", Outcome: "complaints", MissingIsZero: true}}
				apply(commandFollow.with(0, must(proto.Marshal(&ebbv1.OutcomeUses{Uses: uses[:random.IntN(2)]}))))
			case 5:
				apply(commandKey.with(0, fmt.Append(nil, random.IntN(20))))
				apply(commandForget.with(historyStart, nil))
				apply(commandThin.with(0, nil))
			case 6:
				if before := historyStart + random.Int64N(600); random.IntN(2) == 0 {
					apply(commandClose.with(uint64(before), nil))
				} else {
					b.prune(before)
				}
			case 7:
				rows(commandAppend, 0)
				live = random.IntN(2) == 0
			default:
				if now += time.Second; live {
					rows(commandAppend, now)
				} else {
					rows(commandRestore, 0)
				}
			}
		}
		must(0, b.db.Close())
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)[:8]); got != "3cfdd78c0df9233c" {
		t.Errorf("the digest is %s", got)
	}
}

func TestDoubtedGainsStayDoubtedThroughARestart(t *testing.T) {
	t.Parallel()
	b, world := newBare(standardLayout, 4<<20), upliftest.NewWorld(2)
	defer b.db.Close()
	world.Holdout, world.Noise = 0.5, 0.5
	var rows block.Block
	for range 1000 {
		r := world.Request(&upliftest.Segment{Name: "helped", Base: 10, Hinted: [3]float64{5}, Uplift: [3]float64{5}}).Record
		rows.Add(&r)
	}
	b.apply(rows.AppendTo(commandAppend.with(uint64(time.Hour), nil)))
	acquitsOnceLoaded := func() bool {
		must(0, b.Load(b.db))
		return slices.ContainsFunc(b.estimator(false).Estimates().Estimates, func(e *ebbv1.Estimate) bool { return e.Low > 0 && !e.Unproven })
	}
	if !acquitsOnceLoaded() {
		t.Fatal("the trial shows no gain")
	}
	if b.apply(commandAdopt.with(0, make([]byte, 8+sha256.Size))); acquitsOnceLoaded() {
		t.Error("the journal brings the gain back")
	}
	if b.apply(commandClose.with(0, nil)); acquitsOnceLoaded() {
		t.Error("a checkpoint brings the gain back")
	}
}
