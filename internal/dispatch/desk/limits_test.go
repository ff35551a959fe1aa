package desk

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestClientsEnterUpToTheLimit(t *testing.T) {
	f := start(t, answering(gateID, func(*pb.Job) []byte { return nil }))
	for i := range MaxClients + 1 {
		if _, err := f.enter(""); (err == nil) != (i < MaxClients) {
			t.Fatalf("client %d: %v", i+1, err)
		}
	}
}
