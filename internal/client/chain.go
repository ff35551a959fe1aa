package client

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Step is ebb.Step, which documents the fields.
type Step struct {
	Stage, Method string
	In, Out       proto.Message
	Carry         []string
	Check         func() error
}

// Chain sends steps as one part.
func Chain(ctx context.Context, steps []Step) error {
	s := scopeOf(ctx)
	if s == nil {
		return errOutsidePlan
	}
	return s.track(ctx, func() error {
		if len(steps) > lanewire.MaxSteps {
			return fmt.Errorf("ebb: the chain has %d steps, and the limit is %d", len(steps), lanewire.MaxSteps)
		}
		calls := make([]call, len(steps))
		for i, step := range steps {
			calls[i] = call{stage: step.Stage, method: step.Method, in: step.In, out: step.Out, check: step.Check}
			for _, name := range step.Carry {
				carry, err := carryOf(steps[:i], step, name)
				if err != nil {
					return err
				}
				calls[i].carries = append(calls[i].carries, carry)
			}
		}
		return s.invoke(ctx, calls)
	})
}

func fieldsOf(m any) protoreflect.FieldDescriptors {
	return m.(proto.Message).ProtoReflect().Descriptor().Fields()
}

func carryOf(earlier []Step, step Step, name string) (*pb.Carry, error) {
	to := fieldsOf(step.In).ByName(protoreflect.Name(name))
	if to == nil || step.In.ProtoReflect().Has(to) {
		return nil, fmt.Errorf("ebb: the request to %s has no unset field %q to carry into", step.Method, name)
	}
	if to.Kind() == protoreflect.GroupKind {
		return nil, fmt.Errorf("ebb: %s is encoded as a group, which cannot be carried", to.FullName())
	}
	for i, e := range slices.Backward(earlier) {
		if from := fieldsOf(e.Out).ByName(to.Name()); from == nil {
			continue
		} else if !sameType(from, to) {
			return nil, fmt.Errorf("ebb: %s and %s differ in type", from.FullName(), to.FullName())
		} else {
			return &pb.Carry{Step: uint32(i), From: int32(from.Number()), To: int32(to.Number())}, nil
		}
	}
	return nil, fmt.Errorf("ebb: no step before %s answers with a field %q", step.Method, name)
}

func sameType(a, b protoreflect.FieldDescriptor) bool {
	if a.IsMap() && b.IsMap() {
		return sameType(a.MapKey(), b.MapKey()) && sameType(a.MapValue(), b.MapValue())
	}
	return a.Kind() == b.Kind() && a.IsList() == b.IsList() &&
		(a.Message() == nil || a.Message().FullName() == b.Message().FullName()) && (a.Enum() == nil || a.Enum().FullName() == b.Enum().FullName())
}
