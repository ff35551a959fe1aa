package ebb

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// Step is one call of a Chain.
type Step struct {
	// Stage is one of the plan's stages, and Method a full gRPC method name, such as "/feed.Ranker/Score".
	Stage, Method string
	In, Out       proto.Message
	// Carry names fields that In leaves unset. Each is filled, on the way, from the field
	// of the same name and type in the latest earlier step's Out that has one.
	Carry []string
	// Check, if set, says whether Out is whole. An error counts against the host that made it.
	Check func() error
}

// Chain makes calls one after another, where each needs only fields of the answers
// before it. The answers go from host to host through the dispatcher, and all come back at
// the end, which saves a round trip for each step after the first. If any fails, so does the plan.
//
// The calls take a round trip each if the client has Interceptors, if an In is or
// holds an earlier Out, or if a carried field is required.
func Chain(ctx context.Context, steps ...Step) error {
	chain := make([]client.Step, 0, lanewire.MaxSteps) // A constant size stays off the heap.
	for _, step := range steps {
		chain = append(chain, client.Step(step))
	}
	return client.Chain(ctx, chain)
}
