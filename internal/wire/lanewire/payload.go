package lanewire

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"reflect"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/wire/piecewise"
)

// codec encodes messages as grpc-go would. It has one of the two interfaces.
type codec struct {
	name string
	v1   encoding.Codec
	v2   encoding.CodecV2
}

// codecNamed reports whether a codec of that name is registered. If none is, or the name
// is empty, it returns whichever is registered for protobuf.
func codecNamed(name string) (c codec, known bool) {
	registered := cmp.Or(name, protocodec.Name)
	if c = (codec{name, encoding.GetCodec(registered), encoding.GetCodecV2(registered)}); c.v1 != nil || c.v2 != nil {
		return c, true
	}
	return codec{name, encoding.GetCodec(protocodec.Name), encoding.GetCodecV2(protocodec.Name)}, false
}

// isPlain reports whether v can skip the codec, and the copy that it costs. That holds only for grpc-go's own.
func (c codec) isPlain(v any) (proto.Message, bool) {
	m, ok := v.(proto.Message)
	t := reflect.TypeOf(c.v2)
	return m, ok && c.v1 == nil && t.Kind() == reflect.Pointer && t.Elem().PkgPath() == "google.golang.org/grpc/encoding/proto"
}

// marshal may use the memory of spare.
func (c codec) marshal(ctx context.Context, spare []byte, v any) (b []byte, err error) {
	m, plain := c.isPlain(v)
	if yield := betweenPieces(ctx); plain && yield != nil {
		b, err = piecewise.MarshalAppend(spare[:0], m, yield)
	} else if plain {
		b, err = proto.MarshalOptions{}.MarshalAppend(spare[:0], m)
	} else if c.v1 != nil {
		b, err = c.v1.Marshal(v)
		b = append(spare[:0], b...) // The codec may keep its own.
	} else {
		var parts mem.BufferSlice
		parts, err = c.v2.Marshal(v)
		b = parts.Materialize()
		parts.Free()
	}
	if err != nil {
		return nil, codingError(ctx, "encoding", v, err)
	}
	return b, nil
}

func (c codec) unmarshal(ctx context.Context, b []byte, v any) (err error) {
	m, plain := c.isPlain(v)
	if yield := betweenPieces(ctx); plain && yield != nil {
		err = piecewise.Unmarshal(b, m, yield)
	} else if plain {
		err = proto.Unmarshal(b, m)
	} else if c.v1 != nil {
		err = c.v1.Unmarshal(b, v)
	} else {
		err = c.v2.Unmarshal(mem.BufferSlice{mem.SliceBuffer(b)}, v)
	}
	if err != nil {
		return codingError(ctx, "decoding", v, err)
	}
	return nil
}

// codingError tells a message that is at fault from work that has ended between its pieces.
func codingError(ctx context.Context, doing string, v any, err error) error {
	if errors.Is(err, ctx.Err()) {
		return status.FromContextError(err).Err()
	}
	return status.Errorf(codes.Internal, "%s %T: %v", doing, v, err)
}

// compress returns b as it is for a compressor of "".
func compress(ctx context.Context, b []byte, compressor string) ([]byte, error) {
	if compressor == "" {
		return b, nil
	}
	c := encoding.GetCompressor(compressor)
	if c == nil {
		return nil, status.Errorf(codes.Internal, "no compressor named %.40q is registered", compressor)
	}
	var packed bytes.Buffer
	w, err := c.Compress(&packed)
	if err == nil {
		_, err = io.Copy(w, sliced(ctx, b))
		err = cmp.Or(err, w.Close())
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "compressing with %s: %v", compressor, err)
	}
	return packed.Bytes(), nil
}

// decompress fails for a message that is, or would grow, over limit.
func decompress(ctx context.Context, b []byte, compressor string, limit int) ([]byte, error) {
	if compressor != "" {
		c := encoding.GetCompressor(compressor)
		if c == nil {
			return nil, status.Errorf(codes.Unimplemented, "no decompressor named %.40q is registered", compressor)
		}
		r, err := c.Decompress(sliced(ctx, b))
		if err == nil {
			if closer, ok := r.(io.Closer); ok {
				defer closer.Close()
			}
			b, err = io.ReadAll(io.LimitReader(r, int64(limit)+1))
		}
		if err != nil {
			return nil, status.Errorf(codes.Internal, "decompressing with %s: %v", compressor, err)
		}
	}
	return b, within(b, limit)
}

func within(b []byte, limit int) error {
	if len(b) > limit {
		return status.Errorf(codes.ResourceExhausted, "the message is over the limit of %d bytes", limit)
	}
	return nil
}
