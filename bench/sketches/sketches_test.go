// Package sketches races meter.Sketch against a hand-written one, a whole DDSketch and HdrHistogram,
// at about the same precision, in the three places where Ebb uses one. See journal/sketch.md.
//
//	go test -C bench ./sketches -run '^$' -bench .
package sketches

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/DataDog/sketches-go/ddsketch"
	"github.com/DataDog/sketches-go/ddsketch/mapping"
	"github.com/DataDog/sketches-go/ddsketch/store"
	hdr "github.com/HdrHistogram/hdrhistogram-go"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

type sketch interface {
	Add(time.Duration)
	encode() []byte
	merge(encoded []byte)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// reported travels as Ebb's own message.
type reported struct{ report }

type report interface {
	Add(time.Duration)
	Proto() *pb.Sketch
	MergeProto(*pb.Sketch)
}

func (s reported) encode() []byte { return must(proto.Marshal(s.Proto())) }
func (s reported) merge(encoded []byte) {
	var p pb.Sketch
	s.MergeProto(must(&p, proto.Unmarshal(encoded, &p)))
}

// dd uses the library's fastest mapping, and leaves it off the wire.
type dd struct{ *ddsketch.DDSketch }

var ddMapping = must(mapping.NewLinearlyInterpolatedMapping(1.0 / 64))

func (s dd) Add(d time.Duration)  { must(0, s.DDSketch.Add(float64(d))) }
func (s dd) encode() (b []byte)   { s.Encode(&b, true); return b }
func (s dd) merge(encoded []byte) { must(0, s.DecodeAndMergeWith(encoded)) }

// high has two significant digits, since one is twice as coarse as the others.
type high struct{ *hdr.Histogram }

func (s high) Add(d time.Duration)  { must(0, s.RecordValue(d.Microseconds())) }
func (s high) encode() []byte       { return must(s.Encode(hdr.V2CompressedEncodingCookieBase)) }
func (s high) merge(encoded []byte) { s.Merge(must(hdr.Decode(encoded))) }

func ddWith(stores store.Provider) func() sketch {
	return func() sketch { return dd{ddsketch.NewDDSketchFromStoreProvider(ddMapping, stores)} }
}

var kinds = []struct {
	name  string
	fresh func() sketch
}{
	{"sorted", func() sketch { return reported{&Sorted{}} }},
	{"meter", func() sketch { return reported{&meter.Sketch{}} }},
	{"dd-paged", ddWith(store.BufferedPaginatedStoreConstructor)},
	{"dd-dense", ddWith(store.DenseStoreConstructor)},
	{"dd-sparse", ddWith(store.SparseStoreConstructor)},
	{"hdr", func() sketch { return high{hdr.New(1, 1<<32, 2)} }},
}

var times = func() (times [1 << 12]time.Duration) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range times {
		times[i] = time.Duration(20e6 * math.Exp(0.45*random.NormFloat64()))
	}
	return times
}()

func filled(s sketch, from, n int) sketch {
	for i := range n {
		s.Add(times[(from+i)%len(times)])
	}
	return s
}

// BenchmarkAdd is the request path of a busy process.
func BenchmarkAdd(b *testing.B) {
	for _, kind := range kinds {
		b.Run(kind.name, func(b *testing.B) {
			s := kind.fresh()
			for i := 0; b.Loop(); i++ {
				s.Add(times[i%len(times)])
			}
		})
	}
}

// BenchmarkReport fills and encodes a fresh sketch: a usual client's, and a relay's.
func BenchmarkReport(b *testing.B) {
	for _, n := range []int{9, 9000} {
		for _, kind := range kinds {
			b.Run(fmt.Sprint(n, "/", kind.name), func(b *testing.B) {
				b.ReportAllocs()
				var bytes int
				for i := 0; b.Loop(); i++ {
					bytes += len(filled(kind.fresh(), i*n, n).encode())
				}
				b.ReportMetric(float64(bytes)/float64(b.N), "wire-B")
			})
		}
	}
}

// BenchmarkMerge is a relay taking in a usual client's sketch.
func BenchmarkMerge(b *testing.B) {
	for _, kind := range kinds {
		b.Run(kind.name, func(b *testing.B) {
			var reports [64][]byte
			for i := range reports {
				reports[i] = filled(kind.fresh(), i*9, 9).encode()
			}
			b.ReportAllocs()
			s := kind.fresh()
			for i := 0; b.Loop(); i++ {
				s.merge(reports[i%len(reports)])
			}
		})
	}
}
