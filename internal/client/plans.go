package client

import (
	"context"

	"github.com/lanternfeed/ebb/internal/base/spelling"
)

// Plans holds a request's enhanced computations, by name.
type Plans[T any] map[string]func(context.Context) (T, error)

// named returns the plan that has a name, in any letter case, or nil.
func (p Plans[T]) named(name string) func(context.Context) (T, error) {
	_, plan, _ := spelling.Find(p, name)
	return plan
}
