package piecewise

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/structpb"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func carryOn() error { return nil }

// filler makes random messages of about so many values.
type filler struct {
	*rand.Rand
	values int
}

func (f *filler) fill(m protoreflect.Message) protoreflect.Message {
	for fields, i := m.Descriptor().Fields(), 0; i < fields.Len() && f.values > 0; i++ {
		field := fields.Get(f.IntN(fields.Len()))
		for range []int{1, 2, 3, 300}[f.IntN(4)] {
			if f.values < -1000 {
				break
			}
			switch f.values--; {
			case field.IsMap():
				entries := m.Mutable(field).Map()
				entries.Set(f.value(field.MapKey(), protoreflect.Value{}).MapKey(), f.value(field.MapValue(), entries.NewValue()))
			case field.IsList():
				list := m.Mutable(field).List()
				list.Append(f.value(field, list.NewElement()))
			case m.Has(field):
				f.values++
			default:
				m.Set(field, f.value(field, m.NewField(field)))
			}
		}
	}
	if f.IntN(8) == 0 {
		m.SetUnknown(appendField(nil, 9999, []byte("unknown")))
	}
	return m
}

func (f *filler) value(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	if field.Message() != nil {
		return protoreflect.ValueOf(f.fill(empty.Message()))
	}
	n := f.Uint64() >> f.IntN(64)
	zero := field.Default().Interface()
	if field.IsList() {
		zero = empty.Interface()
	}
	text := strconv.FormatUint(n, 10)
	if f.IntN(500) == 0 {
		text += strings.Repeat(".", pieceBytes)
	}
	for _, v := range []any{n%2 == 0, int32(n), int64(n), uint32(n), n, float32(n), float64(n), text, []byte(text), protoreflect.EnumNumber(n % 2)} {
		if reflect.TypeOf(v) == reflect.TypeOf(zero) {
			return protoreflect.ValueOf(v)
		}
	}
	panic(zero)
}

// Among them are maps, oneofs, lists of each kind, and required fields.
var samples = []proto.Message{
	new(structpb.Struct), new(structpb.Value), new(descriptorpb.FileDescriptorProto), new(descriptorpb.SourceCodeInfo), new(descriptorpb.UninterpretedOption),
	new(pb.Report), new(pb.LaneCall), dynamicpb.NewMessage((&structpb.Struct{}).ProtoReflect().Descriptor()),
}

func TestPiecesMeanWhatTheLibraryWouldHaveCoded(t *testing.T) {
	for seed := range uint64(6 * len(samples)) {
		f := filler{rand.New(rand.NewPCG(seed, 0)), 2000}
		empty := samples[int(seed)%len(samples)].ProtoReflect().New
		want := f.fill(empty()).Interface()
		whole, wantErr := proto.MarshalOptions{Deterministic: true}.Marshal(want)
		pieces, err := MarshalAppend([]byte("x"), want, carryOn)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("seed %d: encoding gives %v, want %v", seed, err, wantErr)
		}
		if got := empty().Interface(); err == nil && (proto.Unmarshal(pieces[1:], got) != nil || !proto.Equal(got, want)) {
			t.Fatalf("seed %d: the encoding is of another message", seed)
		}
		damaged := slices.Clone(whole)
		if len(damaged) > 0 {
			damaged[f.IntN(len(damaged))] = byte(f.Int())
		}
		for i, b := range [][]byte{whole, slices.Concat(whole, whole), whole[:len(whole)/2], damaged} {
			got, want := proto.Clone(want), empty().Interface()
			err, wantErr := Unmarshal(b, got, carryOn), proto.Unmarshal(b, want)
			if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
				t.Fatalf("seed %d, input %d: decoding gives %v, want %v, or another message", seed, i, err, wantErr)
			}
		}
	}
}

func TestLongListsOfScalarsKeepTheirOrder(t *testing.T) {
	want := new(descriptorpb.SourceCodeInfo_Location)
	for i := range int32(2*pieceValues*scalarsPerValue + 1) {
		want.Path, want.LeadingDetachedComments = append(want.Path, i*(i-999)), append(want.LeadingDetachedComments, strconv.Itoa(int(i)))
	}
	got := new(descriptorpb.SourceCodeInfo_Location)
	if b, err := MarshalAppend(nil, want, carryOn); err != nil || proto.Unmarshal(b, got) != nil || !proto.Equal(got, want) {
		t.Error("the encoding is of another message:", err)
	}
}

// shapes are messages of so many values.
func shapes(values int) map[string]proto.Message {
	list, _ := structpb.NewList(make([]any, values))
	keys := &structpb.Struct{Fields: map[string]*structpb.Value{}}
	for i := range values {
		keys.Fields[fmt.Sprint(i)] = structpb.NewBoolValue(true)
	}
	return map[string]proto.Message{
		"messages": list, "a map": keys, "strings": &descriptorpb.FileDescriptorProto{Dependency: slices.Repeat([]string{"ab"}, values)},
		"numbers": &descriptorpb.SourceCodeInfo_Location{Path: slices.Repeat([]int32{1 << 22}, values)},
		"nested":  &structpb.Struct{Fields: map[string]*structpb.Value{"a": structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{structpb.NewListValue(list)}})}},
	}
}

func TestEveryShapeIsCodedInPiecesUntilAnError(t *testing.T) {
	const values = 20_000
	stop := errors.New("stop")
	for name, m := range shapes(values) {
		whole, _ := proto.Marshal(m)
		for way, code := range map[string]func(func() error) error{
			"encoding": func(between func() error) error { _, err := MarshalAppend(nil, m, between); return err },
			"decoding": func(between func() error) error { return Unmarshal(whole, m.ProtoReflect().New().Interface(), between) },
		} {
			var calls, afterStop int
			if err := code(func() error { calls++; return nil }); err != nil || calls < values/1000 {
				t.Errorf("%s %s took %d pieces: %v", way, name, calls, err)
			}
			if err := code(func() error { afterStop++; return stop }); !errors.Is(err, stop) || afterStop != 1 {
				t.Errorf("%s %s went on for %d pieces: %v", way, name, afterStop, err)
			}
		}
	}
}

func BenchmarkCoding(b *testing.B) {
	for _, values := range []int{10, 20_000} {
		for name, m := range shapes(values) {
			whole, _ := proto.Marshal(m)
			for way, code := range map[string]func() error{
				"encode/whole":  func() error { _, err := proto.Marshal(m); return err },
				"encode/pieces": func() error { _, err := MarshalAppend(nil, m, carryOn); return err },
				"decode/whole":  func() error { return proto.Unmarshal(whole, m.ProtoReflect().New().Interface()) },
				"decode/pieces": func() error { return Unmarshal(whole, m.ProtoReflect().New().Interface(), carryOn) },
			} {
				b.Run(fmt.Sprint(values, "/", name, "/", way), func(b *testing.B) {
					for b.Loop() {
						if err := code(); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
		}
	}
}

func TestALongPackedListIsOneFieldAsTheLibraryWritesIt(t *testing.T) {
	m := &pb.RecordResults{Ids: make([]uint64, 2*scalarsPerValue*pieceValues+1)}
	for i := range m.Ids {
		m.Ids[i] = uint64(i * i)
	}
	want, _ := proto.Marshal(m)
	if got, err := MarshalAppend(nil, m, carryOn); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %d bytes and %v, and the library %d others", len(got), err, len(want))
	}
}
