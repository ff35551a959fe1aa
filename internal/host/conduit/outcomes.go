package conduit

import (
	"net/http"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"github.com/lanternfeed/ebb/internal/host/ration"
)

// OutcomeOf tells how a server has ended a call, by an HTTP status and whether the connection closes.
func OutcomeOf(status int, closes bool) ration.Outcome {
	switch refuses := status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable; {
	case !refuses && status >= http.StatusInternalServerError:
		return ration.Unknown
	case !refuses:
		return ration.Served
	case closes:
		return ration.TurnedAway
	}
	return ration.Refused
}

// outcomeOfCode is OutcomeOf for a gRPC status.
func outcomeOfCode(code int) ration.Outcome {
	switch code {
	case int(codes.OK):
		return ration.Served
	case int(codes.ResourceExhausted), int(codes.Unavailable):
		return ration.Refused
	}
	return ration.Unknown
}

// failures reads along with the headers of HTTP/2 responses, for those of calls that were not served.
type failures struct {
	decoder BlockDecoder
	// found is set by a field of the present block. Once lost, the decoder is out of step for good.
	found ration.Outcome
	lost  bool
}

func newFailures() *failures {
	r := &failures{found: ration.Served}
	r.decoder.Decoder = hpack.NewDecoder(initialTableSize, func(f hpack.HeaderField) {
		if r.found != ration.Served || f.Name != ":status" && f.Name != "grpc-status" {
			return
		}
		if n, _ := strconv.Atoi(f.Value); f.Name == ":status" {
			r.found = OutcomeOf(n, false)
		} else {
			r.found = outcomeOfCode(n)
		}
	})
	r.decoder.SetAllowedMaxDynamicTableSize(maxUnit)
	r.decoder.SetMaxStringLength(maxUnit)
	return r
}

// read returns Served unless the frame at the parser's place completes a failure's headers. It does not move past the frame.
func (r *failures) read(t *tap, f http2.FrameHeader) ration.Outcome {
	if r.lost || f.Type != http2.FrameHeaders && f.Type != http2.FrameContinuation {
		return ration.Served
	}
	frame, err := t.peek(frameHeaderSize + int(f.Length))
	if r.lost = err != nil; r.lost {
		return ration.Served
	}
	fragment, ok := fragmentOf(f, frame[frameHeaderSize:])
	if _, err = r.decoder.Write(fragment); !ok || err != nil || !f.Flags.Has(http2.FlagHeadersEndHeaders) {
		r.lost = !ok || err != nil
		return ration.Served
	}
	found := r.found
	r.found, r.lost = ration.Served, r.decoder.Close() != nil
	return found
}
