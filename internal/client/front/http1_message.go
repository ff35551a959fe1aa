package front

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A body's length is one of these if it is not known from the head.
const inChunks, untilClose = -1, -2

var errMalformed = errors.New("the message is not HTTP/1, or its end is ambiguous")

// http1Message is a request or an answer. Unlike net/http, it checks only what says where the message ends:
// whether the rest is acceptable is for the two ends to say.
type http1Message struct {
	method, target, host string // of a request
	status               int    // of an answer, with reason
	reason               string
	header               http.Header
	// old is set for HTTP/1.0, and last if its sender takes no other on the connection.
	old, last bool
	length    int64

	in      *bufio.Reader
	left    int64 // of a body with a length
	chunks  io.Reader
	trailer http.Header // set at the body's end
}

func readRequest(in *bufio.Reader) (*http1Message, error) {
	m, start, err := readHead(in, 2)
	if err != nil {
		return nil, err
	}
	m.method, m.target, m.host = start[0], start[1], m.header.Get("Host")
	m.header.Del("Host")
	for name, values := range m.header { // Some servers would find a length in such a field.
		if !isEbbHeader(name) && (strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' }) || strings.Contains(strings.Join(values, ""), "\r")) {
			return nil, errMalformed
		}
	}
	if m.header["Transfer-Encoding"] != nil && (m.old || m.length != inChunks) {
		return nil, errMalformed
	} else if m.length == untilClose {
		m.length = 0
	}
	return m, nil
}

func readAnswer(in *bufio.Reader, method string) (*http1Message, error) {
	m, start, err := readHead(in, 0)
	if err != nil {
		return nil, err
	}
	if m.status, _ = strconv.Atoi(start[1]); m.status < http.StatusContinue || len(start[1]) != 3 {
		return nil, errMalformed
	}
	if m.reason = start[2]; method == http.MethodHead || m.status < http.StatusOK || m.status == http.StatusNoContent || m.status == http.StatusNotModified {
		m.length, m.left = 0, 0
	}
	return m, nil
}

// readHead also returns the three parts of the first line, of which one is the version.
func readHead(in *bufio.Reader, version int) (*http1Message, []string, error) {
	room := http.DefaultMaxHeaderBytes
	line, err := readLine(in, &room)
	if err != nil {
		return nil, nil, err
	}
	start := append(strings.SplitN(line, " ", 3), "", "")
	major, minor, _ := http.ParseHTTPVersion(start[version])
	if major != 1 || strings.Contains(line, "\r") {
		return nil, nil, errMalformed
	}
	m := &http1Message{in: in, old: minor == 0, length: untilClose}
	if m.header, err = readFields(in); err != nil {
		return nil, nil, err
	}
	options := m.header["Connection"]
	m.last = httpguts.HeaderValuesContainsToken(options, "close") || m.old && !httpguts.HeaderValuesContainsToken(options, "keep-alive")
	return m, start, m.findLength()
}

// findLength leaves the header with one statement of it, so that the far end cannot read it otherwise.
func (m *http1Message) findLength() error {
	if stated := m.header["Transfer-Encoding"]; stated != nil {
		codings := strings.ToLower(strings.Join(stated, ", "))
		m.header.Set("Transfer-Encoding", codings)
		if m.header.Del("Content-Length"); textproto.TrimString(codings[strings.LastIndex(codings, ",")+1:]) == "chunked" {
			m.length, m.chunks = inChunks, httputil.NewChunkedReader(m.in)
		}
	} else if stated := m.header["Content-Length"]; stated != nil {
		n, err := strconv.ParseUint(stated[0], 10, 63)
		if err != nil || slices.Min(stated) != slices.Max(stated) {
			return errMalformed
		}
		m.length, m.left, m.header["Content-Length"] = int64(n), int64(n), stated[:1]
	}
	return nil
}

// isCoded reports whether the body has a transfer coding, such as gzip, inside its chunks.
func (m *http1Message) isCoded() bool {
	return m.length == inChunks && m.header.Get("Transfer-Encoding") != "chunked"
}

func readFields(in *bufio.Reader) (http.Header, error) {
	header, room := http.Header{}, http.DefaultMaxHeaderBytes
	for values := []string(nil); ; {
		line, err := readLine(in, &room)
		switch name, value, named := strings.Cut(line, ":"); {
		case line == "":
			return header, err
		case values != nil && (line[0] == ' ' || line[0] == '\t'):
			values[len(values)-1] += " " + textproto.TrimString(line)
			room -= len(values[len(values)-1]) // Each copy counts, which bounds the work.
		case !named:
			return nil, errMalformed
		default:
			header.Add(name, textproto.TrimString(value))
			values = header.Values(name)
		}
	}
}

// readLine takes the line's length out of room.
func readLine(in *bufio.Reader, room *int) (line string, _ error) {
	for {
		piece, err := in.ReadSlice('\n')
		switch line, *room = line+string(piece), *room-len(piece); {
		case *room < 0:
			return "", errMalformed
		case err == nil:
			return strings.TrimSuffix(line[:len(line)-1], "\r"), nil
		case !errors.Is(err, bufio.ErrBufferFull):
			return "", cutShort(err)
		}
	}
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Read reads the body. It returns io.EOF only for a whole one, and with the last bytes if it can.
func (m *http1Message) Read(p []byte) (n int, err error) {
	switch {
	case m.length == untilClose:
		return m.in.Read(p)
	case m.length == inChunks:
		if n, err = m.chunks.Read(p); !errors.Is(err, io.EOF) {
			return n, err
		}
		m.trailer, err = readFields(m.in)
	case m.left > 0:
		n, err = m.in.Read(p[:min(int64(len(p)), m.left)])
		m.left -= int64(n)
	}
	if err == nil && m.left == 0 {
		return n, io.EOF
	}
	return n, cutShort(err)
}

// writeFields writes a head's or a trailer's fields, and the empty line that ends them.
func writeFields(out *bytes.Buffer, header http.Header) {
	for _, name := range slices.Sorted(maps.Keys(header)) {
		for _, value := range header[name] {
			out.WriteString(name + ": " + value + "\r\n")
		}
	}
	out.WriteString("\r\n")
}

// writeBody sends what is in out, which may be a head, and then a piece of the body. A trailer that is not nil ends the chunks.
func writeBody(to io.Writer, out *bytes.Buffer, piece []byte, chunked bool, trailer http.Header) error {
	defer out.Reset()
	if chunked && len(piece) > 0 {
		fmt.Fprintf(out, "%x\r\n", len(piece))
	}
	if len(piece) <= socketRoom { // One write wakes the reader once.
		out.Write(piece)
	} else if _, err := out.WriteTo(to); err != nil {
		return err
	} else if _, err := to.Write(piece); err != nil {
		return err
	}
	if chunked && len(piece) > 0 {
		out.WriteString("\r\n")
	}
	if chunked && trailer != nil {
		out.WriteString("0\r\n")
		writeFields(out, trailer)
	}
	_, err := out.WriteTo(to)
	return err
}
