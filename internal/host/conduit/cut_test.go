package conduit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/transport"
)

// halfway starts an answer that only a close will end, and returns once the caller has its first half.
func halfway(t *testing.T, server, client transport.Config) (c *Conduit, caller net.Conn, finish chan struct{}) {
	finish = make(chan struct{})
	c, _, _ = web(t, false, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "half|")
		_ = http.NewResponseController(w).Flush()
		select {
		case <-finish:
			fmt.Fprint(w, "rest")
		case <-t.Context().Done():
		}
	})
	l := must(server.ListenRaw("127.0.0.1:0"))
	go c.Serve(l)
	caller = must(client.Dial(t.Context(), l.Addr().String(), transport.Gate))
	t.Cleanup(func() { _ = caller.Close() })
	fmt.Fprint(caller, "GET / HTTP/1.0\r\n\r\n")
	for b := []byte{0}; b[0] != '|'; {
		must(caller.Read(b))
	}
	return c, caller, finish
}

func TestAnAnswerThatIsCutEndsInAReset(t *testing.T) {
	issue := catest.New(t)
	for name, cut := range map[string]struct {
		server, client transport.Config
		by             func(*Conduit)
	}{
		"by Close":                            {by: (*Conduit).Close},
		"by Close, under TLS":                 {issue(transport.Gate), issue(transport.Client), (*Conduit).Close},
		"by the kernel, for a killed process": {by: eachPair(func(p *pair) { _ = p.caller.Close() })},
		"by a drain that it slipped past":     {by: eachPair(func(p *pair) { _ = p.backend.SetReadDeadline(time.Now()) })},
	} {
		c, caller, _ := halfway(t, cut.server, cut.client)
		cut.by(c)
		if _, err := io.ReadAll(caller); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("%s: it ended with %v", name, err)
		}
	}
}

func eachPair(do func(*pair)) func(*Conduit) {
	return func(c *Conduit) {
		c.withPairs(func() {
			for p := range c.pairs {
				do(p)
			}
		})
	}
}

func TestDrainingWaitsForAnAnswerThatHasGoneSilent(t *testing.T) {
	t.Parallel()
	c, caller, finish := halfway(t, transport.Config{}, transport.Config{})
	eventually(t, "a lull", func() bool { return c.calls.Working() == 0 })
	once, cancel := context.WithCancel(t.Context())
	cancel()
	c.Drain(once)
	close(finish)
	if rest, err := io.ReadAll(caller); err != nil || string(rest) != "rest" {
		t.Errorf("got %q, %v", rest, err)
	}
}
