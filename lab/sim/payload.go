package sim

import (
	"encoding/binary"
	"math"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// payload is all that a worker needs to know of one call of extra work.
type payload struct {
	request    uint64
	plan       scenario.Plan
	stage      scenario.Stage
	size       float64
	candidates int
	part       int // from 1
}

// wholeReply is an answer that is of use. Any other is empty.
var wholeReply = []byte{1}

func (p payload) encode() []byte {
	b := make([]byte, 0, 27)
	for _, word := range [...]uint64{p.request, math.Float64bits(p.size), uint64(p.candidates)} {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return append(b, byte(p.plan), byte(p.stage), byte(p.part))
}

func decodePayload(b []byte) payload {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
	return payload{request: word(0), size: math.Float64frombits(word(1)), candidates: int(word(2)), plan: scenario.Plan(b[24]), stage: scenario.Stage(b[25]), part: int(b[26])}
}
