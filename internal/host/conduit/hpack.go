package conduit

import (
	"bytes"
	"errors"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// These two hold for every peer, whatever its settings.
	initialTableSize = 4096
	leastFrameSize   = 16 << 10

	prioritySize = 5
)

var errOutOfStep = errors.New("a block of headers could not be rewritten")

// headerFilter takes Ebb's headers out of a caller's HTTP/2. Blocks pass as they are until one holds
// such a header. From then on the backend's compression table no longer matches the caller's, so
// every block is written anew, with no table.
type headerFilter struct {
	decoder BlockDecoder
	kept    []hpack.HeaderField // of the current block
	size    int
	changed bool

	encoder *hpack.Encoder // nil while blocks pass as they are
	block   bytes.Buffer
}

// newHeaderFilter also changes the scheme of a caller whose TLS has been taken off.
func newHeaderFilter(secure bool) *headerFilter {
	h := new(headerFilter)
	h.decoder.Decoder = hpack.NewDecoder(initialTableSize, func(f hpack.HeaderField) {
		switch h.size += int(f.Size()); {
		case strings.HasPrefix(f.Name, ownPrefix):
			h.changed = true
		case secure && InPlainText(f) != f:
			h.kept, h.changed = append(h.kept, InPlainText(f)), true
		case h.size <= maxBlock:
			h.kept = append(h.kept, f)
		}
	})
	h.decoder.SetAllowedMaxDynamicTableSize(maxUnit)
	return h
}

// pass moves past a HEADERS frame and its continuations, which t must be holding.
func (h *headerFilter) pass(t *tap, first http2.FrameHeader) error {
	length, err := h.decode(t, first)
	if err != nil {
		return err
	}
	if h.changed && h.encoder == nil {
		h.encoder = hpack.NewEncoder(&h.block)
		h.encoder.SetMaxDynamicTableSize(0)
	}
	if h.encoder == nil {
		t.advance(length)
	} else {
		t.replace(length, h.encode(first))
	}
	return nil
}

// decode reads a block into kept, and returns the length of its frames.
func (h *headerFilter) decode(t *tap, f http2.FrameHeader) (length int, err error) {
	h.kept, h.size = h.kept[:0], 0
	for {
		frames, err := t.peek(length + frameHeaderSize + int(f.Length))
		if err != nil {
			return 0, err
		}
		fragment, ok := fragmentOf(f, frames[length+frameHeaderSize:])
		if _, err := h.decoder.Write(fragment); err != nil || !ok || h.size > maxBlock {
			return 0, errUnreadable
		}
		if length = len(frames); f.Flags.Has(http2.FlagHeadersEndHeaders) {
			break
		}
		if f, err = peekFrameHeader(t, length); err != nil {
			return 0, err
		}
		if f.Type != http2.FrameContinuation {
			return 0, errUnreadable
		}
	}
	if h.decoder.Close() != nil {
		return 0, errUnreadable
	}
	return length, nil
}

// fragmentOf strips a frame's payload of padding and priority.
func fragmentOf(f http2.FrameHeader, payload []byte) (fragment []byte, ok bool) {
	from, to := 0, len(payload)
	if f.Type == http2.FrameHeaders && f.Flags.Has(http2.FlagHeadersPadded) && to > 0 {
		from, to = 1, to-int(payload[0])
	}
	if f.Type == http2.FrameHeaders && f.Flags.Has(http2.FlagHeadersPriority) {
		from += prioritySize
	}
	if from > to {
		return nil, false
	}
	return payload[from:to], true
}

// encode writes to memory, so it meets no errors.
func (h *headerFilter) encode(first http2.FrameHeader) []byte {
	for _, f := range h.kept {
		_ = h.encoder.WriteField(f)
	}
	var frames bytes.Buffer
	out := http2.NewFramer(&frames, nil)
	fragment := h.block.Next(leastFrameSize)
	_ = out.WriteHeaders(http2.HeadersFrameParam{StreamID: first.StreamID, BlockFragment: fragment, EndStream: endsStream(first), EndHeaders: h.block.Len() == 0})
	for h.block.Len() > 0 {
		fragment = h.block.Next(leastFrameSize)
		_ = out.WriteContinuation(first.StreamID, h.block.Len() == 0, fragment)
	}
	return frames.Bytes()
}

// explain rules out copying on blindly once blocks are being rewritten: the backend would misread them.
func (h *headerFilter) explain(err error) error {
	if h.encoder != nil && errors.Is(err, errUnreadable) {
		return errOutOfStep
	}
	return err
}

// InPlainText is a request's field as it should be once TLS has been taken off. Some servers refuse a scheme that is not their connection's.
func InPlainText(f hpack.HeaderField) hpack.HeaderField {
	if f.Name == ":scheme" && f.Value == "https" {
		f.Value = "http"
	}
	return f
}
