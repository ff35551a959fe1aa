package link

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Protobuf copies every field of bytes, both ways. This file writes and reads the same encoding, and leaves large fields where they are.

// leastInPlace is about the size at which a copy costs more than the reflection that avoids it.
const leastInPlace = 16 << 10

// Unmarshal is proto.Unmarshal into an empty message, whose large fields then share encoded's memory.
// Each of those is at least an eighth of it, so that keeping one does not keep much more.
func Unmarshal(encoded []byte, m proto.Message) error {
	if len(encoded) < leastInPlace {
		return proto.Unmarshal(encoded, m)
	}
	return mergeInPlace(encoded, m.ProtoReflect(), max(leastInPlace, len(encoded)/8))
}

func mergeInPlace(b []byte, m protoreflect.Message, least int) error {
	merge := func(fields []byte) error { return proto.UnmarshalOptions{Merge: true}.Unmarshal(fields, m.Interface()) }
	for small := 0; small < len(b); {
		number, kind, length := protowire.ConsumeField(b[small:])
		if length < 0 {
			return protowire.ParseError(length)
		}
		var field protoreflect.FieldDescriptor
		if kind == protowire.BytesType && length >= least {
			field = m.Descriptor().Fields().ByNumber(number)
		}
		if field == nil || !mayBeLarge(field) {
			small += length
			continue
		}
		_, _, tag := protowire.ConsumeTag(b[small:])
		value, _ := protowire.ConsumeBytes(b[small+tag:])
		err := merge(b[:small])
		switch {
		case err != nil:
		case field.Message() != nil && field.IsList():
			err = mergeInPlace(value, m.Mutable(field).List().AppendMutable().Message(), least)
		case field.Message() != nil:
			err = mergeInPlace(value, m.Mutable(field).Message(), least)
		case field.IsList():
			m.Mutable(field).List().Append(protoreflect.ValueOfBytes(slices.Clip(value)))
		default:
			m.Set(field, protoreflect.ValueOfBytes(slices.Clip(value)))
		}
		if err != nil {
			return err
		}
		b, small = b[small+length:], 0
	}
	return merge(b)
}

func mayBeLarge(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.MessageKind && !field.IsMap()
}

// marshalInPlace returns m's encoding in parts, of which the large ones are m's own memory.
func marshalInPlace(m protoreflect.Message) (parts [][]byte, err error) {
	rest := m.New()
	rest.SetUnknown(m.GetUnknown())
	parts = append(parts, nil) // for rest
	for field, value := range m.Range {
		values := []protoreflect.Value{value}
		if field.IsList() && mayBeLarge(field) {
			values = make([]protoreflect.Value, value.List().Len())
			for i := range values {
				values[i] = value.List().Get(i)
			}
		}
		size := func(v protoreflect.Value) int {
			if field.Message() != nil {
				return proto.Size(v.Message().Interface())
			}
			return len(v.Bytes())
		}
		if !mayBeLarge(field) || !slices.ContainsFunc(values, func(v protoreflect.Value) bool { return size(v) >= leastInPlace }) {
			rest.Set(field, value)
			continue
		}
		for _, v := range values {
			parts = append(parts, protowire.AppendVarint(protowire.AppendTag(nil, field.Number(), protowire.BytesType), uint64(size(v))))
			if field.Message() == nil {
				parts = append(parts, v.Bytes())
				continue
			}
			inner, err := marshalInPlace(v.Message())
			if err != nil {
				return nil, err
			}
			parts = append(parts, inner...)
		}
	}
	parts[0], err = proto.Marshal(rest.Interface())
	return parts, err
}
