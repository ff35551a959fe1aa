// Package piecewise encodes and decodes a large protobuf message a piece at a time, with a call between the pieces,
// so that extra work can give way. The library does the coding of each piece.
//
// One string, one bytes field, and one list of numbers of a fixed width stay whole, since those are only copied.
package piecewise

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// pieceBytes take about 100 µs to decode where they are all tiny messages.
	pieceBytes = 2 << 10
	// A message that is nested past deepest is left to the library, which has its own limit.
	deepest = 100
	// mapValue is the field of a map's entry that has its value.
	mapValue = 2
)

// Unmarshal is proto.Unmarshal. It ends at the first error of between.
func Unmarshal(b []byte, m proto.Message, between func() error) error {
	if len(b) <= pieceBytes {
		return proto.Unmarshal(b, m)
	}
	proto.Reset(m)
	if err := decoder(between).message(b, m.ProtoReflect(), 0); err != nil {
		return err
	}
	return proto.CheckInitialized(m)
}

type decoder func() error

// piece merges whole fields into m.
func (d decoder) piece(b []byte, m protoreflect.Message) error {
	if len(b) == 0 {
		return nil
	}
	if err := d(); err != nil {
		return err
	}
	return proto.UnmarshalOptions{Merge: true, AllowPartial: true}.Unmarshal(b, m.Interface())
}

func (d decoder) message(b []byte, m protoreflect.Message, depth int) error {
	small := 0 // the bytes at the start of b that are whole fields, and small ones
	for small < len(b) && depth < deepest {
		_, _, size := protowire.ConsumeField(b[small:])
		if size < 0 {
			break // The library names the fault.
		}
		if small+size <= pieceBytes {
			small += size
			continue
		}
		var err error
		if small > 0 {
			size, err = small, d.piece(b[:small], m)
		} else {
			err = d.largeField(b[:size], m, depth)
		}
		if b, small = b[size:], 0; err != nil {
			return err
		}
	}
	return d.piece(b, m)
}

func (d decoder) largeField(b []byte, m protoreflect.Message, depth int) error {
	number, wireType, tagSize := protowire.ConsumeTag(b)
	field := m.Descriptor().Fields().ByNumber(number)
	if field == nil || wireType != protowire.BytesType {
		return d.piece(b, m)
	}
	content, _ := protowire.ConsumeBytes(b[tagSize:])
	switch isMessage := field.Kind() == protoreflect.MessageKind; {
	case field.IsMap() && field.MapValue().Message() != nil:
		return d.entry(content, m, field, depth)
	case field.IsList() && isMessage:
		return d.message(content, m.Mutable(field).List().AppendMutable().Message(), depth+1)
	case field.IsList() && isVarint(field.Kind()):
		return d.varints(content, m, number)
	case isMessage && !field.IsMap():
		return d.message(content, m.Mutable(field).Message(), depth+1)
	}
	return d.piece(b, m)
}

// entry has the library read the key, from the entry without its value.
func (d decoder) entry(b []byte, m protoreflect.Message, field protoreflect.FieldDescriptor, depth int) error {
	var rest []byte
	value := m.Mutable(field).Map().NewValue()
	for len(b) > 0 {
		number, wireType, size := protowire.ConsumeField(b)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if number == mapValue && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(b)
			content, _ := protowire.ConsumeBytes(b[tagSize:])
			if err := d.message(content, value.Message(), depth+1); err != nil {
				return err
			}
		} else {
			rest = append(rest, b[:size]...)
		}
		b = b[size:]
	}
	keyed := m.New()
	err := d.piece(appendField(nil, field.Number(), rest), keyed)
	for key := range keyed.Get(field).Map().Range {
		m.Mutable(field).Map().Set(key, value)
	}
	return err
}

// varints decodes each piece apart, since the library would copy the whole list to make room for it.
func (d decoder) varints(b []byte, m protoreflect.Message, number protowire.Number) error {
	const more = 0x80 // is set in each byte of a number but its last
	for len(b) > 0 {
		size := min(len(b), pieceBytes)
		for size < len(b) && b[size-1]&more != 0 {
			size++
		}
		part := m.New()
		if err := d.piece(appendField(nil, number, b[:size]), part); err != nil {
			return err
		}
		proto.Merge(m.Interface(), part.Interface())
		b = b[size:]
	}
	return nil
}

func appendField(b []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, number, protowire.BytesType), content)
}

func isVarint(kind protoreflect.Kind) bool {
	switch kind {
	case protoreflect.BoolKind, protoreflect.EnumKind, protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Uint32Kind,
		protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Uint64Kind:
		return true
	default:
		return false
	}
}
