package link

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func randomBytes(r *rand.Rand) []byte {
	b := make([]byte, r.IntN([]int{1, 100, 2 * leastInPlace, 40 * leastInPlace}[r.IntN(4)]))
	_, _ = rand.NewChaCha8([32]byte{byte(r.Int())}).Read(b)
	return b
}

func randomFrame(r *rand.Rand) proto.Message {
	some := func() []byte { return randomBytes(r) }
	switch r.IntN(3) {
	case 0:
		steps := []*pb.Step{{Stage: 1, Call: some()}, {}, {Call: some(), Carries: []*pb.Carry{{From: 3}}}}
		return &pb.FromClient{Id: r.Uint64(), Order: &pb.Order{Plan: "p"}, Part: &pb.Part{Steps: steps, Shard: 2}, Ping: true}
	case 1:
		return &pb.ToGate{Job: &pb.Job{Id: 7, Call: some(), Replies: [][]byte{some(), nil, some()}, Versions: map[string]string{"a": "b"}}}
	}
	return &pb.FromGate{Clock: 1, Reply: some(), Version: "v"}
}

func TestEncodingInPlaceAgreesWithProtobuf(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		want := randomFrame(r)
		parts, err := marshalInPlace(want.ProtoReflect())
		if err != nil {
			t.Fatal(err)
		}
		encoded, got := bytes.Join(parts, nil), want.ProtoReflect().New().Interface()
		if err := proto.Unmarshal(encoded, got); err != nil || !proto.Equal(got, want) {
			t.Fatalf("protobuf reads another %T from the parts (%v)", want, err)
		}
		// Protobuf merges messages that are joined, and the damage is mostly to tags and lengths.
		more, _ := proto.Marshal(want)
		damaged := bytes.Clone(more)
		damaged[r.IntN(min(len(damaged), 40))] ^= 1 << r.IntN(8)
		for _, b := range [][]byte{encoded, more, append(encoded, more...), damaged, more[:r.IntN(len(more))]} {
			theirs, ours := want.ProtoReflect().New().Interface(), want.ProtoReflect().New().Interface()
			theirErr, ourErr := proto.Unmarshal(b, theirs), Unmarshal(b, ours)
			if (theirErr == nil) != (ourErr == nil) || theirErr == nil && !proto.Equal(theirs, ours) {
				t.Fatalf("a %T is read differently: %v against protobuf's %v", want, ourErr, theirErr)
			}
		}
	}
}

func TestALargeCallIsNotCopiedOnItsWayThrough(t *testing.T) {
	encoded, _ := proto.Marshal(&pb.FromClient{Part: &pb.Part{Steps: []*pb.Step{{Call: make([]byte, 1<<20)}}, Shard: 1}})
	var in pb.FromClient
	if err := Unmarshal(encoded, &in); err != nil {
		t.Fatal(err)
	}
	call := in.Part.Steps[0].Call
	parts, err := marshalInPlace((&pb.ToGate{Job: &pb.Job{Id: 1, Call: call}}).ProtoReflect())
	if encoded[1000] = 9; err != nil || !bytes.Contains(parts[len(parts)-1], []byte{9}) {
		t.Errorf("what is sent does not share the memory that was read (%v)", err)
	}
	if cap(call) != len(call) {
		t.Error("appending to the call would overwrite the field after it")
	}
}
