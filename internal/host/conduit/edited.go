package conduit

import (
	"io"
	"net"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Edited returns a connection for an HTTP/2 client, on which each block of headers goes through edit on its way to the server.
func Edited(server net.Conn, edit func([]hpack.HeaderField) []hpack.HeaderField) net.Conn {
	written, writer := io.Pipe()
	go func() {
		written.CloseWithError(editHeaders(newTap(written, server), edit))
		_ = server.Close()
	}()
	return edited{server, writer}
}

type edited struct {
	net.Conn
	writer *io.PipeWriter
}

func (c edited) Write(p []byte) (int, error) { return c.writer.Write(p) }

func (c edited) Close() error {
	defer c.writer.Close()
	return c.Conn.Close()
}

func editHeaders(t *tap, edit func([]hpack.HeaderField) []hpack.HeaderField) error {
	err := t.skip(uint64(len(http2Preface)), func() {})
	t.limit, t.hold = maxBlock, func([]byte) bool { return true }
	for headers := newHeaderFilter(edit); err == nil; {
		var f http2.FrameHeader
		switch f, err = peekFrameHeader(t, 0); {
		case err != nil:
		case f.Type == http2.FrameHeaders:
			err = headers.pass(t, f)
		default:
			err = skipFrame(t, f, func() {})
		}
	}
	return err
}
