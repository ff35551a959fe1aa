package lanewire

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

func TestAMessageThatWouldGrowPastTheLimitIsRefused(t *testing.T) {
	packed, err := compress(t.Context(), make([]byte, 1001), gzip.Name)
	if err != nil || len(packed) > 100 {
		t.Fatal(len(packed), err)
	}
	for limit, want := range map[int]codes.Code{1000: codes.ResourceExhausted, 1001: codes.OK} {
		if _, err := decompress(t.Context(), packed, gzip.Name, limit); status.Code(err) != want {
			t.Errorf("with a limit of %d: %v", limit, err)
		}
	}
}

type ownCodec struct{ RawCodec }

func (ownCodec) Marshal(any) ([]byte, error) { return []byte("own"), nil }

func TestAProgramsOwnCodecForProtobufIsUsed(t *testing.T) {
	stock, _ := codecNamed("")
	if _, plain := stock.isPlain(new(emptypb.Empty)); !plain {
		t.Error("grpc-go's codec is not known for what it is")
	}
	defer encoding.RegisterCodecV2(encoding.GetCodecV2("proto"))
	encoding.RegisterCodec(ownCodec{"proto"})
	for _, name := range []string{"", "proto", "unknown"} {
		for _, message := range []any{new(emptypb.Empty), "of another library"} {
			c, _ := codecNamed(name)
			if b, err := c.marshal(t.Context(), nil, message); string(b) != "own" {
				t.Errorf("under the name %q, %T became %q (%v)", name, message, b, err)
			}
		}
	}
}
