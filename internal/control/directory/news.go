package directory

import (
	"slices"

	"google.golang.org/protobuf/proto"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// newsRecords keeps a message under 1 MiB, however long the names and the lists of cells.
const newsRecords = 1024

// Encode returns the records as any number of encoded GateNews messages.
func Encode(records []*ebbv1.GateRecord) (parts [][]byte, err error) {
	for chunk := range slices.Chunk(records, newsRecords) {
		part, err := proto.Marshal(&ebbv1.GateNews{Gates: chunk})
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}
