//go:build cgo

package store

// With cgo, pebble takes its buffers from malloc, on whichever thread runs the
// goroutine. glibc gives each thread an arena, up to eight a core, and an arena keeps
// what is freed in it. So the process would grow until compactions had visited them
// all. The limit must be set before Go starts its threads.

/*
#include <malloc.h>

__attribute__((constructor)) static void limit_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
