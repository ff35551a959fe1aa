package lanewire

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A gate gives each dispatcher's connection a key. A key, and each seal made with it, begins with the number of that connection.
const laneBytes = 8

// NewGrantKey returns a key for a gate's connection of this number.
func NewGrantKey(lane uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, lane), rand.Text()...)
}

// LaneOf returns the number that a key or a seal begins with, or zero if it is too short.
func LaneOf(keyOrSeal []byte) uint64 {
	if len(keyOrSeal) < laneBytes {
		return 0
	}
	return binary.BigEndian.Uint64(keyOrSeal)
}

func sealOf(key, encoded []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(encoded)
	return mac.Sum(slices.Clone(key[:laneBytes]))
}

// Seal puts a job in a grant, so that the client who carries it can change nothing but its call.
func Seal(grant *pb.CallGrant, key []byte, job *pb.Job) (err error) {
	grant.Sealed, err = proto.Marshal(job)
	grant.Seal = sealOf(key, grant.Sealed)
	return err
}

// Unseal returns a grant's job, with its call.
func Unseal(grant *pb.CallGrant, key []byte) (*pb.Job, error) {
	if !hmac.Equal(grant.Seal, sealOf(key, grant.Sealed)) {
		return nil, errors.New("the grant is not a dispatcher's")
	}
	job := new(pb.Job)
	err := proto.Unmarshal(grant.Sealed, job)
	job.Call = grant.Call
	return job, err
}
