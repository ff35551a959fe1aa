package front

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// stream is the answer to one HTTP/2 request, on its way to the caller. Everything here needs the pair's lock.
type stream struct {
	id     uint32
	state  streamState
	window int64 // what the caller will take
	queue  []piece
	// answered is whether the backend has sent a whole answer.
	answered bool

	call *call
	// heard is how far baseline's answer has come in a race, and news takes each change of it.
	heard progress
	news  chan progress
	// cancel ends the race's plan and its hold. So does hangUp, for a caller that has left.
	hangUp, cancel context.CancelFunc
	released       bool
	silence        *time.Timer // see limitSilence
	// held is the data that has come in the race, and advanced the window that the backend has had ahead of the caller's.
	held, advanced int64
	head           http.Header // baseline's
	verdict        verdict     // its labels are cleared once they are sent
}

type streamState int

const (
	passing    streamState = iota // the queue leaves as the caller has room
	collecting                    // a call's request is arriving
	racing                        // the queue is held for the verdict
	gone
)

// piece is a frame of an answer.
type piece struct {
	kind   http2.FrameType
	fields []hpack.HeaderField
	data   []byte
	owed   bool // data came out of the backend's window
	code   http2.ErrCode
	end    bool
}

func (p piece) informational() bool { return statusOf(p.fields)/100 == 1 }

func (s *stream) pass(why error) { s.state, s.verdict, s.call = passing, passed(why), nil }

// take is given each piece of baseline's answer. Its data is only lent.
func (h *http2Pair) take(id uint32, p piece) {
	s := h.streams[id]
	if s == nil {
		h.refund(0, len(p.data))
		return
	}
	s.answered, h.backendSpoke = s.answered || p.end, time.Now()
	switch {
	case p.informational():
		h.toCaller.writeHeaders(http2.HeadersFrameParam{StreamID: s.id, EndStream: p.end}, p.fields)
		return
	case s.state == collecting:
		s.pass(errNotUnary)
	case s.state == racing:
		h.hold(s, &p)
	}
	if p.kind == http2.FrameRSTStream && !s.answered && s.state == passing {
		h.drop(s) // What is queued lacks window, and the reset must not wait for any.
	}
	s.queue = append(s.queue, p)
	if h.pump(s); len(s.queue) > 0 {
		last := &s.queue[len(s.queue)-1]
		last.data = bytes.Clone(last.data)
	}
}

func (h *http2Pair) settle(s *stream, v verdict) {
	if s.silence != nil {
		s.silence.Stop()
	}
	if s.state == gone {
		return
	}
	h.changed.Broadcast()
	if s.verdict = v; v.enhanced == nil {
		s.state = passing
		if i := slices.IndexFunc(s.queue, isReset); i >= 0 && !s.answered {
			reset := s.queue[i]
			h.pumpLate(s)
			h.take(s.id, reset)
		}
		h.pumpLate(s)
		return
	}
	h.enhance(s)
}

// over reports whether the backend has ended the stream, well or badly.
func (s *stream) over() bool { return s.answered || slices.ContainsFunc(s.queue, isReset) }

func isReset(p piece) bool { return p.kind == http2.FrameRSTStream }

func (h *http2Pair) enhance(s *stream) {
	a := s.verdict.enhanced
	head := []hpack.HeaderField{{Name: ":status", Value: strconv.Itoa(a.status)}}
	if !s.call.isGRPC() && a.status != http.StatusNoContent {
		a.header.Set("Content-Length", strconv.Itoa(len(a.body)))
	}
	s.queue = []piece{{kind: http2.FrameHeaders, fields: appendFields(head, a.header)}}
	if len(a.body) > 0 {
		s.queue = append(s.queue, piece{kind: http2.FrameData, data: a.body})
	}
	if len(a.trailer) > 0 {
		s.queue = append(s.queue, piece{kind: http2.FrameHeaders, fields: appendFields(nil, a.trailer)})
	}
	s.queue[len(s.queue)-1].end, s.state = true, passing
	h.pumpLate(s)
}

func appendFields(fields []hpack.HeaderField, header http.Header) []hpack.HeaderField {
	for name, values := range header {
		for _, value := range values {
			// HTTP/1 drops the blanks around a value, and HTTP/2 forbids them.
			fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: strings.Trim(value, " \t")})
		}
	}
	return fields
}

// pump sends as much of a stream's queue as the caller has room for.
func (h *http2Pair) pump(s *stream) {
	if s.state != passing {
		return
	}
	for ; len(s.queue) > 0; s.queue = s.queue[1:] {
		switch p := &s.queue[0]; p.kind {
		case http2.FrameHeaders:
			h.toCaller.writeHeaders(http2.HeadersFrameParam{StreamID: s.id, EndStream: p.end}, s.labelled(p.fields, h.fieldBytes))
		case http2.FrameData:
			if !h.writeData(s, p) {
				h.starved[s] = struct{}{}
				return
			}
		default:
			_ = h.toCaller.WriteRSTStream(s.id, p.code)
			s.answered = true
		}
	}
	if delete(h.starved, s); s.answered {
		h.forget(s)
	}
}

// pumpLate is pump for a queue that has waited.
func (h *http2Pair) pumpLate(s *stream) {
	if len(s.queue) > 0 {
		h.delayed = time.Now()
		h.pump(s)
	}
}

func (h *http2Pair) feedStarved() {
	for s := range h.starved {
		if h.window <= 0 {
			return
		}
		h.pumpLate(s)
	}
}

// labelled puts the verdict's labels on the first headers, in place of any Ebb headers of the backend's.
func (s *stream) labelled(fields []hpack.HeaderField, fieldBytes int) []hpack.HeaderField {
	if s.verdict.labels == nil {
		return fields
	}
	fields = withoutEbbFields(fields)
	for _, l := range s.verdict.labelsFor(headerOf(fields), fieldBytes) {
		// Each token is new, and would only push useful fields out of the table.
		fields = append(fields, hpack.HeaderField{Name: strings.ToLower(l.name), Value: l.value, Sensitive: l.name == tokenHeader})
	}
	s.verdict = verdict{}
	return fields
}

// writeData takes what it sends off p, and reports whether that was all.
func (h *http2Pair) writeData(s *stream, p *piece) bool {
	for {
		n := int(max(0, min(int64(len(p.data)), maxFrame, s.window, h.window)))
		last := n == len(p.data)
		if n == 0 && !last {
			return false
		}
		_ = h.toCaller.WriteData(s.id, p.end && last, p.data[:n])
		p.data, s.window, h.window = p.data[n:], s.window-int64(n), h.window-int64(n)
		if p.owed {
			h.refund(0, n)
		}
		if last {
			return true
		}
	}
}

// refund gives the backend back n bytes of the connection's window, and of a stream's unless id is 0.
func (h *http2Pair) refund(id uint32, n int) {
	if id != 0 && n > 0 {
		_ = h.toBackend.WriteWindowUpdate(id, uint32(n))
	}
	if h.credit += n; h.credit >= creditBatch {
		_ = h.toBackend.WriteWindowUpdate(0, uint32(h.credit))
		h.credit = 0
	}
}

// drop empties a stream's queue.
func (h *http2Pair) drop(s *stream) {
	for _, p := range s.queue {
		if p.owed {
			h.refund(0, len(p.data))
		}
	}
	s.queue = nil
}

// forget ends a stream, however far it had come.
func (h *http2Pair) forget(s *stream) {
	if s.state == racing {
		s.hangUp()
		s.report(failed)
		s.release()
	}
	h.drop(s)
	s.state = gone
	if delete(h.streams, s.id); len(h.streams) > 0 {
		h.overlapped = time.Now()
	}
	delete(h.starved, s)
	h.inHand.Add(-1)
	h.changed.Broadcast()
	h.sendAway()
}
