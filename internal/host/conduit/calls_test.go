package conduit

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/lanternfeed/ebb/internal/host/busy"
)

// turn is what one end says, and how many calls are being worked on once a lull has passed.
type turn struct {
	says    string
	backend bool
	working int
}

func caller(says string, working int) turn  { return turn{says, false, working} }
func backend(says string, working int) turn { return turn{says, true, working} }

func frame(kind http2.FrameType, flags http2.Flags, stream uint32, payload string) string {
	var b strings.Builder
	_ = http2.NewFramer(&b, nil).WriteRawFrame(kind, flags, stream, []byte(payload))
	return b.String()
}

const (
	get    = "GET / HTTP/1.1\r\n\r\n"
	ok     = "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok"
	last   = http2.FlagDataEndStream
	oneOff = http2.FlagHeadersEndHeaders
)

var (
	settings = frame(http2.FrameSettings, 0, 0, "")

	conversations = map[string][]turn{
		"pipelining": {
			caller(get+"HEAD / HTTP/1.1\r\n\r\n\r\n"+get, 3), backend("HTTP/1.1 100 Continue\r\n\r\n", 3), backend(ok, 2),
			backend("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n", 1), backend("HTTP/1.1 304 \r\n\r\n", 0), caller(get, 1),
		},
		"chunks": {
			caller("POST / HTTP/1.1\r\nTransfer-Encoding: gzip, Chunked\r\n\r\n12;x\r\n"+get+"\r\n0\r\nA: b\r\n\r\n", 1),
			backend("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", 1), backend("1\r\n.\r\n", 0), backend("0\r\n\r\n", 0),
			caller(get+get, 2), backend(ok, 1),
		},
		"a web socket": {
			caller(get, 1), backend("HTTP/1.1 101 \r\nUpgrade: WebSocket\r\n\r\n", 0), backend("\x89\x01.", 0), caller("\x8a\x81mask.", 0),
			caller("\x81\xfe\x00\x80mask"+strings.Repeat("\x89", 128), 1), backend("\x89\x01.", 1), backend("\x81\x01.", 0),
		},
		"a tunnel":         {caller("CONNECT a:1 HTTP/1.1\r\n\r\n", 1), backend("HTTP/1.1 200 OK\r\n\r\n", 0), caller(get+get, 1), backend("?", 0)},
		"another protocol": {caller("\x16\x03", 1), backend("\x16\x03\x03\x00\x00", 0), caller("more", 1)},
		"an upgrade to HTTP/2": {
			caller(get, 1), backend("HTTP/1.1 101 \r\nUpgrade: h2c\r\n\r\n"+settings, 1),
			caller(http2Preface+settings+frame(http2.FrameHeaders, oneOff|last, 3, "\x82"), 2), backend(frame(http2.FrameData, last, 1, "."), 1),
		},
		"HTTP/2": {
			backend(settings, 0), caller(http2Preface+settings+frame(http2.FramePing, 0, 0, "12345678"), 0),
			caller(frame(http2.FrameHeaders, oneOff, 1, "\x83"), 0), caller(frame(http2.FrameData, 0, 1, "ask"), 1),
			backend(frame(http2.FrameHeaders, oneOff, 1, "\x88"), 1),
			caller(frame(http2.FrameHeaders, last|http2.FlagHeadersPadded|http2.FlagHeadersPriority, 3, "\x01prior\x82\x00")+frame(http2.FrameContinuation, oneOff, 3, "\x84"), 2),
			caller(frame(http2.FrameHeaders, oneOff|last, 5, "\x82")+frame(http2.FrameHeaders, oneOff|last, 7, "\x82")+frame(http2.FrameHeaders, oneOff|last, 9, "\x82"), 5),
			caller(frame(http2.FrameRSTStream, 0, 5, "code"), 4), backend(frame(http2.FrameRSTStream, 0, 3, "code"), 3),
			backend(frame(http2.FrameGoAway, 0, 0, "\x00\x00\x00\x07code"), 2), backend(frame(http2.FrameHeaders, oneOff|last, 7, "\x88"), 1),
			backend(frame(http2.FrameData, 0, 1, "answer"), 0), caller(frame(http2.FrameData, last, 1, ""), 0),
		},
	}
)

// direction runs one of a connection's readers between a pipe and a buffer.
type direction struct {
	in        *io.PipeWriter
	sent, got bytes.Buffer
}

func newDirection(read func(*tap) error) *direction {
	from, in := io.Pipe()
	d := &direction{in: in}
	go func() {
		t := newTap(from, &d.got)
		_ = from.CloseWithError(t.finish(read(t)))
	}()
	return d
}

func (d *direction) say(text []byte, inPiecesOf int) {
	d.sent.Write(text)
	for piece := range slices.Chunk(text, inPiecesOf) {
		_, _ = d.in.Write(piece)
	}
	synctest.Wait()
}

func converse(t *testing.T, talk func(c *calls, up, down *direction)) {
	synctest.Test(t, func(*testing.T) {
		c := &calls{counter: newCounter()}
		up, down := newDirection(c.readRequests), newDirection(c.readResponses)
		defer up.in.Close()
		defer down.in.Close()
		talk(c, up, down)
	})
}

func TestCallsAreCountedHoweverTheBytesAreCut(t *testing.T) {
	for name, turns := range conversations {
		for _, size := range []int{1, 2, 7, 1 << 10} {
			t.Run(fmt.Sprint(name, " in pieces of ", size), func(t *testing.T) {
				converse(t, func(c *calls, up, down *direction) {
					for i, turn := range turns {
						d := map[bool]*direction{false: up, true: down}[turn.backend]
						d.say([]byte(turn.says), size)
						if d.got.String() != d.sent.String() {
							t.Errorf("turn %d: %q was passed on as %q", i, d.sent.String(), d.got.String())
						}
						time.Sleep(busy.Lull)
						if synctest.Wait(); c.counter.Working() != turn.working {
							t.Errorf("turn %d: %d calls count, want %d", i, c.counter.Working(), turn.working)
						}
					}
				})
			})
		}
	}
}

func TestEbbsHeadersGoHoweverTheBytesAreCut(t *testing.T) {
	const own = "EBB-Extra: 1\r\n folded\r\n"
	text := "POST / HTTP/1.1\r\n" + own + "Ebb: 1\r\n kept\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + own + "\r\n"
	for size := range len(text) {
		converse(t, func(_ *calls, up, _ *direction) {
			if up.say([]byte(text), size+1); up.got.String() != strings.ReplaceAll(text, own, "") {
				t.Errorf("in pieces of %d: %q", size+1, up.got.String())
			}
		})
	}
}

func TestALineTooLongToReadIsStillPassedOn(t *testing.T) {
	converse(t, func(_ *calls, up, _ *direction) {
		if up.say([]byte("GET / HTTP/1.1\r\nA: "+strings.Repeat("x", 3*maxUnit)), 50_000); up.got.String() != up.sent.String() {
			t.Errorf("%d of %d bytes", up.got.Len(), up.sent.Len())
		}
	})
}

func FuzzBytesPassUnchanged(f *testing.F) {
	for _, turns := range conversations {
		var sides [2][]byte
		for _, turn := range turns {
			side := &sides[map[bool]int{true: 1}[turn.backend]]
			*side = append(*side, turn.says...)
		}
		f.Add(sides[0], sides[1], uint8(5))
	}
	f.Fuzz(func(t *testing.T, requests, responses []byte, size uint8) {
		// The first Huffman codes of "ebb-" can be found too.
		if bytes.Contains(bytes.ToLower(requests), []byte(ownPrefix)) || bytes.Contains(requests, []byte{0x2c, 0x71}) {
			t.Skip()
		}
		converse(t, func(c *calls, up, down *direction) {
			up.say(requests[:len(requests)/2], int(size)+1)
			down.say(responses, int(size)+1)
			up.say(requests[len(requests)/2:], int(size)+1)
			_ = up.in.Close()
			synctest.Wait()
			if c.close(); !bytes.Equal(up.got.Bytes(), requests) || !bytes.Equal(down.got.Bytes(), responses) || c.counter.Open() != 0 {
				t.Errorf("passed on as %q and %q, with %d calls open", up.got.Bytes(), down.got.Bytes(), c.counter.Open())
			}
		})
	})
}

// A caller sends two if the backend lowered the size and raised it again between two of its blocks.
func TestABlockMayOpenWithTwoChangesOfTheTablesSize(t *testing.T) {
	var block strings.Builder
	encoder := hpack.NewEncoder(&block)
	text := http2Preface + settings
	for stream := uint32(1); stream <= 5; stream += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: "kept", Value: "1"})
		_ = encoder.WriteField(hpack.HeaderField{Name: "ebb-extra", Value: "1"})
		text += frame(http2.FrameHeaders, 0, stream, block.String()[:2]) + frame(http2.FrameContinuation, oneOff, stream, block.String()[2:])
		block.Reset()
		encoder.SetMaxDynamicTableSize(1000)
		encoder.SetMaxDynamicTableSize(initialTableSize)
	}
	converse(t, func(_ *calls, up, _ *direction) {
		up.say([]byte(text), 1<<10)
		in := http2.NewFramer(nil, strings.NewReader(strings.TrimPrefix(up.got.String(), http2Preface+settings)))
		in.ReadMetaHeaders = hpack.NewDecoder(initialTableSize, nil)
		for i := range 3 {
			f, err := in.ReadFrame()
			if err != nil {
				t.Fatalf("block %d: %v", i, err)
			}
			if fields := f.(*http2.MetaHeadersFrame).Fields; len(fields) != 1 || fields[0].Name != "kept" {
				t.Errorf("block %d holds %v", i, fields)
			}
		}
	})
}

func TestEbbsHeadersGoFromAHeadWithALengthThatCannotBeRead(t *testing.T) {
	converse(t, func(_ *calls, up, _ *direction) {
		const start = "POST / HTTP/1.1\r\nContent-Length: 1, 1\r\n"
		if up.say([]byte(start+"Ebb-Extra: 1\r\n\r\n."), 1<<10); up.got.String() != start+"\r\n." {
			t.Errorf("passed on as %q", up.got.String())
		}
	})
}

func TestEbbsHeadersGoFromAllThatCommonServersTake(t *testing.T) {
	const forged = "GET / HTTP/1.1\r\nEbb-Extra: 1\r\n\r\n"
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	_ = encoder.WriteField(hpack.HeaderField{Name: "long", Value: strings.Repeat("~", 2<<20)})
	block.WriteString("\x00\x09ebb-extra\x011") // with no Huffman code
	for name, text := range map[string]string{
		"a length with a sign":     "POST / HTTP/1.1\r\nContent-Length: +1\r\n\r\n." + forged,
		"a repeated length":        "POST / HTTP/1.1\r\nContent-Length: 1, 1\r\n\r\n." + forged,
		"net/http's longest line":  "GET / HTTP/1.1\r\nA: " + strings.Repeat("x", 1<<20+4000) + "\r\nEbb-Extra: 1\r\n\r\n",
		"a block that gRPC allows": http2Preface + settings + frame(http2.FrameHeaders, oneOff, 1, block.String()),
	} {
		converse(t, func(_ *calls, up, _ *direction) {
			if up.say([]byte(text), 1<<16); strings.Contains(strings.ToLower(up.got.String()), "ebb-extra") || up.got.Len() < len(text)/2 {
				t.Errorf("after %s, %d of %d bytes passed, or the header did", name, up.got.Len(), len(text))
			}
		})
	}
}

func TestEbbsHeadersGoFromMalformedHTTP(t *testing.T) {
	for start, readable := range map[string]bool{
		"GET /\tHTTP/1.1\r\n":  true,
		" GET  / HTTP/1.1\r\n": true,
		"GET /\r\n":            false,
		"GET / HTTP/01.1\r\n":  false,
		"POST / HTTP/1.1\r\nContent-Length: 0x0\r\n\r\nGET / HTTP/1.1\r\n": false,
		"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0x0\r\n":     false,
	} {
		for _, size := range []int{1, 7, 1 << 10} {
			converse(t, func(_ *calls, up, _ *direction) {
				up.say([]byte(start+"Ebb-Extra: 1\r\n\r\n"), size)
				if got := up.got.String(); strings.Contains(got, "Ebb-Extra:") || readable && got != start+"\r\n" {
					t.Errorf("in pieces of %d, passed on as %q", size, got)
				}
			})
		}
	}
}

func TestWhatOnlyLooksLikeEbbsHeadersPassesUnread(t *testing.T) {
	for _, turns := range [][3]string{
		{"GET /\r\nA: Ebb-Extra: 1\r\nEbb-tide, they said: no\r\nEbb: 1\r\n"},
		{"\x80\x01\nEbb-Extra: 1\r\n"},
		{"CONNECT a:1 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n", "GET / HTTP/1.1\r\nEbb-Extra: 1\r\n\r\n"},
	} {
		converse(t, func(_ *calls, up, down *direction) {
			up.say([]byte(turns[0]), 3)
			down.say([]byte(turns[1]), 3)
			if up.say([]byte(turns[2]), 3); up.got.String() != up.sent.String() {
				t.Errorf("%q was passed on as %q", up.sent.String(), up.got.String())
			}
		})
	}
}
