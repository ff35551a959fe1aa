package piecewise

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// pieceValues take about 100 µs to count and encode. Values are counted, since to learn a message's size takes a pass over all of it.
const pieceValues = 256

// MarshalAppend is that of proto.MarshalOptions. It ends at the first error of between.
func MarshalAppend(b []byte, m proto.Message, between func() error) ([]byte, error) {
	e := encoder{out: b, between: between}
	if e.message(m.ProtoReflect(), 0); e.err != nil {
		return nil, e.err
	}
	return e.out, proto.CheckInitialized(m)
}

// encoder does nothing after its first error.
type encoder struct {
	out     []byte
	between func() error
	spent   int // values since between was called
	err     error
}

func (e *encoder) spend(values int) {
	if e.spent += values; e.spent > pieceValues && e.err == nil {
		e.spent, e.err = 0, e.between()
	}
}

// piece has the library encode a message of so many values.
func (e *encoder) piece(m protoreflect.Message, values int) {
	if e.spend(values); e.err == nil {
		e.out, e.err = proto.MarshalOptions{AllowPartial: true}.MarshalAppend(e.out, m.Interface())
	}
}

func (e *encoder) message(m protoreflect.Message, depth int) {
	if values := pieceValues - left(m, pieceValues); values <= pieceValues || depth == deepest {
		e.piece(m, values)
		return
	}
	e.spend(pieceValues)
	for field, value := range m.Range {
		switch {
		case field.IsMap():
			e.entries(m, field, value.Map(), depth)
		case field.IsList() && !isCopied(field):
			e.list(m, field, value.List(), depth)
		case field.Kind() == protoreflect.MessageKind:
			e.within(field.Number(), func() { e.message(value.Message(), depth+1) })
		default:
			part := m.New()
			part.Set(field, value)
			e.piece(part, 1)
		}
	}
	e.out = append(e.out, m.GetUnknown()...)
}

// within makes a field of what write adds.
func (e *encoder) within(number protowire.Number, write func()) {
	e.out = protowire.AppendTag(e.out, number, protowire.BytesType)
	start := len(e.out)
	if write(); e.err == nil {
		e.out = slices.Insert(e.out, start, protowire.AppendVarint(nil, uint64(len(e.out)-start))...)
	}
}

func (e *encoder) list(m protoreflect.Message, field protoreflect.FieldDescriptor, list protoreflect.List, depth int) {
	if field.Kind() == protoreflect.MessageKind {
		for i := 0; i < list.Len() && e.err == nil; i++ {
			e.within(field.Number(), func() { e.message(list.Get(i).Message(), depth+1) })
		}
		return
	}
	if field.IsPacked() { // It stays one field, since a reader copies the whole list for each field that it comes in.
		e.within(field.Number(), func() { e.scalars(m, field, list) })
	} else {
		e.scalars(m, field, list)
	}
}

// scalars writes a list that holds no messages, and of a packed one only the values.
func (e *encoder) scalars(m protoreflect.Message, field protoreflect.FieldDescriptor, list protoreflect.List) {
	part := m.New()
	some := part.Mutable(field).List()
	for i := 0; i < list.Len() && e.err == nil; i++ {
		if some.Append(list.Get(i)); some.Len() == pieceValues || i == list.Len()-1 {
			start := len(e.out)
			if e.piece(part, some.Len()); field.IsPacked() && e.err == nil {
				_, _, tagSize := protowire.ConsumeTag(e.out[start:])
				values, _ := protowire.ConsumeBytes(e.out[start+tagSize:])
				e.out = append(e.out[:start], values...)
			}
			some.Truncate(0)
		}
	}
}

func (e *encoder) entries(m protoreflect.Message, field protoreflect.FieldDescriptor, entries protoreflect.Map, depth int) {
	part := m.New()
	one := part.Mutable(field).Map()
	for key, value := range entries.Range {
		if e.err != nil {
			return
		}
		if values := pieceValues - leftAfter(field.MapValue(), value, pieceValues); values <= pieceValues {
			one.Set(key, value)
			e.piece(part, values)
		} else { // The library writes the key with an empty value, into which a reader merges the real one.
			one.Set(key, one.NewValue())
			e.within(field.Number(), func() {
				e.bareEntry(part)
				e.within(mapValue, func() { e.message(value.Message(), depth+1) })
			})
		}
		one.Clear(key)
	}
}

// bareEntry adds the content of a message's only field.
func (e *encoder) bareEntry(m protoreflect.Message) {
	start := len(e.out)
	if e.piece(m, 1); e.err == nil {
		_, _, tagSize := protowire.ConsumeTag(e.out[start:])
		content, _ := protowire.ConsumeBytes(e.out[start+tagSize:])
		e.out = append(e.out[:start], content...)
	}
}

// left takes a message's values from a budget, and stops counting once that is negative.
func left(m protoreflect.Message, budget int) int {
	budget--
	for field, value := range m.Range {
		switch {
		case budget < 0:
			return budget
		case field.IsMap():
			for _, each := range value.Map().Range {
				if budget = leftAfter(field.MapValue(), each, budget); budget < 0 {
					break
				}
			}
		case field.IsList() && field.Message() != nil:
			for i, list := 0, value.List(); i < list.Len() && budget >= 0; i++ {
				budget = left(list.Get(i).Message(), budget)
			}
		case field.IsList() && isCopied(field):
			budget -= 1 + value.List().Len()/copiedPerValue
		case field.IsList():
			budget -= 1 + value.List().Len()/scalarsPerValue
		default:
			budget = leftAfter(field, value, budget)
		}
	}
	return budget
}

// So many of a list's elements take about as long as one other value.
const scalarsPerValue, copiedPerValue = 32, 256

// leftAfter is left for one value.
func leftAfter(field protoreflect.FieldDescriptor, value protoreflect.Value, budget int) int {
	if field.Message() != nil {
		return left(value.Message(), budget)
	}
	return budget - 1
}

// isCopied is true of numbers of a fixed width.
func isCopied(field protoreflect.FieldDescriptor) bool {
	kind := field.Kind()
	return field.Message() == nil && !isVarint(kind) && kind != protoreflect.StringKind && kind != protoreflect.BytesKind
}
