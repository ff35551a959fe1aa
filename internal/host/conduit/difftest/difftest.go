// Package difftest holds traffic that must go the same way through a proxy as it does directly.
package difftest

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"
)

// patience bounds a case that a proxy has hung. It is no claim about speed.
const patience = 20 * time.Second

// Via puts something in front of a backend until the test ends, and returns the address to call.
// The backend speaks HTTP/2 alone if h2 is set.
type Via func(t *testing.T, backend string, h2 bool) string

// A scenario starts a backend, talks to it, and tells what both ends saw.
type scenario func(t *testing.T, via Via) string

// Run plays every case directly and through via, and fails those in which either end can tell.
// It leaves out the cases that except names.
func Run(t *testing.T, via Via, except ...string) {
	direct := func(_ *testing.T, backend string, _ bool) string { return backend }
	for group, cases := range map[string]map[string]scenario{"http1": httpCases(false), "http2": httpCases(true), "wire": wireCases, "grpc": grpcCases} {
		for name, play := range cases {
			if slices.Contains(except, name) {
				continue
			}
			t.Run(group+"/"+name, func(t *testing.T) {
				t.Parallel()
				want, got := steady(play(t, direct)), steady(play(t, via))
				if t.Log(want); got != want {
					t.Errorf("through the proxy:\n%.2000s", got)
				}
			})
		}
	}
}

var varying = regexp.MustCompile(`127\.0\.0\.1:\d+|\w+, \d+ \w+ \d+ [\d:]+ GMT|0x[0-9a-f]+`)

// steady blanks ports, dates and pointers.
func steady(story string) string { return varying.ReplaceAllString(story, "_") }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listen(t *testing.T) net.Listener {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// crowd has callers make calls at once, and returns the different ways in which those ended.
func crowd(callers, calls int, call func() string) string {
	var (
		mu    sync.Mutex
		ends  []string
		group sync.WaitGroup
	)
	for range callers {
		group.Go(func() {
			for range calls {
				end := steady(call())
				mu.Lock()
				ends = append(ends, end)
				mu.Unlock()
			}
		})
	}
	group.Wait()
	slices.Sort(ends)
	return fmt.Sprint(slices.Compact(ends))
}

// happens reports whether something arrives on c.
func happens(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-time.After(patience):
		return false
	}
}
