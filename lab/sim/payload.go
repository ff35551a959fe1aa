package sim

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// payload is all that a worker needs to know of one call of extra work.
type payload struct {
	request uint64
	plan    scenario.Plan
	stage   scenario.Stage
	// cost is its CPU before any fault.
	cost float64
	// candidates is what it draws from the cap.
	candidates       int
	part             int // from 1
	bulk, replyBytes int
}

const (
	payloadHead = 31
	// rankingBytes is the answer to an inference call.
	rankingBytes = 100
	// slabBytes leaves room for the heads of some thousand calls.
	slabBytes = 64 << 10
)

// slab makes calls that are as long as real ones, which the shipped code can see, without
// the memory for them. Only a call's head means anything, and the next one's lies in its body.
type slab struct{ free []byte }

func (s *slab) encode(p payload, length int) []byte {
	if length = max(length, payloadHead); len(s.free) < length {
		s.free = make([]byte, 2*length+slabBytes)
	}
	call := s.free[:length:length]
	b := binary.LittleEndian.AppendUint64(call[:0], p.request)
	b = binary.LittleEndian.AppendUint64(b, math.Float64bits(p.cost))
	for _, n := range [...]int{p.candidates, p.bulk, p.replyBytes} {
		b = binary.LittleEndian.AppendUint32(b, uint32(n))
	}
	s.free = s.free[len(append(b, byte(p.plan), byte(p.stage), byte(p.part))):]
	return call
}

func decodePayload(b []byte) payload {
	count := func(i int) int { return int(binary.LittleEndian.Uint32(b[16+4*i:])) }
	return payload{
		request: binary.LittleEndian.Uint64(b), cost: math.Float64frombits(binary.LittleEndian.Uint64(b[8:])),
		candidates: count(0), bulk: count(1), replyBytes: count(2),
		plan: scenario.Plan(b[28]), stage: scenario.Stage(b[29]), part: int(b[30]),
	}
}

// replies makes the answers of one zone's hosts. Every byte is the zone, and an answer of no use is empty.
type replies struct {
	zone    int
	longest []byte
}

func (r *replies) of(length int) []byte {
	if length = max(length, 1); len(r.longest) < length {
		r.longest = bytes.Repeat([]byte{byte(r.zone)}, 2*length)
	}
	return r.longest[:length:length]
}
