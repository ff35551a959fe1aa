package proxy

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

func TestMain(m *testing.M) {
	slowtest.Overlap()
	m.Run()
}
