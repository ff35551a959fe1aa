package conduit

import (
	"bytes"
	"cmp"
	"math"
	"net/http"
	"strconv"
	"strings"
	"unicode"
)

// ownPrefix begins the names of Ebb's headers, which a backend must be able to trust.
const ownPrefix = "ebb-"

// persistent is the version whose messages keep their connection unless they say otherwise.
const persistent = "HTTP/1.1"

// method is what a request's method says of its response.
type method int

const (
	ordinary method = iota
	bodiless        // HEAD
	tunnel          // CONNECT
)

var methods = map[string]method{http.MethodHead: bodiless, http.MethodConnect: tunnel}

// head is what the headers of a message say of its body, and of what follows.
type head struct {
	length         uint64
	sized, chunked bool
	closes         bool
	upgrade        string
}

func (c *calls) http1Requests(t *tap) error {
	for id, kept := uint32(1), uint32(0); ; {
		if err := c.rest.awaitRequest(t, kept); err != nil {
			return err
		}
		if p := c.protocol.Load(); p != nil {
			return p.requests(c, t)
		}
		if first, _ := t.peek(1); first[0] > 'z' || first[0] < 'A' && !unicode.IsSpace(rune(first[0])) {
			return errUnreadable // It may never send the end of a line.
		}
		c.http1.Store(true)
		line, err := t.peekLine()
		if err != nil {
			return err
		}
		if string(line) == http2Preface[:len("PRI * HTTP/2.0\r\n")] {
			c.http1.Store(false)
			return c.http2Requests(t)
		}
		if len(bytes.TrimRight(line, "\r\n")) == 0 {
			t.advance(len(line))
			continue
		}
		words := bytes.Fields(line) // Servers may take any white space for the one blank.
		if len(words) < 3 || !bytes.Contains(line, []byte("HTTP/1.")) {
			t.advance(len(line))
			return errUnreadable
		}
		k, persists := c.begin(id, methods[string(words[0])]), string(words[2]) == persistent
		c.route(id, words[0], words[1])
		k.Asked()
		t.advance(len(line))
		h, err := readHead(t, true)
		if err == nil {
			err = skipBody(t, h, true, k.Asked)
		}
		if err != nil {
			return err
		}
		if kept = 0; persists && !h.closes {
			kept = id
		}
		id++
	}
}

func (c *calls) http1Responses(t *tap) error {
	for id, kept := uint32(1), uint32(0); ; {
		if err := c.rest.awaitAnswer(t, kept); err != nil {
			return err
		}
		kept = 0
		if p := c.protocol.Load(); p != nil {
			return p.responses(c, t)
		}
		switch start, err := t.peek(4); {
		case err != nil:
			return err
		case id == 1 && opensHTTP2(start):
			return c.http2Responses(t)
		case string(start) != "HTTP":
			return errUnreadable
		}
		code, persists, err := readStatus(t)
		if err != nil {
			return err
		}
		h, err := readHead(t, false)
		if err != nil {
			return err
		}
		switch k := c.get(id); {
		case code == http.StatusSwitchingProtocols || k.method == tunnel && code/100 == 2:
			c.upgrade(h.upgrade)
			continue
		case code < http.StatusOK:
			continue
		case k.method == bodiless || code == http.StatusNoContent || code == http.StatusNotModified:
		case h.sized || h.chunked:
			err = skipBody(t, h, false, k.Answered)
		default:
			err = t.skip(math.MaxUint64, k.Answered) // The body ends with the connection.
			c.judge(id, OutcomeOf(code, true))
			k.End()
		}
		if err != nil {
			return err
		}
		if c.take(id).finish(OutcomeOf(code, h.closes)); persists && !h.closes {
			kept = id
		}
		id++
	}
}

func (c *calls) upgrade(to string) {
	c.http1.Store(false)
	switch to {
	case "h2c": // The request that asked for it becomes stream 1.
		c.switchTo(&http2Protocol, 1)
		c.get(1).Asked()
	case "websocket":
		c.switchTo(&webSocket, whole)
	default:
		c.switchTo(&opaque, whole)
	}
}

func readStatus(t *tap) (code int, persists bool, err error) {
	line, err := t.line()
	if err != nil {
		return 0, false, err
	}
	version, rest, _ := bytes.Cut(line, []byte(" "))
	if code, err = strconv.Atoi(string(rest[:min(3, len(rest))])); err != nil {
		return 0, false, errUnreadable
	}
	return code, string(version) == persistent, nil
}

// mayBeOwn reports whether a line that starts so is one of Ebb's headers, or may yet turn out to be.
func mayBeOwn(start []byte) bool {
	n := min(len(start), len(ownPrefix))
	return bytes.EqualFold(start[:n], []byte(ownPrefix[:n]))
}

// readHead reads headers or trailers, and the empty line after them.
func readHead(t *tap, dropOwn bool) (h head, err error) {
	defer func() { t.hold = nil }()
	var malformed error // It is put off, so that the rest of this head loses Ebb's headers too.
	for dropping := false; ; {
		// A line that starts with a blank continues the header before it.
		drops := func(line []byte) bool {
			return dropOwn && (mayBeOwn(line) || dropping && (line[0] == ' ' || line[0] == '\t'))
		}
		if dropOwn {
			t.hold = drops
		}
		line, err := t.peekLine()
		if err != nil {
			return h, err
		}
		if dropping = drops(line); dropping {
			t.replace(len(line), nil)
			continue
		}
		if line, _ = t.line(); len(line) == 0 {
			return h, malformed
		}
		malformed = cmp.Or(malformed, h.note(line))
	}
}

func (h *head) note(line []byte) (err error) {
	name, value, _ := bytes.Cut(line, []byte(":"))
	text := func() string { return strings.ToLower(string(bytes.TrimSpace(value))) }
	switch {
	case bytes.EqualFold(name, []byte("Content-Length")):
		if h.length, err = parseLength(text()); err != nil {
			return errUnreadable
		}
		h.sized = true
	case bytes.EqualFold(name, []byte("Transfer-Encoding")):
		h.chunked = strings.HasSuffix(text(), "chunked")
	case bytes.EqualFold(name, []byte("Connection")):
		h.closes = h.closes || strings.Contains(text(), "close")
	case bytes.EqualFold(name, []byte("Upgrade")):
		h.upgrade = text()
	}
	return nil
}

// parseLength also takes a plus sign and a repeated value, as some servers do.
func parseLength(text string) (uint64, error) {
	first, _, _ := strings.Cut(text, ",")
	return strconv.ParseUint(strings.TrimPrefix(strings.TrimSpace(first), "+"), 10, 64)
}

func skipBody(t *tap, h head, dropOwn bool, arrived func()) error {
	if !h.chunked {
		return t.skip(h.length, arrived)
	}
	for {
		line, err := t.line()
		if err != nil {
			return err
		}
		digits, _, _ := bytes.Cut(line, []byte(";"))
		size, err := strconv.ParseUint(string(bytes.TrimSpace(digits)), 16, 64)
		if err != nil {
			return errUnreadable
		}
		if size == 0 {
			_, err := readHead(t, dropOwn)
			return err
		}
		if err := t.skip(size, arrived); err != nil {
			return err
		}
		if _, err := t.line(); err != nil {
			return err
		}
	}
}
