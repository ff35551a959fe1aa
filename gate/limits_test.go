package gate

import (
	"context"
	"testing"
)

func TestDispatchersConnectUpToTheLimit(t *testing.T) {
	g := freshGate(t, 1, func(context.Context) error { return nil })
	for range MaxClients {
		connect(t, g)
	}
	if lane := g.connect(new(dispatcher)); lane != 0 {
		t.Errorf("a dispatcher past the limit got lane %d", lane)
	}
}
