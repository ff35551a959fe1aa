package sim

// spares keeps what one loop has finished with, to be used again while it is still in the cache.
type spares[T any] []*T

// get returns one as it was left, or a new one.
func (s *spares[T]) get() *T {
	n := len(*s) - 1
	if n < 0 {
		return new(T)
	}
	spare := (*s)[n]
	*s = (*s)[:n]
	return spare
}

func (s *spares[T]) put(spare *T) { *s = append(*s, spare) }
