package directory

import (
	"slices"

	"google.golang.org/protobuf/proto"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// newsRecords keeps a usual message under 32 KiB. gRPC gives each larger one a buffer of 1 MiB, for every relay.
const newsRecords = 256

// Encode returns news as any number of encoded GateNews messages. Its
// names have all come off the wire, so they are valid and this cannot fail.
func Encode(news *ebbv1.GateNews) (parts [][]byte) {
	add := func(m *ebbv1.GateNews) {
		part, _ := proto.Marshal(m)
		parts = append(parts, part)
	}
	if len(news.GetLapsed()) > 0 {
		add(&ebbv1.GateNews{Lapsed: news.GetLapsed()})
	}
	for chunk := range slices.Chunk(news.GetGates(), newsRecords) {
		add(&ebbv1.GateNews{Gates: chunk})
	}
	return parts
}
