package peer

import (
	"bytes"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client/choose"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// compiledTerms is immutable.
type compiledTerms struct {
	encoded  []byte
	compiled *choose.Compiled
	err      error
}

// recent lets the clients in one process share the work and memory of compiling
// terms, which are the same for all. Relays may be a few versions apart.
var recent struct {
	slots [4]atomic.Pointer[compiledTerms]
	next  atomic.Uint32
}

// compile returns held, which may be nil, if that is already these terms.
func compile(encoded []byte, held *compiledTerms) *compiledTerms {
	if held != nil && bytes.Equal(held.encoded, encoded) {
		return held
	}
	for i := range recent.slots {
		if t := recent.slots[i].Load(); t != nil && bytes.Equal(t.encoded, encoded) {
			return t
		}
	}
	t := &compiledTerms{encoded: encoded}
	var terms ebbv1.Terms
	if t.err = proto.Unmarshal(encoded, &terms); t.err == nil {
		t.compiled = choose.Compile(&terms)
	}
	recent.slots[int(recent.next.Add(1))%len(recent.slots)].Store(t)
	return t
}
