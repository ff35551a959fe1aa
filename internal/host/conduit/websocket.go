package conduit

import "encoding/binary"

// webSocket is opaque but for leaving out pings and pongs, which would make an idle socket look busy.
var webSocket = protocol{
	requests:  func(c *calls, t *tap) error { return skipMessages(t, c.get(whole).Asked) },
	responses: func(c *calls, t *tap) error { return skipMessages(t, c.get(whole).Answered) },
}

// skipMessages reads frames as RFC 6455, section 5.2, lays them out.
func skipMessages(t *tap, arrived func()) error {
	for {
		start, err := t.peek(2)
		if err != nil {
			return err
		}
		control, size, mask, extended := start[0]&0x08 != 0, uint64(start[1]&0x7f), 4*int(start[1]>>7), 0
		switch size {
		case 126:
			extended = 2
		case 127:
			extended = 8
		}
		header, err := t.peek(2 + extended + mask)
		if err != nil {
			return err
		}
		if extended > 0 {
			var wide [8]byte
			copy(wide[8-extended:], header[2:][:extended])
			size = binary.BigEndian.Uint64(wide[:])
		}
		t.advance(len(header))
		note := arrived
		if control {
			note = func() {}
		}
		if err := t.skip(size, note); err != nil {
			return err
		}
	}
}
