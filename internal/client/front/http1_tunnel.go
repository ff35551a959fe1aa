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

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// tunnel gives a caller that asks for another protocol a new backend connection, and copies bytes both ways.
// If the backend declines, the connection ends with its answer.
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
	granted := make(chan bool, 1)
	var up sync.WaitGroup
	defer up.Wait()
	up.Go(func() {
		_, _ = requestHead(r, h.Backend, without(r.header, isEbbHeader)).WriteTo(backend)
		err := passBody(backend, r)
		if err == nil {
			_, err = io.Copy(&untilGranted{to: backend, granted: granted}, h.in)
		}
		conduit.PassEnd(backend.Conn, err == nil || errors.Is(err, io.ErrClosedPipe))
	})
	if h.awaitGrant(backend.in, r) {
		granted <- true
		_, err = io.Copy(h.caller, backend.in)
	} else {
		err = h.passDeclined(backend.in, r)
		granted <- false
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
// them. What looks like another request waits for that answer, and is not sent if the upgrade is declined.
type untilGranted struct {
	to      io.Writer
	granted <-chan bool // nil once it has said yes
	recent  []byte
}

func (u *untilGranted) Write(p []byte) (int, error) {
	const mark = " HTTP/1."
	if u.granted != nil {
		u.recent = append(u.recent[max(0, len(u.recent)-len(mark)):], p...)
		if len(u.granted) > 0 || bytes.Contains(u.recent, []byte(mark)) {
			if !<-u.granted {
				return 0, io.ErrClosedPipe
			}
			u.granted = nil
		}
	}
	return u.to.Write(p)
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

func (h *http1) passDeclined(in *bufio.Reader, r *http1Message) error {
	resp, err := http.ReadResponse(in, &http.Request{Method: r.method})
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	resp.Close = true
	resp.Header.Del("Connection")
	if h.newCall(r.method, r.host, r.target) != nil {
		resp.Header = without(resp.Header, isEbbHeader)
		passed(errUpgrade).addLabels(resp.Header)
	}
	return resp.Write(h.caller)
}
