package succession

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A new field must be carried by inherit and checked by TestAllThatAClusterHoldsSurvivesItsImportAndARestart, or be one cluster's own.
func TestEveryFieldThatControllersStoreIsImportedOrTheClustersOwn(t *testing.T) {
	imported := strings.Fields("controls key config withdrawals costs belongings stop limit scoped")
	own := strings.Fields("format leaders last_change config_change unix_ms")
	for _, message := range []proto.Message{new(pb.ControllerState), new(pb.Controls), new(pb.Bequest)} {
		for fields, i := message.ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
			if f := fields.Get(i); !slices.Contains(slices.Concat(imported, own), string(f.Name())) {
				t.Errorf("an import does not carry %s", f.FullName())
			}
		}
	}
}
