package front

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// slowGrant is how long an upgrade's answer may take before its backend is thought to be waiting for what follows.
const slowGrant = time.Second

// tunnel gives a caller that asks for another protocol a new backend connection, and copies bytes both ways.
// If the backend declines, the connection ends with its answer, unless another request has gone ahead of that.
func (h *http1) tunnel(r *http1Message) {
	h.inHand.Add(1)
	defer h.inHand.Close()
	h.backends.take(h.visitor).release()
	backend, err := h.backends.dialHTTP1(h.visitor)
	if err != nil {
		h.caller.pass(err)
		return
	}
	defer backend.Close()
	defer context.AfterFunc(h.ctx, func() { backend.Close() })()
	early := &untilGranted{to: backend, patience: h.grantWithin, answered: make(chan struct{})}
	var up sync.WaitGroup
	defer up.Wait()
	up.Go(func() {
		_, _ = requestHead(r, h.Backend, without(r.header, isEbbHeader)).WriteTo(backend)
		err := passBody(backend, r)
		if err == nil {
			_, err = io.Copy(early, h.in)
		}
		conduit.PassEnd(backend.Conn, err == nil || errors.Is(err, io.ErrClosedPipe))
	})
	granted := h.awaitGrant(backend.in, r)
	goesOn := early.settle() || granted
	if !granted {
		err = h.passDeclined(backend.in, r, goesOn)
	}
	if early.answer(granted); goesOn && err == nil {
		_, err = io.Copy(h.caller, backend.in)
	}
	if err == nil {
		err = io.EOF
	}
	h.caller.passLast(err)
	h.inHand.Close()
}

func passBody(to io.Writer, r *http1Message) error {
	var trailer http.Header
	for buffer := make([]byte, socketRoom); trailer == nil; {
		n, err := r.Read(buffer)
		if errors.Is(err, io.EOF) {
			trailer, err = without(r.trailer, isEbbHeader), nil
		}
		if err = cmp.Or(writeBody(to, new(bytes.Buffer), buffer[:n], r.length == inChunks, trailer), err); err != nil {
			return err
		}
	}
	return nil
}

// untilGranted passes on the bytes that a caller sends ahead of an upgrade's answer, since the backend may be waiting for
// them. What looks like another request first waits for that answer, and is not sent if the upgrade is declined in time.
// A line like one of Ebb's headers passes only as part of the new protocol.
type untilGranted struct {
	to       io.Writer
	patience time.Duration
	// answered is closed once granted is set.
	answered chan struct{}
	granted  bool
	// once is spent by the answer, or else by sending a request ahead of it, which sets ahead.
	once  sync.Once
	ahead bool

	recent          []byte
	own             conduit.OwnLines
	request, forged bool // have been seen
}

// settle is for when the answer begins. It reports whether a request has gone ahead, which none will from then on.
func (u *untilGranted) settle() (ahead bool) {
	u.once.Do(func() {})
	return u.ahead
}

// answer is for a grant, or for when a refusal has been passed on.
func (u *untilGranted) answer(granted bool) {
	u.granted = granted
	close(u.answered)
}

func (u *untilGranted) Write(p []byte) (int, error) {
	if (!isClosed(u.answered) || !u.granted) && !u.admits(p) {
		return 0, io.ErrClosedPipe
	}
	return u.to.Write(p)
}

func (u *untilGranted) admits(p []byte) bool {
	const mark = " HTTP/1."
	u.recent = append(u.recent[max(0, len(u.recent)-len(mark)):], p...)
	first := !u.request && bytes.Contains(u.recent, []byte(mark))
	u.request, u.forged = u.request || first, u.own.Find(p) || u.forged
	if first && !u.forged {
		select {
		case <-u.answered:
		case <-time.After(u.patience):
		}
		u.once.Do(func() { u.ahead = true })
	}
	if u.ahead && !u.forged || !u.request && !isClosed(u.answered) {
		return true
	}
	<-u.answered
	return u.granted
}

// awaitGrant passes informational answers on, and reports whether the next one, which it leaves unread, begins another protocol.
func (h *http1) awaitGrant(in *bufio.Reader, r *http1Message) bool {
	for {
		start, _ := in.Peek(len("HTTP/1.1 101"))
		_, code, _ := bytes.Cut(start, []byte(" "))
		status, _ := strconv.Atoi(string(code))
		if status/100 != 1 || status == http.StatusSwitchingProtocols {
			return status == http.StatusSwitchingProtocols || r.method == http.MethodConnect && status/100 == 2
		}
		interim, err := readAnswer(in, r.method)
		if err != nil {
			return false
		}
		h.inform(r, interim)
	}
}

func (h *http1) passDeclined(in *bufio.Reader, r *http1Message, goesOn bool) error {
	resp, err := http.ReadResponse(in, &http.Request{Method: r.method})
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	resp.Close = resp.Close || !goesOn
	resp.Header.Del("Connection")
	if h.newCall(r.method, r.host, r.target) != nil {
		resp.Header = without(resp.Header, isEbbHeader)
		passed(errUpgrade).addLabels(resp.Header)
	}
	return resp.Write(h.caller)
}
