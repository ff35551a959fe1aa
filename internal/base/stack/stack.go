// Package stack grows a new goroutine's stack while there is little on it. Left to grow deep
// inside protobuf's coder, a stack is moved several times over, with every frame looked up each time.
package stack

// Grow makes room for most calls. It is for the first line of a goroutine.
func Grow() { _ = use(0) }

//go:noinline
func use(i int) byte {
	var room [9 << 10]byte
	return room[i]
}
