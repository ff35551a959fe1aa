package conduit

import (
	"bytes"
	"errors"
	"slices"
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

// headerFilter edits the headers of a caller's HTTP/2. Blocks pass as they are until one
// is changed. From then on the backend's compression table no longer matches the caller's, so
// every block is written anew, with no table.
type headerFilter struct {
	decoder    BlockDecoder
	read, kept []hpack.HeaderField // the current block, before and after edit
	size       int
	edit       func([]hpack.HeaderField) []hpack.HeaderField

	encoder *hpack.Encoder // nil while blocks pass as they are
	block   bytes.Buffer
}

// newHeaderFilter's edit may change the slice that it is given.
func newHeaderFilter(edit func([]hpack.HeaderField) []hpack.HeaderField) *headerFilter {
	h := &headerFilter{edit: edit}
	h.decoder.Decoder = hpack.NewDecoder(initialTableSize, func(f hpack.HeaderField) {
		if h.size += int(f.Size()); h.size <= maxBlock {
			h.read = append(h.read, f)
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
	if h.kept = h.edit(append(h.kept[:0], h.read...)); h.encoder == nil && !slices.Equal(h.kept, h.read) {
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

// decode reads a block into read, and returns the length of its frames.
func (h *headerFilter) decode(t *tap, f http2.FrameHeader) (length int, err error) {
	h.read, h.size = h.read[:0], 0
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

// ForBackend takes Ebb's fields out of a caller's, in place. If the caller's TLS has been taken off, it
// changes the scheme too, since some servers refuse one that is not their connection's.
func ForBackend(fields []hpack.HeaderField, secure bool) []hpack.HeaderField {
	for i, f := range fields {
		if secure && f.Name == ":scheme" && f.Value == "https" {
			fields[i].Value = "http"
		}
	}
	return slices.DeleteFunc(fields, func(f hpack.HeaderField) bool {
		return len(f.Name) >= len(ownPrefix) && strings.EqualFold(f.Name[:len(ownPrefix)], ownPrefix)
	})
}
