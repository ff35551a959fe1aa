package ebbredis_test

import (
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/ebbredis"
)

func TestNoCommandThatIsTakenForAReadWrites(t *testing.T) {
	server, _ := startRedis(t)
	known, err := server.Command(t.Context()).Result()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range ebbredis.ReadCommands {
		if info := known[name]; info != nil && slices.Contains(info.Flags, "write") {
			t.Errorf("%s writes", name)
		}
	}
}
