package ledger

import (
	"bytes"
	"encoding/gob"
	"errors"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// estimators follow the outcome with no name under both meanings of a missing one, so that the configuration can
// change its mind without losing what was learned. They follow a named outcome only where it decides something.
type estimators struct {
	unknown, zero *uplift.Estimator
	strays        strays
	named         []*followed
	byPlan        map[string][]*followed
	// shelved are no longer followed, the latest first. A configuration may have dropped them by mistake, or be about to be replaced.
	shelved []*followed
}

func newEstimators() estimators {
	return estimators{unknown: uplift.New(false), zero: uplift.New(true)}
}

// clock is for how long they have learned.
func (e *estimators) clock() time.Duration { return max(e.unknown.Now(), e.zero.Now()) }

// observe does nothing if the estimators have not been loaded.
func (e *estimators) observe(at time.Duration, rows *block.Block, counted func(token.ID) (bool, error)) error {
	if at == 0 || e.zero == nil {
		return nil
	}
	e.shareMemory()
	defer e.keepInBounds()
	return rows.Each(func(r *uplift.Record) error {
		// While notices are lost, the requests that have a named outcome are no fair sample for any other outcome.
		if r.First = r.First && r.Name == ""; r.Name == "" {
			if e.unknown.Observe(at, r); e.strays.admits(at, r) {
				e.zero.Observe(at, r)
			}
		}
		if len(e.named) == 0 || r.HasOutcome && r.Name == "" {
			return nil
		}
		known := r.Name == ""
		if !known && slices.ContainsFunc(e.named, func(f *followed) bool { return f.Outcome.Name == r.Name }) {
			var err error
			if known, err = counted(r.ID); err != nil {
				return err
			}
		}
		e.observeNamed(at, r, known)
		return nil
	})
}

// observeNamed takes a notice or a named outcome, and whether its request's notice has come.
func (e *estimators) observeNamed(at time.Duration, r *uplift.Record, noticed bool) {
	own := e.byPlan[spelling.Key(r.Plan)]
	for _, f := range own {
		f.observe(at, r, noticed)
	}
	for _, f := range e.byPlan[spelling.Key(r.Refused.Plan)] {
		if !slices.Contains(own, f) {
			f.observe(at, r, noticed)
		}
	}
}

// These end the optional parts of saved estimators, each after its length. An earlier version reads no further than the first two estimators, or those and the last part.
const strayMark, namedMark = "stray outcomes\n", "named outcomes\n"

var errShortEstimators = errors.New("the saved estimators are cut short")

func (e *estimators) encode() ([]byte, error) { return e.encodeWith(e.kept()) }

func (e *estimators) encodeWith(named []*followed) ([]byte, error) {
	unknown, err1 := e.unknown.MarshalBinary()
	zero, err2 := e.zero.MarshalBinary()
	parts, err := new(bytes.Buffer), errors.Join(err1, err2)
	if e.strays.At != 0 {
		err = errors.Join(err, appendPart(parts, strayMark, &e.strays))
	}
	if len(named) > 0 {
		err = errors.Join(err, appendPart(parts, namedMark, &named))
	}
	return slices.Concat(be.AppendUint64(nil, uint64(len(unknown))), unknown, zero, parts.Bytes()), err
}

func appendPart[T any](saved *bytes.Buffer, mark string, part *T) error {
	start := saved.Len()
	err := gob.NewEncoder(saved).Encode(part)
	saved.Write(append(be.AppendUint64(nil, uint64(saved.Len()-start)), mark...))
	return err
}

// cutPart reads the part that data ends with, if that has the mark.
func cutPart[T any](data []byte, mark string, part *T) (rest []byte, err error) {
	rest, ok := bytes.CutSuffix(data, []byte(mark))
	if !ok {
		return data, nil
	}
	end := len(rest) - 8
	if end < 0 || be.Uint64(rest[end:]) > uint64(end) {
		return nil, errShortEstimators
	}
	start := end - int(be.Uint64(rest[end:]))
	return rest[:start], gob.NewDecoder(bytes.NewReader(rest[start:end])).Decode(part)
}

func (e *estimators) decode(data []byte) error {
	var named []*followed
	data, err1 := cutPart(data, namedMark, &named)
	data, err2 := cutPart(data, strayMark, &e.strays)
	if err := errors.Join(err1, err2); err != nil {
		return err
	} else if named != nil {
		e.named, e.shelved = nil, named
		e.follow(slices.DeleteFunc(slices.Clone(named), isShelved))
	}
	if len(data) < 8 || be.Uint64(data) > uint64(len(data)-8) {
		return errShortEstimators
	}
	split := 8 + be.Uint64(data)
	return errors.Join(e.unknown.UnmarshalBinary(data[8:split]), e.zero.UnmarshalBinary(data[split:]))
}
