package raftlog

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ledgerFrame holds a batch of 200 outcomes of 0 or 1, as the ledger encodes it.
func ledgerFrame() *pb.QuorumFrame {
	var batch block.Block
	for i := range uint64(200) {
		batch.Add(&uplift.Record{HasOutcome: true, Outcome: float64(i % 2), Assignment: token.Assignment{
			ID: token.ID{Source: 7, Seq: i}, Issued: 1_700_000_000, User: i * 0x9e3779b9, Plan: "heavy", Probability: 0.5, SampleRate: 1,
		}})
	}
	return &pb.QuorumFrame{Term: 2, PrevTerm: 2, PrevIndex: 5, Entries: []*pb.QuorumEntry{{Term: 2, Data: batch.AppendTo(nil)}}}
}

// framed puts a header that fits before body.
func framed(body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), checksum(body)), body...)
}

func TestMendRestoresABitOfWhatTheLedgerWrites(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for name, sound := range map[string][]byte{
		"with a second checksum": must(AppendFrame(nil, ledgerFrame())),
		"as 48a21cb writes it":   framed(must(proto.Marshal(ledgerFrame()))),
	} {
		if !bytes.Contains(sound, make([]byte, 512)) {
			t.Fatal("the frame has no run of zeros that looks like an unwritten sector")
		}
		for range 200 {
			damaged, bit := slices.Clone(sound), rng.IntN(8*len(sound))
			damaged[bit/8] ^= 1 << (bit % 8)
			if mended, _ := mendFrames(damaged); mended != 1 || !bytes.Equal(damaged, sound) {
				t.Fatalf("%s: bit %d was not put back", name, bit)
			}
		}
	}
}

func TestMendLeavesWorseDamageThatPassesForOneBit(t *testing.T) {
	body := must(AppendFrame(nil, ledgerFrame()))[headerSize:]
	clear(body[100:612])
	damaged := framed(body) // as if the lost sector happened to leave the first checksum one bit off
	damaged[len(damaged)/2] ^= 1
	if mended, sound := mendFrames(damaged); mended != 0 || sound != 0 {
		t.Errorf("%d frames were mended, and %d bytes pass for whole", mended, sound)
	}
}
