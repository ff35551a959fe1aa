package lanewire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var versionsField = new(pb.LaneReply).ProtoReflect().Descriptor().Fields().ByName("versions").Number()

// VersionsOf reads the versions in an encoded LaneReply, without copying its payload. It stops at anything malformed, which the client will refuse.
func VersionsOf(encoded []byte) map[string]string {
	var reply pb.LaneReply
	for len(encoded) > 0 {
		field, _, n := protowire.ConsumeField(encoded)
		if n < 0 || field == versionsField && (proto.UnmarshalOptions{Merge: true}).Unmarshal(encoded[:n], &reply) != nil {
			break
		}
		encoded = encoded[n:]
	}
	return reply.Versions
}
