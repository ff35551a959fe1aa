package link

import (
	"bytes"
	"runtime"
	"testing"
)

func TestOneReaderKeepsOneBufferWhereverItRuns(t *testing.T) {
	body, used := make([]byte, 300<<10), map[*byte]bool{}
	for range 20 {
		a := arriving{size: len(body), useBlocks: true}
		if err := a.read(bytes.NewReader(body), len(body)); err != nil {
			t.Fatal(err)
		}
		got, block := a.take()
		used[&got[0]] = true
		block.Release()
		runtime.GC() // Two collections hide a pool's buffers, as a move to another processor does.
		runtime.GC()
	}
	if len(used) > 2 {
		t.Errorf("it used %d buffers", len(used))
	}
}
