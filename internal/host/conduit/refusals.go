package conduit

import (
	"net/http"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"github.com/lanternfeed/ebb/internal/host/ration"
)

// OutcomeOf tells the answers of a full server from the rest, by an HTTP status and whether the connection closes.
func OutcomeOf(status int, closes bool) ration.Outcome {
	switch {
	case status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable:
		return ration.Served
	case closes:
		return ration.TurnedAway
	}
	return ration.Refused
}

// refusals reads along with the headers of HTTP/2 responses, for those of a server that is full.
type refusals struct {
	decoder BlockDecoder
	// found is set by a field of the present block. Once lost, the decoder is out of step for good.
	found, lost bool
}

func newRefusals() *refusals {
	r := new(refusals)
	r.decoder.Decoder = hpack.NewDecoder(initialTableSize, func(f hpack.HeaderField) {
		switch f.Name {
		case ":status":
			status, _ := strconv.Atoi(f.Value)
			r.found = r.found || OutcomeOf(status, false) != ration.Served
		case "grpc-status":
			code, _ := strconv.Atoi(f.Value)
			r.found = r.found || code == int(codes.ResourceExhausted) || code == int(codes.Unavailable)
		}
	})
	r.decoder.SetAllowedMaxDynamicTableSize(maxUnit)
	r.decoder.SetMaxStringLength(maxUnit)
	return r
}

// ends reports whether the frame at the parser's place completes a refusal. It does not move past the frame.
func (r *refusals) ends(t *tap, f http2.FrameHeader) bool {
	if r.lost || f.Type != http2.FrameHeaders && f.Type != http2.FrameContinuation {
		return false
	}
	frame, err := t.peek(frameHeaderSize + int(f.Length))
	if r.lost = err != nil; r.lost {
		return false
	}
	fragment, ok := fragmentOf(f, frame[frameHeaderSize:])
	if _, err = r.decoder.Write(fragment); !ok || err != nil || !f.Flags.Has(http2.FlagHeadersEndHeaders) {
		r.lost = !ok || err != nil
		return false
	}
	found := r.found
	r.found, r.lost = false, r.decoder.Close() != nil
	return found
}
