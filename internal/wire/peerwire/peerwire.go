// Package peerwire names the frames between a peer and its relay, and their
// limits. proto/ebb/v1/control.proto describes the bodies.
package peerwire

import (
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// Protocol is what peers put in their hello.
	Protocol = 1
	// MinProtocol is that of Ebb 0.3. A relay refuses a peer with a lower one.
	MinProtocol = 1
	// MaxFrame is the longest body, in bytes.
	MaxFrame = 1 << 20
	// MaxBatch is the most records in one frame.
	MaxBatch = 1024
	// RelayBeat is the longest that a relay leaves a client without a frame, once it
	// has told it to relax.
	RelayBeat = 500 * time.Millisecond
)

// The kinds of frame.
const (
	Hello     = byte(ebbv1.PeerFrame_PEER_FRAME_HELLO)
	Renewal   = byte(ebbv1.PeerFrame_PEER_FRAME_RENEWAL)
	Heartbeat = byte(ebbv1.PeerFrame_PEER_FRAME_HEARTBEAT)
	Notice    = byte(ebbv1.PeerFrame_PEER_FRAME_NOTICE)
	Resume    = byte(ebbv1.PeerFrame_PEER_FRAME_RESUME)
	Moving    = byte(ebbv1.PeerFrame_PEER_FRAME_MOVING)
	Records   = byte(ebbv1.PeerFrame_PEER_FRAME_RECORDS)
	Grant     = byte(ebbv1.PeerFrame_PEER_FRAME_GRANT)
	Results   = byte(ebbv1.PeerFrame_PEER_FRAME_RESULTS)
	Identify  = byte(ebbv1.PeerFrame_PEER_FRAME_IDENTIFY)
	Refusal   = byte(ebbv1.PeerFrame_PEER_FRAME_REFUSAL)
)
