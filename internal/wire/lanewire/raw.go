package lanewire

import "bytes"

// RawCodec passes encoded messages, as *[]byte, through unread. Its value is the name of their encoding.
type RawCodec string

// Name implements encoding.Codec.
func (c RawCodec) Name() string { return string(c) }

// Marshal implements encoding.Codec.
func (RawCodec) Marshal(v any) ([]byte, error) { return *v.(*[]byte), nil }

// Unmarshal implements encoding.Codec.
func (RawCodec) Unmarshal(data []byte, v any) error {
	*v.(*[]byte) = bytes.Clone(data)
	return nil
}
