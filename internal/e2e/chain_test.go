package e2e_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
)

const chainSchema = `name: "t.proto" syntax: "proto2"
message_type {name: "Rows"     field {name: "rows" number: 1 label: LABEL_REPEATED type: TYPE_INT64}}
message_type {name: "Count"    field {name: "rows" number: 1 label: LABEL_OPTIONAL type: TYPE_INT32}}
message_type {name: "Required" field {name: "rows" number: 2 label: LABEL_REQUIRED type: TYPE_INT32}}
message_type {name: "Holder"   field {name: "held" number: 1 label: LABEL_REPEATED type: TYPE_MESSAGE type_name: "Rows"}}`

// messages returns a maker of chainSchema's messages, from their text.
func messages(t *testing.T) func(name, fields string) proto.Message {
	var file descriptorpb.FileDescriptorProto
	if err := prototext.Unmarshal([]byte(chainSchema), &file); err != nil {
		t.Fatal(err)
	}
	schema, err := protodesc.NewFile(&file, nil)
	if err != nil {
		t.Fatal(err)
	}
	return func(name, fields string) proto.Message {
		m := dynamicpb.NewMessage(schema.Messages().ByName(protoreflect.Name(name)))
		if err := (prototext.UnmarshalOptions{AllowPartial: true}).Unmarshal([]byte(fields), m); err != nil {
			t.Error(err)
		}
		return m
	}
}

// direct serves an ebbtest client's stages with the gates' handlers.
type direct struct {
	grpc.ClientConnInterface
	s *tiers
}

func (d direct) Invoke(ctx context.Context, method string, in, out any, _ ...grpc.CallOption) error {
	b, err := proto.Marshal(in.(proto.Message))
	if err == nil {
		b, err = d.s.serve(ctx, "", method, b)
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(b, out.(proto.Message))
}

func intercepted(i grpc.UnaryClientInterceptor) ebb.Config {
	return ebb.Config{Interceptors: []grpc.UnaryClientInterceptor{i}}
}

func (s *tiers) testChains(t *testing.T) {
	s.handlers.Store("/t/Echo", func(_ context.Context, in []byte) ([]byte, error) { return in, nil })
	s.handlers.Store("/t/Add7", func(_ context.Context, in []byte) ([]byte, error) { return append(in, 1<<3, 7), nil })
	msg := messages(t)
	rows := func(fields string) proto.Message { return msg("Rows", fields) }
	step := func(method string, in, out proto.Message, carry ...string) ebb.Step {
		return ebb.Step{Stage: "rank", Method: "/t/" + method, In: in, Out: out, Carry: carry}
	}
	chains := map[string]struct {
		want  proto.Message // of the last step
		steps func() []ebb.Step
	}{
		"one Out for all, which each Check sees as its step left it": {rows("rows: [1, 7, 7]"), func() []ebb.Step {
			out := rows("")
			steps := []ebb.Step{step("Echo", rows("rows: 1"), out), step("Add7", rows(""), out, "rows"), step("Add7", rows(""), out, "rows")}
			steps[1].Check = func() error {
				if !proto.Equal(out, rows("rows: [1, 7]")) {
					return fmt.Errorf("the second Check saw %v", out)
				}
				return nil
			}
			return steps
		}},
		"an In that is an earlier Out": {rows("rows: [1, 7, 7]"), func() []ebb.Step {
			list := rows("")
			return []ebb.Step{step("Echo", rows("rows: 1"), list), step("Add7", list, list), step("Add7", list, list, "rows")}
		}},
		"an In that holds an earlier Out": {msg("Holder", "held: {rows: 1}"), func() []ebb.Step {
			out, in := rows(""), msg("Holder", "").ProtoReflect()
			in.Mutable(in.Descriptor().Fields().Get(0)).List().Append(protoreflect.ValueOfMessage(out.ProtoReflect()))
			return []ebb.Step{step("Echo", rows("rows: 1"), out), step("Echo", in.Interface(), msg("Holder", ""))}
		}},
		"a Check that changes messages": {rows("rows: 1"), func() []ebb.Step {
			steps := []ebb.Step{step("Echo", rows("rows: 1"), rows("")), step("Echo", rows(""), rows(""), "rows")}
			steps[0].Check = func() error {
				proto.Merge(steps[0].Out, rows("rows: 2"))
				proto.Merge(steps[1].In, rows("rows: 3"))
				return nil
			}
			return steps
		}},
		"a later field of that name and another type": {rows("rows: [1, 2]"), func() []ebb.Step {
			return []ebb.Step{step("Echo", rows("rows: [1, 2]"), rows("")), step("Echo", msg("Count", "rows: 2"), msg("Count", "")), step("Echo", rows(""), rows(""), "rows")}
		}},
		"a required field": {msg("Required", "rows: 5"), func() []ebb.Step {
			return []ebb.Step{step("Echo", msg("Count", "rows: 5"), msg("Count", "")), step("Echo", msg("Required", ""), msg("Required", ""), "rows")}
		}},
		"a name given twice": {rows("rows: [1, 2]"), func() []ebb.Step {
			return []ebb.Step{step("Echo", rows("rows: [1, 2]"), rows("")), step("Echo", rows(""), rows(""), "rows", "rows")}
		}},
	}
	for kind, client := range map[string]*ebb.Client{
		"plain": s.patient, "intercepted": s.newPatient(intercepted(clientNote(""))), "ebbtest": ebbtest.Enhanced(t, "deeper", direct{s: s}),
	} {
		for name, c := range chains {
			res := runOn(t, client, "a", func(ctx context.Context) (string, error) {
				steps := c.steps()
				err := ebb.Chain(ctx, steps...)
				return fmt.Sprint(steps[len(steps)-1].Out), err
			})
			if res.Value != fmt.Sprint(c.want) {
				t.Errorf("%s, on the %s client: got %s (%v), want %v", name, kind, res.Value, res.Err, c.want)
			}
		}
	}

	t.Log("with no interceptor, the last step has run before the first is checked")
	var tries atomic.Int32
	res := s.run(t, "a", func(ctx context.Context) (string, error) {
		tag := fmt.Sprint("one trip ", tries.Add(1))
		return chain(tag, func(store, _ *ebb.Step) {
			store.Check = func() error {
				if _, ran := s.calls.Load("r" + tag); !ran {
					return fmt.Errorf("the chain took two trips")
				}
				return nil
			}
		})(ctx)
	})
	if res.Label != ebb.Enhanced {
		t.Errorf("got %+v", res)
	}
}

func (s *tiers) testChainsDoNotNest(t *testing.T) {
	client := s.newPatient(intercepted(func(ctx context.Context, method string, in, out any, cc *grpc.ClientConn, next grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		told := ctx.Value(noteKey{}).(*strings.Builder)
		told.WriteString("(")
		defer told.WriteString(")")
		return next(ctx, method, in, out, cc, opts...)
	}))
	res := runOn(t, client, "a", func(ctx context.Context) (string, error) {
		var told strings.Builder
		value, err := chain("", func(_, _ *ebb.Step) {})(context.WithValue(ctx, noteKey{}, &told))
		return value + told.String(), err
	})
	if res.Value != "xa xar()()" {
		t.Errorf("got %+v", res)
	}
}
