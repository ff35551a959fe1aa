package check

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/gctest"
)

func TestMain(m *testing.M) { gctest.Main(m) }
