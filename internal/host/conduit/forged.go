package conduit

import (
	"errors"

	"golang.org/x/net/http/httpguts"
)

var errForged = errors.New("HTTP/1 that cannot be read holds what may be one of Ebb's headers")

// OwnLines finds lines that start like one of Ebb's headers, in a stream that comes in pieces. Its zero value is at the start of a line.
type OwnLines struct {
	// matched is how much of ownPrefix the line starts with, or -1 once it is no such header.
	matched int
}

// Find reports whether such a line's name ends in this piece.
func (o *OwnLines) Find(piece []byte) bool {
	for _, b := range piece {
		switch {
		case b == '\r' || b == '\n':
			o.matched = 0
		case o.matched < 0:
		case o.matched < len(ownPrefix) && b|0x20 == ownPrefix[o.matched]:
			o.matched++
		case o.matched == len(ownPrefix) && b == ':':
			return true
		case o.matched < len(ownPrefix) || !httpguts.IsTokenRune(rune(b)) && b != ' ' && b != '\t':
			o.matched = -1
		}
	}
	return false
}

// unreadRequests passes on bytes that cannot be read. In what began as HTTP/1, a line like one of Ebb's
// headers can neither pass, since it may be one, nor be taken out, since it may be a body's. It breaks the connection off.
func (c *calls) unreadRequests(t *tap) error {
	var own OwnLines
	for {
		if _, err := t.peek(1); err != nil {
			return err
		}
		piece := t.buf[t.parsed:]
		if c.http1.Load() && own.Find(piece) {
			return errForged
		}
		t.advance(len(piece))
		c.get(whole).Asked()
	}
}
