package ranking

import (
	"encoding/binary"
	"hash/crc32"
	"sync"
)

const (
	// MinCandidateBytes is a candidate's id and features. A call that carries more for each has an embedding too.
	MinCandidateBytes = 2 * Width
	// MaxCandidateBytes is the most that a call may carry for each candidate.
	MaxCandidateBytes = 16 << 10

	embeddingStarts = 1 << 16
)

// Embeddings is a packed list of equally many bytes for each candidate, in the candidates' order.
type Embeddings []byte

// embeddingTable holds every item's embedding. They overlap, so that the table stays in cache.
var embeddingTable = sync.OnceValue(func() (table []byte) {
	for len(table) < embeddingStarts+MaxCandidateBytes {
		table = binary.LittleEndian.AppendUint64(table, Mix(uint64(len(table))))
	}
	return table
})

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// AppendEmbeddings appends what a call that carries candidateBytes for each candidate has beside ids and features.
func AppendEmbeddings(dst Embeddings, c Candidates, candidateBytes int) Embeddings {
	each := candidateBytes - MinCandidateBytes
	if each <= 0 {
		return dst
	}
	table := embeddingTable()
	dst, out := extend(dst, c.Len()*each)
	for ; len(c) >= Width; c, out = c[Width:], out[each:] {
		copy(out[:each], table[Mix(uint64(binary.LittleEndian.Uint32(c)))%embeddingStarts:])
	}
	return dst
}

// Blend changes each candidate's features by every byte of its embedding.
func (f Features) Blend(e Embeddings) {
	if len(f) < Width || len(e) == 0 {
		return
	}
	for each := len(e) / (len(f) / Width); len(f) >= Width; f, e = f[Width:], e[each:] {
		binary.LittleEndian.PutUint32(f, binary.LittleEndian.Uint32(f)^crc32.Checksum(e[:each], castagnoli))
	}
}
