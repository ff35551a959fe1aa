package link

import (
	"slices"
	"testing"
)

func TestFramesAreCountedHoweverTheBytesAreCut(t *testing.T) {
	var stream []byte
	sizes := []int{0, 1, 300, 0, 5, 17}
	for _, size := range sizes {
		err := New(nil, size).appendFrame(&stream, 1, func(b []byte) ([]byte, error) { return append(b, make([]byte, size)...), nil })
		if err != nil {
			t.Fatal(err)
		}
	}
	for cut := 1; cut <= len(stream); cut++ {
		var c Counter
		frames := 0
		for piece := range slices.Chunk(stream, cut) {
			frames += c.Count(piece)
		}
		if frames != len(sizes) {
			t.Fatalf("in pieces of %d bytes there were %d frames", cut, frames)
		}
	}
}
