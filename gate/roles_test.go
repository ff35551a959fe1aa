package gate

import (
	"log/slog"
	"testing"

	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	"github.com/lanternfeed/ebb/transport"
)

func TestOnlyAServerMaySendExtraWork(t *testing.T) {
	issue := catest.New(t)
	g, err := New(Config{Pool: "p", Cores: 1, Transport: issue(transport.Gate), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	for _, role := range []transport.Role{transport.Server, transport.Client, transport.Gate, transport.Recorder, transport.Operator} {
		conn, err := issue(role).Dial(t.Context(), g.Addr(), transport.Gate)
		if err != nil {
			t.Fatal(err)
		}
		c := caller{link.New(conn, lanewire.MaxDispatchFrame), t}
		c.start(1)
		if _, _, err := c.Receive(); (err == nil) != (role == transport.Server) {
			t.Errorf("the role %s got the error %v", role, err)
		}
		_ = conn.Close()
	}
}
