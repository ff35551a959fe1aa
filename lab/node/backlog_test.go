package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestBacklogsKeepTheirOrderAndLittleInMemory(t *testing.T) {
	rng, file := rand.New(rand.NewPCG(1, 1)), &pageFile{}
	backlogs := [2]backlog{{file: file}, {file: file}}
	var pushed, popped [2]uint64
	nth := func(client int, n uint64) learned {
		return learned{fmt.Sprint(client, "/", n), n, float64(n % 3), time.Duration(n % 2)}
	}
	for step := 0; step < 20_000 || popped != pushed; step++ {
		i := rng.IntN(2)
		b := &backlogs[i]
		if step < 20_000 && rng.IntN(4) > 0 {
			b.push(nth(i, pushed[i]))
			pushed[i]++
		} else if !b.empty() {
			if got, want := b.pop(), nth(i, popped[i]); got != want {
				t.Fatalf("got %v, want %v", got, want)
			}
			popped[i]++
		}
		if held := len(b.head) + len(b.tail); held > 2*pageOutcomes || b.empty() != (popped[i] == pushed[i]) {
			t.Fatalf("%d pushed, %d popped and %d in memory", pushed[i], popped[i], held)
		}
	}
}
