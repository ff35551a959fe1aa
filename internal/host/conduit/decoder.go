package conduit

import "golang.org/x/net/http2/hpack"

// BlockDecoder is an hpack.Decoder that takes the two changes of the table's size with which a
// block may open (RFC 7541, section 4.2). That one takes only one, so each is given to it as a block of its own.
type BlockDecoder struct {
	*hpack.Decoder
	// opened is set once a block's first field has begun, and resizing within a change of the table's size.
	opened, resizing bool
}

// Write decodes a piece of a block.
func (d *BlockDecoder) Write(fragment []byte) (n int, err error) {
	const kindMask, resize, longSize, more = 0xe0, 0x20, 0x3f, 0x80
	for ; !d.opened && n < len(fragment); n++ {
		b := fragment[n]
		if d.opened = !d.resizing && b&kindMask != resize; d.opened {
			break
		}
		d.resizing = !d.resizing && b == longSize || d.resizing && b&more != 0
		if _, err = d.Decoder.Write(fragment[n : n+1]); err == nil && !d.resizing {
			err = d.Decoder.Close()
		}
		if err != nil {
			return n, err
		}
	}
	rest, err := d.Decoder.Write(fragment[n:])
	return n + rest, err
}

// Close ends a block.
func (d *BlockDecoder) Close() error {
	d.opened = false
	return d.Decoder.Close()
}
