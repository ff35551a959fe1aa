package conduit

import (
	"encoding/binary"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/ration"
)

const (
	http2Preface    = http2.ClientPreface
	frameHeaderSize = 9
	streamIDMask    = 1<<31 - 1
)

var http2Protocol = protocol{(*calls).http2Requests, (*calls).http2Responses}

// opensHTTP2 reports whether a server's first four bytes are those of its SETTINGS.
func opensHTTP2(start []byte) bool {
	return start[0] == 0 && http2.FrameType(start[3]) == http2.FrameSettings
}

// peekFrameHeader reads the header of a frame that starts so far ahead.
func peekFrameHeader(t *tap, ahead int) (http2.FrameHeader, error) {
	b, err := t.peek(ahead + frameHeaderSize)
	if err != nil {
		return http2.FrameHeader{}, err
	}
	b = b[ahead:]
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(b) >> 8, Type: http2.FrameType(b[3]), Flags: http2.Flags(b[4]),
		StreamID: binary.BigEndian.Uint32(b[5:]) & streamIDMask,
	}, nil
}

// skipFrame tells arrived of the payload if it is data.
func skipFrame(t *tap, f http2.FrameHeader, arrived func()) error {
	if f.Type != http2.FrameData {
		arrived = func() {}
	}
	t.advance(frameHeaderSize)
	return t.skip(uint64(f.Length), arrived)
}

func endsStream(f http2.FrameHeader) bool {
	return (f.Type == http2.FrameData || f.Type == http2.FrameHeaders) && f.Flags.Has(http2.FlagDataEndStream)
}

func (c *calls) http2Requests(t *tap) (err error) {
	if preface, err := t.peek(len(http2Preface)); err != nil {
		return err
	} else if string(preface) != http2Preface {
		return errUnreadable
	}
	t.advance(len(http2Preface))
	t.limit = maxBlock
	var newest uint32
	headers := newHeaderFilter(func(fields []hpack.HeaderField) []hpack.HeaderField {
		if head := (http2.MetaHeadersFrame{Fields: fields}); head.PseudoValue("path") != "" { // Trailers have none.
			c.route(newest, []byte(head.PseudoValue("method")), []byte(head.PseudoValue("path")))
		}
		return ForBackend(fields, c.secure)
	})
	defer func() { err = headers.explain(err) }()
	t.hold = func([]byte) bool { return true } // Only a part of a frame's header, or of a block of headers, is ever unparsed.
	for {
		f, err := peekFrameHeader(t, 0)
		if err != nil {
			return err
		}
		if f.Type == http2.FrameHeaders {
			if f.StreamID > newest {
				newest = f.StreamID
				c.begin(newest, ordinary)
			}
			err = headers.pass(t, f)
		} else {
			err = skipFrame(t, f, c.get(f.StreamID).Asked)
		}
		if err != nil {
			return err
		}
		if f.Type == http2.FrameRSTStream {
			c.take(f.StreamID).cut((*busy.Call).Abandon)
		} else if endsStream(f) {
			c.get(f.StreamID).AskedAll()
		}
	}
}

func (c *calls) http2Responses(t *tap) error {
	for failures := newFailures(); ; {
		f, err := peekFrameHeader(t, 0)
		if err != nil {
			return err
		}
		if c.protocol.Load() == &opaque {
			return errUnreadable
		}
		if f.Type == http2.FrameGoAway && f.Length >= 4 {
			b, err := t.peek(frameHeaderSize + 4)
			if err != nil {
				return err
			}
			c.dropAbove(binary.BigEndian.Uint32(b[frameHeaderSize:]) & streamIDMask)
		}
		if c.headroom != nil {
			if outcome := failures.read(t, f); outcome != ration.Served {
				c.judge(f.StreamID, outcome)
			}
		}
		switch err := skipFrame(t, f, c.get(f.StreamID).Answered); {
		case err != nil:
			return err
		case f.Type == http2.FrameRSTStream:
			c.take(f.StreamID).cut((*busy.Call).Drop)
		case endsStream(f):
			c.take(f.StreamID).finish(ration.Served)
		}
	}
}
