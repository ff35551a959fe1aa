package link

import (
	"bytes"
	"runtime"
	"testing"
)

func TestOneReaderKeepsOneBufferWhereverItRuns(t *testing.T) {
	body, used := make([]byte, 300<<10), map[*byte]bool{}
	for range 20 {
		var b largeBody
		got, err := b.read(bytes.NewReader(body), len(body))
		if err != nil {
			t.Fatal(err)
		}
		used[&got[0]] = true
		b.release()
		runtime.GC() // Two collections hide a pool's buffers, as a move to another processor does.
		runtime.GC()
	}
	if len(used) > 2 {
		t.Errorf("it used %d buffers", len(used))
	}
}
