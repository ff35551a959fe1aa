package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A proposal is a command byte, a 64-bit number and a body. Each is safe to apply twice.
type command byte

const (
	commandAppend  command = iota + 1 // the leader's clock, and a block; gives a verdict per row
	commandRestore                    // nothing, and a block; gives a verdict per row
	commandKey                        // nothing, and a signing key
	commandPrune                      // the time to prune before, and a cursor; gives a count and a cursor
	commandUpload                     // an offset, and a piece of saved estimators
	commandAdoptV1                    // as commandAdoptV2, but it also prunes; found only in logs that e6f8121 wrote
	commandAdoptV2                    // as commandAdopt, with no date; found only in logs that 48a21cb wrote
	commandAdopt                      // the backup's prune time, and its date and the upload's SHA-256; gives an adoption
	commandUpgrade                    // nothing; only after it may the log hold extended blocks, and the commands below
	commandThin                       // a block's number, and nothing or its summary and what is left of it
	commandFollow                     // nothing, and the uses of named outcomes
	commandClose                      // the time to refuse tokens before
	commandForget                     // the time to delete kept tallies before

	proposalHead = 9
)

func (c command) with(number uint64, body []byte) []byte {
	return append(be.AppendUint64([]byte{byte(c)}, number), body...)
}

// maxKeys is how many signing keys are honored. A new one appears when the controller group is made anew, and with each import.
const maxKeys = 1024

// machine is the replicated state machine: it applies proposals to a store, and publishes what
// the node's other goroutines read.
type machine struct {
	layout layout

	mu    sync.Mutex // Held for a whole Apply, so appends must not need it.
	store *store
	rows  block.Block // Scratch.

	signers atomic.Pointer[[]*token.Signer]
	meta    atomic.Pointer[meta]
	// sweeper is told of each step of a prune. It is nil until the node is open.
	sweeper atomic.Pointer[sweeper]
}

func newMachine(l layout) *machine {
	m := &machine{layout: l, store: &store{estimators: newEstimators()}}
	m.publishKeys()
	m.meta.Store(&meta{})
	return m
}

// Load implements quorum.StateMachine.
func (m *machine) Load(db pebble.Reader) error {
	s, err := loadStore(db, m.layout)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.store = s
	m.publishKeys()
	m.meta.Store(new(s.meta))
	return nil
}

// Apply implements quorum.StateMachine.
func (m *machine) Apply(db pebble.Reader, batch *pebble.Batch, data []byte) ([]byte, error) {
	if len(data) < proposalHead {
		return nil, errors.New("a proposal in the log is cut short")
	}
	if sweeper := m.sweeper.Load(); sweeper != nil && command(data[0]) == commandPrune {
		sweeper.makeRoom()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	result, err := m.run(db, batch, command(data[0]), be.Uint64(data[1:]), data[proposalHead:])
	if err != nil {
		return nil, err
	}
	m.meta.Store(new(m.store.meta))
	return result, batch.Set(tableMeta.key(), m.store.encodeMeta(), nil)
}

// run fails on what it cannot read, which stops this node: skipping it would lose records that
// another node has acknowledged. The leader checks every body before it proposes it.
func (m *machine) run(db pebble.Reader, batch *pebble.Batch, c command, number uint64, body []byte) ([]byte, error) {
	s := m.store
	switch c {
	case commandAppend, commandRestore:
		if err := m.rows.Decode(body); err != nil {
			return nil, err
		}
		var at time.Duration
		if c == commandAppend {
			if err := s.noteResuming(db, batch, time.Duration(number)); err != nil {
				return nil, err
			}
			at = s.tick(time.Duration(number))
		}
		return s.add(db, batch, at, &m.rows)
	case commandKey:
		defer m.publishKeys()
		return nil, s.addKey(batch, body)
	case commandPrune:
		if number == 0 && isIndexStep(body) {
			return []byte{1}, applyEdits(batch, body[1:])
		}
		if number == 0 && isTallyStep(body) {
			if taken, err := s.takeTallyStep(db, batch, body); err != nil || !taken {
				return nil, err
			}
			return []byte{1}, nil
		}
		s.debris = nil
		if sweeper := m.sweeper.Load(); sweeper != nil {
			defer func() { sweeper.note(s.debris) }()
		}
		if number == 0 && isShedStep(body) {
			return nil, s.shed(batch, body[1] != 0)
		}
		rows, cursor, err := s.prune(db, batch, int64(number), body)
		return append(be.AppendUint64(nil, uint64(rows)), cursor...), err
	case commandUpload:
		if number == 0 {
			if err := tableUpload.clear(batch); err != nil {
				return nil, err
			}
		}
		return nil, batch.Set(tableUpload.key(number), body, nil)
	case commandAdoptV1: // Other nodes may have applied it already, so its meaning cannot change.
		s.meta.PrunedBefore = max(s.meta.PrunedBefore, int64(number))
		return s.adopt(db, batch, body, 0, 0)
	case commandAdoptV2:
		return s.adopt(db, batch, body, s.meta.Clock, int64(number))
	case commandAdopt:
		return s.adoptIfNewer(db, batch, body[8:], int64(be.Uint64(body)), int64(number))
	case commandUpgrade:
		s.meta.Format = extendedFormat
		return nil, nil
	case commandThin:
		return nil, s.thin(db, batch, number, body)
	case commandFollow:
		var uses ebbv1.OutcomeUses
		if err := proto.Unmarshal(body, &uses); err != nil {
			return nil, err
		}
		s.estimators.follow(toFollow(&uses))
		return nil, s.checkpoint(batch)
	case commandClose:
		s.meta.PrunedBefore = max(s.meta.PrunedBefore, int64(number))
		return nil, s.checkpoint(batch)
	case commandForget:
		return nil, forget(db, batch, int64(number))
	default:
		return nil, fmt.Errorf("command %d in the log is from a newer Ebb: upgrade this node", c)
	}
}

func (m *machine) publishKeys() {
	var signers []*token.Signer
	for _, key := range m.store.keys {
		signers = append(signers, token.NewSigner(key))
	}
	m.signers.Store(&signers)
}

func (m *machine) hasKey(key []byte) bool {
	return slices.ContainsFunc(*m.signers.Load(), func(s *token.Signer) bool { return s.HasKey(key) })
}

func (m *machine) estimator(missingIsZero bool) *uplift.Estimator {
	m.mu.Lock()
	defer m.mu.Unlock()
	if missingIsZero {
		return m.store.estimators.zero.Clone()
	}
	return m.store.estimators.unknown.Clone()
}

func (m *machine) forgottenBefore() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.store.forgottenBefore()
}

func (m *machine) mayLackDoubt() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.store.mayLackDoubt
}

func (m *machine) doomedBefore() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.store.doomedBefore
}

// withKey returns keys with a new one first.
func withKey(keys [][]byte, key []byte) [][]byte {
	if slices.ContainsFunc(keys, func(k []byte) bool { return bytes.Equal(k, key) }) {
		return keys
	}
	return slices.Insert(keys[:min(len(keys), maxKeys-1)], 0, slices.Clone(key))
}

func (s *store) addKey(batch *pebble.Batch, key []byte) (err error) {
	s.keys = withKey(s.keys, key)
	for i, k := range s.keys {
		err = errors.Join(err, batch.Set(tableKeys.key(uint64(i)), k, nil))
	}
	return err
}
