package lanewire

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
)

func TestAMessageThatWouldGrowPastTheLimitIsRefused(t *testing.T) {
	packed, err := compress(make([]byte, 1001), gzip.Name)
	if err != nil || len(packed) > 100 {
		t.Fatal(len(packed), err)
	}
	for limit, want := range map[int]codes.Code{1000: codes.ResourceExhausted, 1001: codes.OK} {
		if _, err := decompress(packed, gzip.Name, limit); status.Code(err) != want {
			t.Errorf("with a limit of %d: %v", limit, err)
		}
	}
}
