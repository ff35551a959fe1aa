// Package token turns an assignment into a short encrypted string and back.
//
// A reply carries the token to wherever its outcome is measured. The token holds all that the
// ledger needs, so nothing is stored or looked up on the request path.
package token

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strings"
)

// MaxName is the longest segment, plan or version name, in bytes.
const MaxName = 128

// ID names one assignment. Each Signer draws a random Source and counts up from it, which lets
// the ledger remember an ID in two bits.
type ID struct {
	Source uint64
	Seq    uint64
}

// String gives the form that exports use.
func (id ID) String() string { return fmt.Sprintf("%016x-%d", id.Source, id.Seq) }

// Assignment is one draw of the running experiment: a candidate plan was picked for a request,
// and a coin then decided whether to attempt it.
//
// A token keeps Hint, Probability and SampleRate as float32, and Level and Shift to three digits.
type Assignment struct {
	ID     ID
	Issued int64  // Unix seconds, on the lease's clock and never the client's wall clock.
	User   uint64 // A keyed 48-bit hash of the user.

	Segment string
	Plan    string // The candidate, picked before the coin. Empty if there was none.
	Version string // Plan's, in the configuration.
	// Served is the version that the hosts of an enhanced reply stated. A token abridges one that it has no room for.
	Served string

	Treated   bool // The coin said to attempt Plan, whatever came of it.
	Delivered bool // The reply was enhanced. Implies Treated.
	Sticky    bool // The user is in the sticky holdout, and never gets extra work.
	// Unlisted says that Segment had no terms of its own, and was decided by those of the segment "".
	Unlisted bool

	// Probability is the coin's chance of Treated, on both arms. Only assignments with a
	// probability strictly between 0 and 1 say anything about uplift.
	Probability float64
	// SampleRate is the chance that this request got a token, in (0, 1]. It may differ by arm.
	SampleRate float64
	// Hint is the caller's uncorrected value for Plan.
	Hint float64
	// Shift leads from Hint to the peer hint: what all of the request's hints together suggest for
	// Plan. It is zero where there is nothing to pool.
	Shift float64
	// Level is the request's hints for all plans, summed up by a [Leveler], or else what its features predict of
	// the outcome. It follows the baseline outcome, which sharpens estimates and cannot bias them.
	Level float64

	// Refused is set if Plan was the request's second choice.
	Refused Refused
	// Features is zero for a request that gave none. A token leaves it out if it has no room.
	Features Features
	// Shared is zero unless several plans competed for the request. A second choice has none.
	Shared Shared
}

// Refused is a request's first draw, whose coin said to attempt a plan that was then turned away.
// Its fields mean what they do in an [Assignment].
type Refused struct {
	Plan, Version            string
	Probability, Hint, Shift float64
}

// After returns the one assignment of a request whose first draw was treated and refused, and
// whose second is a. The first plan's held-out requests never learn that they would be refused, so
// its treated arm has to keep those that were.
func (a Assignment) After(first *Assignment) Assignment {
	both := *first
	if a.Plan != "" && first.Plan != "" {
		both.Refused = Refused{first.Plan, first.Version, first.Probability, first.Hint, first.Shift}
		both.Plan, both.Version, both.Treated, both.Delivered = a.Plan, a.Version, a.Treated, a.Delivered
		both.Probability, both.Hint, both.Shift = a.Probability, a.Hint, a.Shift
		both.Features, both.Shared = a.Features, Shared{}
	}
	return both
}

// HasRoomFor reports whether a's token can name another plan too, within [MaxLen].
func (a *Assignment) HasRoomFor(plan, version string) bool {
	return len(a.Segment)+len(a.Plan)+len(a.Version)+len(plan)+len(version)+2+refusedSize <= 3*MaxName
}

// optional says which of its optional parts a's token has, and has room for.
func (a *Assignment) optional() (served string, features, shared bool) {
	room := 3*MaxName - len(a.Segment) - len(a.Plan) - len(a.Version)
	if r := &a.Refused; r.Plan != "" {
		room -= refusedSize + 2 + len(r.Plan) + len(r.Version)
	}
	if size := 3 + len(a.Shared.Plans) + 4*MaxSharing; a.Shared != (Shared{}) && size <= room {
		shared, room = true, room-size
	}
	if a.Delivered {
		served = abridge(a.Served, min(MaxName, room-1))
	}
	if served != "" {
		room -= 1 + len(served)
	}
	return served, a.Features.Layout != 0 && room > FeaturesSize, shared
}

// abridge returns a version if it fits in room, and otherwise its start, "~" and the start of its SHA-256.
// The start goes whole or not at all, so that a version has few spellings.
func abridge(version string, room int) string {
	const startBytes, sumBytes = 80, 6
	if len(version) <= max(room, 0) {
		return version
	}
	sum := sha256.Sum256([]byte(version))
	start, end := strings.ToValidUTF8(version[:min(len(version), startBytes)], ""), "~"+hex.EncodeToString(sum[:sumBytes])
	switch {
	case len(start)+len(end) <= room:
		return start + end
	case len(end) <= room:
		return end
	}
	return ""
}

// A Leveler gives the geometric mean, to within a few percent, of the sizes of a request's nonzero
// hints. The zero value is ready for use.
type Leveler struct{ bits, n uint64 }

// Add counts one hint. It relies on a float's bits being nearly its logarithm.
func (l *Leveler) Add(hint float64) {
	if size := float32(math.Abs(hint)); size > 0 && size <= math.MaxFloat32 {
		l.bits += uint64(math.Float32bits(size))
		l.n++
	}
}

// Count is how many hints were counted.
func (l *Leveler) Count() int { return int(l.n) }

// Level is the value for [Assignment.Level]: zero if no hint was counted.
func (l *Leveler) Level() float64 {
	if l.n == 0 {
		return 0
	}
	return float64(math.Float32frombits(uint32(l.bits / l.n)))
}

// Check reports the first field that no honest signer could have written.
func (a *Assignment) Check() error {
	switch {
	case len(a.Segment) > MaxName || len(a.Plan) > MaxName || len(a.Version) > MaxName:
		return fmt.Errorf("a segment, plan or version name is over %d bytes", MaxName)
	case !(a.Probability >= 0 && a.Probability <= 1):
		return fmt.Errorf("probability %v is outside 0 to 1", a.Probability)
	case !(a.SampleRate > 0 && a.SampleRate <= 1):
		return fmt.Errorf("sample rate %v is outside 0 to 1", a.SampleRate)
	case !(math.Abs(a.Hint) <= math.MaxFloat32 && math.Abs(a.Level) <= math.MaxFloat32 && math.Abs(a.Shift) <= math.MaxFloat32):
		return fmt.Errorf("hint %v, level %v or shift %v is not finite", a.Hint, a.Level, a.Shift)
	case !(a.Features.Predicted() > 0 && a.Features.Predicted() <= math.MaxFloat32):
		return fmt.Errorf("the features' factor %v is not a positive number", a.Features.Predicted())
	case !a.Shared.sound():
		return fmt.Errorf("the odds %v of the plans that share a control are out of range, or their names too long", a.Shared.Odds)
	case a.Delivered && !a.Treated:
		return fmt.Errorf("plan %q was delivered without being assigned", a.Plan)
	case a.Refused.Plan != "" && !a.HasRoomFor(a.Refused.Plan, a.Refused.Version):
		return errors.New("the names of the two plans are too long for one token")
	case a.Refused.Plan != "":
		first := Assignment{Plan: a.Refused.Plan, Version: a.Refused.Version, SampleRate: 1}
		first.Probability, first.Hint, first.Shift = a.Refused.Probability, a.Refused.Hint, a.Refused.Shift
		return first.Check()
	}
	return nil
}
