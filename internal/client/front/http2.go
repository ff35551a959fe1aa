package front

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

const (
	// backendWindow bounds the answers' data that one connection holds.
	backendWindow = 32 << 20
	// creditBatch is how much of that window is given back at a time.
	creditBatch = 1 << 20
	// pingEcho is how long after a delayed frame the caller's pings are answered here.
	pingEcho = time.Second
	// leaveWithin is how long a caller has to hear a first GOAWAY, before one that is final.
	leaveWithin = 250 * time.Millisecond
)

// http2Pair joins two HTTP/2 connections frame by frame, with the same stream numbers on both.
//
// Settings, resets, GOAWAY and each stream's window go end to end. Headers are changed, and answers held
// and replaced, so two things that all streams share cannot: the front compresses headers anew, and
// keeps the connection's window for answers itself, on each side.
type http2Pair struct {
	*pair
	mu                  sync.Mutex
	toCaller, toBackend *frameWriter

	streams map[uint32]*stream
	starved map[*stream]struct{} // have data that waits for window
	// uploads are the streams whose requests have yet to end, whether or not their answers have.
	uploads map[uint32]struct{}
	changed sync.Cond // a stream has been settled or has gone, or the caller has
	// newest is the caller's last stream, and served the last that the backend will serve.
	newest, served uint32

	window       int64 // what the caller will take
	streamWindow int64 // a new stream's
	credit       int   // owed to the backend
	// unacked are the caller's settings, which bind from the backend's acknowledgement on.
	unacked [][]http2.Setting
	// backendUnacked are the backend's, which bind from the caller's.
	backendUnacked [][]http2.Setting
	streamLimit    int64     // the backend's
	fieldBytes     int       // the most that the caller takes of a block of headers
	backendSpoke   time.Time // when it last sent a piece of an answer
	delayed        time.Time // when the caller was last sent a frame that had waited

	// ready are the races that start once baseline has been sent.
	ready []func()

	callerGreeted, backendGreeted, callerGone, backendGone bool
	// dismissed is set once the caller has had a final GOAWAY from the front.
	dismissed, carriesGRPC bool
	// urgency rises once the caller should be sent away, and sentAway is closed once that is done.
	urgency  urgency
	sentAway chan struct{}
	// silence is set while an idle caller has time to reply to the front's own ping.
	silence *time.Timer
	// overlapped is when a stream last ended while another was open.
	overlapped time.Time
	// rested has a caller that should leave looked at again, since it stops being busy by doing nothing.
	rested *time.Timer
}

func (p *pair) serveHTTP2(fromCaller io.Reader) {
	h := &http2Pair{
		pair: p, streams: map[uint32]*stream{}, starved: map[*stream]struct{}{}, uploads: map[uint32]struct{}{}, sentAway: make(chan struct{}),
		served: math.MaxInt32, window: initialWindow, streamWindow: initialWindow, streamLimit: math.MaxInt64, fieldBytes: maxFieldBytes,
	}
	h.toCaller, h.toBackend = newFrameWriter(p.caller, &h.mu), newFrameWriter(p.backend, &h.mu)
	h.changed.L = &h.mu
	if _, err := io.CopyN(h.toBackend, fromCaller, int64(len(http2.ClientPreface))); err != nil {
		return
	}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		err := h.relay(p.backend, h.toCaller, h.toBackend, h.fromBackend, func() {})
		close(p.silent)
		h.finish()
		p.caller.passLast(err)
	})
	running.Go(h.seeOff)
	err := h.relay(fromCaller, h.toBackend, h.toCaller, h.fromCaller, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.startRaces()
	})
	h.act(func() { h.callerGone = true; h.changed.Broadcast() })
	p.backend.pass(err)
	p.hangUp()
}

// relay gives each frame to handle until the connection ends. It waits for onward's peer to take
// what that causes, which holds the sender back, and for back's only if that peer has caused much.
func (h *http2Pair) relay(from io.Reader, onward, back *frameWriter, handle func(frame any, raw []byte), sent func()) error {
	var owed int // bytes that these frames have put in back since the last wait
	r := newFrameReader(from, func() {
		onward.flush()
		sent()
		if owed > 0 {
			owed = 0
			back.flushSoon()
		}
	})
	defer sent()
	defer onward.flush()
	for {
		frame, err := r.next()
		if err != nil {
			return err
		}
		h.mu.Lock()
		before := back.pending.Len()
		handle(frame, r.raw.Bytes())
		after := back.pending.Len()
		h.mu.Unlock()
		if owed += after - before; after > before && after > 2*backendWindow {
			back.flush()
		}
	}
}

// act changes the connection from outside its two relays.
func (h *http2Pair) act(change func()) {
	h.mu.Lock()
	change()
	credited := h.toBackend.pending.Len() > 0
	h.mu.Unlock()
	if credited {
		h.toBackend.flushSoon()
	}
	h.toCaller.flush()
}

func (h *http2Pair) fromCaller(frame any, raw []byte) {
	if f, ok := frame.(interface{ Header() http2.FrameHeader }); ok && h.dismissed && f.Header().StreamID > h.served {
		return // The caller will ask again, so the backend must not serve it.
	}
	switch f := frame.(type) {
	case *headerBlock:
		if f.StreamID > h.newest {
			h.open(f)
		} else if s := h.streams[f.StreamID]; s != nil && s.state == collecting {
			s.call.trailer = headerOf(f.fields)
			h.collect(s, nil, f.ended())
		}
		if f.ended() {
			delete(h.uploads, f.StreamID)
		}
		_, secure := h.caller.Conn.(*tls.Conn)
		h.toBackend.writeHeaders(http2.HeadersFrameParam{StreamID: f.StreamID, EndStream: f.ended(), Priority: f.priority}, conduit.ForBackend(f.fields, secure))
		return
	case *http2.DataFrame:
		if s := h.streams[f.StreamID]; s != nil {
			h.collect(s, f.Data(), f.StreamEnded())
		}
		if f.StreamEnded() {
			delete(h.uploads, f.StreamID)
		}
	case *http2.RSTStreamFrame:
		if !h.reset(f.StreamID) {
			return
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			h.window += int64(f.Increment)
			h.feedStarved()
			return
		}
		if s := h.streams[f.StreamID]; s != nil {
			s.window += int64(f.Increment)
			if h.pumpLate(s); !s.over() {
				h.repay(s, int64(f.Increment))
			}
		}
		return
	case *http2.SettingsFrame:
		if !f.IsAck() {
			h.passSettings(f)
			return
		}
		h.adoptBackends()
	case *http2.PingFrame:
		if h.takeReply(f) {
			return
		}
		// A gRPC caller pings when data arrives, and a gRPC server hangs up on
		// pings that come when it has sent none lately.
		if !f.IsAck() && (h.backendGone || time.Since(h.delayed) < pingEcho) {
			_ = h.toCaller.WritePing(true, f.Data)
			return
		}
	}
	_, _ = h.toBackend.Write(raw)
}

// reset ends a stream for its caller, and reports whether the backend still has it. One that the backend has closed may have
// been held since, and a server may end the connection for any frame on a stream that it has forgotten.
func (h *http2Pair) reset(id uint32) (open bool) {
	_, open = h.uploads[id]
	delete(h.uploads, id)
	if s := h.streams[id]; s != nil {
		open = open || !s.over()
		h.forget(s)
	}
	return open
}

// passSettings turns pushes off, which would be streams that the caller did not open.
func (h *http2Pair) passSettings(f *http2.SettingsFrame) {
	settings := slices.DeleteFunc(settingsOf(f), func(s http2.Setting) bool { return s.ID == http2.SettingEnablePush })
	if limit, ok := f.Value(http2.SettingMaxHeaderListSize); ok {
		h.fieldBytes = int(min(limit, maxFieldBytes))
	}
	if h.unacked = append(h.unacked, settings); h.backendGone {
		h.acknowledge()
	}
	_ = h.toBackend.WriteSettings(append(settings, http2.Setting{ID: http2.SettingEnablePush})...)
	if !h.callerGreeted {
		h.callerGreeted = true
		_ = h.toBackend.WriteWindowUpdate(0, backendWindow-initialWindow)
	}
}

// adoptBackends is for the caller's acknowledgement. No block ahead of it may name the new size of the table.
func (h *http2Pair) adoptBackends() {
	if len(h.backendUnacked) == 0 {
		return
	}
	for _, setting := range h.backendUnacked[0] {
		if setting.ID == http2.SettingHeaderTableSize {
			h.toBackend.encoder.SetMaxDynamicTableSize(setting.Val)
		}
	}
	h.backendUnacked = h.backendUnacked[1:]
}

func (h *http2Pair) open(b *headerBlock) {
	if h.newest = b.StreamID; b.StreamID > h.served {
		return
	}
	s := &stream{id: b.StreamID, window: h.streamWindow}
	h.streams[s.id], h.uploads[s.id] = s, struct{}{}
	h.inHand.Add(1)
	h.carriesGRPC = h.carriesGRPC || isGRPC(field(b.fields, "content-type"))
	h.makeRoom()
	if s.call = h.newCall(field(b.fields, ":method"), field(b.fields, ":authority"), field(b.fields, ":path")); s.call == nil {
		return
	}
	s.state, s.call.header, s.call.fieldBytes = collecting, headerOf(b.fields), h.fieldBytes
	if cookies := s.call.header["Cookie"]; len(cookies) > 1 { // A plan's server may speak HTTP/1.
		s.call.header.Set("Cookie", strings.Join(cookies, "; "))
	}
	h.collect(s, nil, b.ended())
}

// collect keeps a copy of a call's body, and readies it for the race at its end.
func (h *http2Pair) collect(s *stream, data []byte, end bool) {
	if s.state != collecting {
		return
	}
	if len(data) > 0 {
		s.call.expect(statedSize(s.call, data))
	}
	if !s.call.collect(data) {
		s.pass(errTooLarge)
	} else if end {
		h.readyRace(s)
	}
}

// statedSize is the size of a body that starts with data, or negative if the caller has not said.
func statedSize(c *call, data []byte) int {
	if c.isGRPC() && len(data) >= grpcPrefix {
		return grpcPrefix + int(binary.BigEndian.Uint32(data[1:]))
	}
	if size, err := strconv.Atoi(c.header.Get("Content-Length")); err == nil {
		return size
	}
	return -1
}

func (h *http2Pair) fromBackend(frame any, raw []byte) {
	switch f := frame.(type) {
	case *headerBlock:
		h.take(f.StreamID, piece{kind: http2.FrameHeaders, fields: f.fields, end: f.ended()})
		return
	case *http2.DataFrame:
		if padding := int(f.Length) - len(f.Data()); padding > 0 {
			h.refund(f.StreamID, padding)
		}
		if len(f.Data()) > 0 || f.StreamEnded() { // Callers count empty frames as a flood.
			h.take(f.StreamID, piece{kind: http2.FrameData, data: f.Data(), owed: true, end: f.StreamEnded()})
		}
		return
	case *http2.RSTStreamFrame:
		if delete(h.uploads, f.StreamID); h.streams[f.StreamID] != nil {
			h.take(f.StreamID, piece{kind: http2.FrameRSTStream, code: f.ErrCode})
			return
		}
	case *http2.GoAwayFrame:
		if h.dismissed {
			return // A later one may not name a higher stream.
		}
		// Some callers read nothing after a GOAWAY, and others reuse the connection unless it comes with the answer.
		h.toCaller.together(h.releaseHeld)
		h.served = min(h.served, f.LastStreamID)
		for _, s := range h.streams {
			if s.id > h.served {
				h.forget(s)
			}
		}
	case *http2.SettingsFrame:
		h.backendGreeted = true
		defer h.sendAway() // It may have waited for the greeting, which must come first.
		if !f.IsAck() {
			h.backendUnacked = append(h.backendUnacked, settingsOf(f))
			if limit, ok := f.Value(http2.SettingMaxConcurrentStreams); ok {
				h.streamLimit = int64(limit)
			}
		} else if len(h.unacked) > 0 {
			h.acknowledge()
			return
		}
	}
	_, _ = h.toCaller.Write(raw)
}

// acknowledge tells the caller that its oldest settings bind, and adopts them.
func (h *http2Pair) acknowledge() {
	settings := h.unacked[0]
	h.unacked = h.unacked[1:]
	_ = h.toCaller.WriteSettingsAck()
	for _, setting := range settings {
		switch setting.ID {
		case http2.SettingHeaderTableSize:
			h.toCaller.encoder.SetMaxDynamicTableSize(setting.Val)
		case http2.SettingInitialWindowSize:
			change := int64(setting.Val) - h.streamWindow
			h.streamWindow += change
			for _, s := range h.streams {
				s.window += change
			}
		default:
		}
	}
	h.feedStarved()
}

// finish delivers the answers that were whole when the backend's connection ended. From here on the
// caller can open no stream, and the front answers for the connection.
func (h *http2Pair) finish() {
	h.act(func() {
		warned := h.served <= h.newest
		h.served, h.backendGone = min(h.served, h.newest), true
		for len(h.unacked) > 0 {
			h.acknowledge()
		}
		h.releaseHeld()
		var unfinished []uint32
		for _, s := range h.streams {
			if !s.over() {
				unfinished = append(unfinished, s.id)
				h.forget(s)
			}
		}
		if len(h.streams) == 0 {
			return // The connection's end tells the caller, as the backend's would have.
		}
		if !warned {
			_ = h.toCaller.WriteGoAway(h.served, http2.ErrCodeNo, nil)
		}
		for _, id := range unfinished {
			_ = h.toCaller.WriteRSTStream(id, http2.ErrCodeInternal)
		}
	})
	h.act(func() {
		for len(h.streams) > 0 && !h.callerGone {
			h.changed.Wait()
		}
	})
	h.inHand.Close()
}

func settingsOf(f *http2.SettingsFrame) []http2.Setting {
	settings := make([]http2.Setting, f.NumSettings())
	for i := range settings {
		settings[i] = f.Setting(i)
	}
	return settings
}

func headerOf(fields []hpack.HeaderField) http.Header {
	header := make(http.Header, len(fields))
	for _, f := range fields {
		if !f.IsPseudo() {
			header.Add(f.Name, f.Value)
		}
	}
	return header
}

func statusOf(fields []hpack.HeaderField) int {
	status, _ := strconv.Atoi(field(fields, ":status"))
	return status
}
