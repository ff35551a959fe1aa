package front

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// progress is how far an answer has come. Only a whole success is replaced, or served in another's place.
type progress int

const (
	unheard progress = iota
	begun            // it may yet end as a success
	whole            // it has
	failed           // a refusal, a failure, a stream of events, or more than is held
)

// advance tells a race how far its answer has come. It ignores what is no news, and whatever follows an ending.
func (p *progress) advance(now progress, news chan<- progress) {
	if *p < whole && now > *p {
		*p = now
		news <- now
	}
}

// opening judges an answer by its head.
func (c *call) opening(status int, contentType, grpcStatus string) progress {
	switch {
	case status/100 != 2, grpcStatus != "" && grpcStatus != "0",
		hasType(contentType, "text/event-stream"), hidesStatus(contentType),
		c.isGRPC() && (status != http.StatusOK || !isGRPC(contentType)):
		return failed
	}
	return begun
}

// ending judges an answer that has begun, by its end.
func (c *call) ending(grpcStatus string) progress {
	if grpcStatus == "0" || grpcStatus == "" && !c.isGRPC() {
		return whole
	}
	return failed
}

func hasType(contentType, prefix string) bool {
	return len(contentType) >= len(prefix) && strings.EqualFold(contentType[:len(prefix)], prefix)
}

func isGRPC(contentType string) bool {
	rest, ok := strings.CutPrefix(contentType, "application/grpc")
	return ok && (rest == "" || rest[0] == '+' || rest[0] == ';')
}

// hidesStatus is true of gRPC-Web and of Connect's streams, whose errors are inside a body with the status 200.
func hidesStatus(contentType string) bool {
	return hasType(contentType, "application/grpc-web") || hasType(contentType, "application/connect+")
}

// What common callers take of a head or a trailer: gRPC's libraries by size, and Python's http.client by number.
const (
	maxFieldBytes, maxFields = 8 << 10, 100
	// The front's own labels and framing need some of each.
	labelBytes, labelFields = 1 << 10, 10
	// nginx takes a head of one page, as HTTP/1 writes it. A plan's leaves room for the labels, and any for its first line and framing.
	maxHeadText, framingText = 4 << 10, 72
)

// answer is a plan's whole answer.
type answer struct {
	status          int
	header, trailer http.Header
	body            []byte
}

// answerSize is the length of an answer's header in HTTP/1, and of its body.
type answerSize struct {
	head, body int
	tight      bool // see isTight
}

func (c *call) measure(head http.Header, body int) answerSize {
	return answerSize{sizeOf(head, textPerField), body, c.space.isTight(head, c.fieldBytes)}
}

// noteWhole takes the size of baseline's answer, once that has ended.
func (c *call) noteWhole(size answerSize) {
	c.size = size
	close(c.sized)
}

// baselineSize waits for baseline's answer. A caller that cannot take as much fails without a plan too.
func (c *call) baselineSize(ctx context.Context) answerSize {
	select {
	case <-c.sized:
		return c.size
	case <-ctx.Done():
		return answerSize{}
	}
}

// headRoom is the longest head that the caller is known to take: nginx's page, or else baseline's with its labels.
func (c *call) headRoom(ctx context.Context) int {
	if head := c.baselineSize(ctx).head; head > maxHeadText {
		return head + c.space.added(textPerField)
	}
	return maxHeadText
}

// check keeps back an answer that is no success, or for whose headers the caller would fail the request.
func (c *call) check(ctx context.Context, a *answer) error {
	if c.opening(a.status, a.header.Get("Content-Type"), a.header.Get("Grpc-Status")) == failed || c.ending(a.trailer.Get("Grpc-Status")) == failed {
		return fmt.Errorf("the answer is not one success: %d %s, %.64q: %.200q", a.status, http.StatusText(a.status), a.header.Get("Content-Type"), a.body)
	}
	if size, room := sizeOf(a.header, textPerField), maxHeadText-c.space.added(textPerField); size > room && size+c.space.added(textPerField) > c.headRoom(ctx) {
		return fmt.Errorf("the answer's headers have %d bytes, and a proxy such as nginx has room for %d", size, room)
	}
	for _, header := range []http.Header{a.header, a.trailer} {
		var size, count int
		for name, values := range header {
			for _, value := range values {
				if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
					return fmt.Errorf("the answer's header %.64q is not valid HTTP", name)
				}
				size, count = size+int(hpack.HeaderField{Name: name, Value: value}.Size()), count+1
			}
		}
		if size > c.fieldBytes-labelBytes || count > maxFields-labelFields {
			return fmt.Errorf("the answer has %d headers of %d bytes, and the caller has room for %d of %d", count, size, maxFields-labelFields, c.fieldBytes-labelBytes)
		}
	}
	return nil
}
