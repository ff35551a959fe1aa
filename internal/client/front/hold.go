package front

import (
	"context"
	"time"

	"golang.org/x/net/http2"
)

// This is how an HTTP/2 answer is held for its race. Everything but watch needs the pair's lock.

// longestSilence is how long holds may leave the backend's connection with no call. No idle timeout is taken to be under a second.
// The caller's next call would cross that close, and some callers repeat none, even after a GOAWAY.
const longestSilence = 750 * time.Millisecond

func (h *http2Pair) readyRace(s *stream) {
	present, hangUp := context.WithCancel(h.wanted)
	ctx, cancel := releasable(present)
	s.state, s.news, s.hangUp, s.cancel = racing, make(chan progress, 2), hangUp, cancel // begun, and one ending
	h.ready = append(h.ready, func() {
		defer hangUp()
		v := h.race(ctx, s.call, watchNews(ctx, s.news), false)
		h.act(func() { h.settle(s, v) })
		s.call.recycle()
	})
}

func (h *http2Pair) startRaces() {
	for _, race := range h.ready {
		go race()
	}
	h.ready = nil
}

func watchNews(ctx context.Context, news <-chan progress) watch {
	var heard progress
	return func(patience time.Duration) progress {
		for heard == unheard || len(news) > 0 {
			heard = <-news
		}
		if heard == begun && patience > 0 {
			select {
			case heard = <-news:
			case <-time.After(patience):
			case <-ctx.Done():
			}
		}
		return heard
	}
}

// hold tells the race of a piece of baseline's answer, and gives the backend the room to send the rest.
// A held answer takes none of the window that the other streams need.
func (h *http2Pair) hold(s *stream, p *piece) {
	if s.held += int64(len(p.data)); s.held > maxHeld {
		s.report(failed)
	}
	before := s.heard
	if s.hear(*p); before == unheard {
		h.makeRoom()
	}
	if s.heard == failed {
		return
	}
	if len(s.queue) == 0 {
		s.head = headerOf(p.fields)
	}
	if before != whole && s.heard == whole {
		s.call.noteWhole(s.call.measure(s.head, int(s.held)))
		h.limitSilence(s)
	}
	h.refund(0, len(p.data))
	p.owed = false
	if used := s.held - s.advanced; s.heard == begun && used > max(0, s.window/2) {
		_ = h.toBackend.WriteWindowUpdate(s.id, uint32(used))
		s.advanced += used
	}
}

// limitSilence ends a hold once the backend has had no call for longestSilence.
func (h *http2Pair) limitSilence(s *stream) {
	if s.state != racing {
		return
	}
	left := longestSilence - time.Since(h.backendSpoke)
	if left <= 0 && !h.backendIsBusy() {
		s.release()
		return
	}
	s.silence = time.AfterFunc(max(left, longestSilence/8), func() { h.act(func() { h.limitSilence(s) }) })
}

func (h *http2Pair) backendIsBusy() bool {
	for _, s := range h.streams {
		if !s.over() {
			return true
		}
	}
	return false
}

// repay passes on what the backend has not had already of a window that the caller gives.
func (h *http2Pair) repay(s *stream, n int64) {
	if n > s.advanced {
		_ = h.toBackend.WriteWindowUpdate(s.id, uint32(n-s.advanced))
	}
	s.advanced = max(0, s.advanced-n)
}

// hear judges a piece. A gRPC server may send its headers before it has begun to work, so there the
// message is the beginning, and an end without one is a failure.
func (s *stream) hear(p piece) {
	grpcStatus := field(p.fields, "grpc-status")
	switch {
	case p.kind == http2.FrameRSTStream:
		s.report(failed)
	case len(s.queue) == 0:
		if opening := s.call.opening(statusOf(p.fields), field(p.fields, "content-type"), grpcStatus); opening == failed || !s.call.isGRPC() {
			s.report(opening)
		}
	case len(p.data) > 0:
		s.report(begun)
	}
	if p.end && s.heard == begun {
		s.report(s.call.ending(grpcStatus))
	} else if p.end {
		s.report(failed)
	}
}

func (s *stream) report(now progress) { s.heard.advance(now, s.news) }

func (s *stream) isHeld() bool { return s.state == racing && s.heard != unheard }

// makeRoom ends a hold when the caller may open no more streams, since its next call would wait for one.
// It takes the newest, whose plan has used least.
func (h *http2Pair) makeRoom() {
	if int64(len(h.streams)) < h.streamLimit {
		return
	}
	var newest *stream
	for _, s := range h.streams {
		if s.isHeld() && s.released {
			return
		} else if s.isHeld() && (newest == nil || s.id > newest.id) {
			newest = s
		}
	}
	if newest != nil {
		newest.release()
	}
}

// releaseHeld returns once no answer is held, so that what the backend said later does not overtake one.
func (h *http2Pair) releaseHeld() {
	for h.startRaces(); ; h.changed.Wait() {
		some := false
		for _, s := range h.streams {
			if s.isHeld() {
				s.release()
				some = true
			}
		}
		if !some {
			return
		}
	}
}

// release has the stream settled as soon as baseline's answer has begun.
func (s *stream) release() {
	s.released = true
	s.cancel()
}
