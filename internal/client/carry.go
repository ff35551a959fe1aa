package client

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func fieldsOf(m proto.Message) protoreflect.FieldDescriptors {
	return m.ProtoReflect().Descriptor().Fields()
}

func target(in proto.Message, c *pb.Carry) protoreflect.FieldDescriptor {
	return fieldsOf(in).ByNumber(protoreflect.FieldNumber(c.To))
}

func isRequired(in proto.Message, c *pb.Carry) bool {
	return target(in, c).Cardinality() == protoreflect.Required
}

// carriesOf finds the source of each field that a step carries. A name that is repeated counts once.
func carriesOf(earlier []Step, step Step) (carries []*pb.Carry, err error) {
	for i, name := range step.Carry {
		if slices.Contains(step.Carry[:i], name) {
			continue
		}
		carry, err := carryOf(earlier, step, name)
		if err != nil {
			return nil, err
		}
		carries = append(carries, carry)
	}
	return carries, nil
}

func carryOf(earlier []Step, step Step, name string) (*pb.Carry, error) {
	to := fieldsOf(step.In).ByName(protoreflect.Name(name))
	if to == nil || step.In.ProtoReflect().Has(to) {
		return nil, fmt.Errorf("ebb: the request to %s has no unset field %q to carry into", step.Method, name)
	}
	if to.Kind() == protoreflect.GroupKind {
		return nil, fmt.Errorf("ebb: %s is encoded as a group, which cannot be carried", to.FullName())
	}
	var namesake protoreflect.FieldDescriptor
	for i, e := range slices.Backward(earlier) {
		if from := fieldsOf(e.Out).ByName(to.Name()); from != nil && sameType(from, to) {
			return &pb.Carry{Step: uint32(i), From: int32(from.Number()), To: int32(to.Number())}, nil
		} else if from != nil {
			namesake = from
		}
	}
	if namesake != nil {
		return nil, fmt.Errorf("ebb: %s and %s differ in type", namesake.FullName(), to.FullName())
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

// withCarried returns the request that a gate would make of in and the encoded answers. It leaves in as it is.
func withCarried(in proto.Message, carries []*pb.Carry, answers [][]byte) (_ proto.Message, err error) {
	if len(carries) == 0 {
		return in, nil
	}
	filled := in.ProtoReflect().New().Interface()
	proto.Merge(filled, in)
	var fields []byte
	for _, c := range carries {
		filled.ProtoReflect().Clear(target(in, c)) // If in is an earlier Out, that step has set it.
		if fields, err = lanewire.AppendCarried(fields, answers[c.Step], c); err != nil {
			return nil, err
		}
	}
	return filled, proto.UnmarshalOptions{Merge: true}.Unmarshal(fields, filled)
}

// holdsOut reports whether m, or a message inside it, is the Out of one of the steps.
func holdsOut(m protoreflect.Message, steps []Step) (held bool) {
	self := protoadapt.MessageV1Of(m.Interface()) // A message of the older interface may have several wrappers.
	if slices.ContainsFunc(steps, func(s Step) bool { return protoadapt.MessageV1Of(s.Out) == self }) {
		return true
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap() && field.MapValue().Message() == nil:
		case field.IsMap():
			v.Map().Range(func(_ protoreflect.MapKey, v protoreflect.Value) bool {
				held = holdsOut(v.Message(), steps)
				return !held
			})
		case field.IsList():
			for i, list := 0, v.List(); i < list.Len() && !held; i++ {
				held = holdsOut(list.Get(i).Message(), steps)
			}
		default:
			held = holdsOut(v.Message(), steps)
		}
		return !held
	})
	return held
}
