package controller

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/lease"
	"github.com/lanternfeed/ebb/internal/value/token"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// format is the version of the commands and of the keys below.
const format = 1

// The keys of the replicated database. Numbers and ids are big-endian.
const (
	stateKey      = 's' // ControllerState
	policyKey     = 'p' // PolicyState
	changePrefix  = 'c' // + number: LoggedChange, without its configuration
	configPrefix  = 't' // + number: LoggedChange, with it
	requestPrefix = 'r' // + request id: the ChangeResponse that it got
)

func numbered(prefix byte, n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{prefix}, n) }

// snapshot is the part of the replicated state that is kept in memory. It is immutable.
type snapshot struct {
	state  *ebbv1.ControllerState
	config []byte
	saved  *ebbv1.PolicyState
}

// store is the controllers' quorum.StateMachine.
type store struct {
	mu  sync.Mutex
	now snapshot
}

func (s *store) snapshot() snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.now
}

func (s *store) set(next snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now = next
}

// Load implements quorum.StateMachine.
func (s *store) Load(db pebble.Reader) error {
	next := snapshot{state: &ebbv1.ControllerState{}, saved: &ebbv1.PolicyState{}}
	found, err := get(db, []byte{stateKey}, next.state)
	if err != nil {
		return err
	}
	if !found {
		next.state = &ebbv1.ControllerState{Format: format, Controls: &ebbv1.Controls{Limit: 1}}
	}
	if err := checkFormat(next.state.GetFormat()); err != nil {
		return err
	}
	if found, err = get(db, []byte{policyKey}, next.saved); err != nil {
		return err
	} else if !found {
		next.saved = nil
	}
	var current ebbv1.LoggedChange
	if _, err := get(db, numbered(configPrefix, next.state.GetControls().GetConfigChange()), &current); err != nil {
		return err
	}
	next.config = current.GetConfig()
	s.set(next)
	return nil
}

func checkFormat(got uint32) error {
	if got != format {
		return fmt.Errorf("the controller's data has format %d, and this version of Ebb reads format %d", got, format)
	}
	return nil
}

// Apply implements quorum.StateMachine. Commands were checked before they were
// proposed, so one that cannot be read stops this node rather than be skipped.
func (s *store) Apply(db pebble.Reader, batch *pebble.Batch, data []byte) ([]byte, error) {
	var cmd ebbv1.ControllerCommand
	if err := proto.Unmarshal(data, &cmd); err != nil {
		return nil, fmt.Errorf("controller command: %w", err)
	}
	if err := checkFormat(cmd.GetFormat()); err != nil {
		return nil, err
	}
	next := s.snapshot()
	next.state = proto.CloneOf(next.state)
	var result []byte
	var err error
	switch c := cmd.GetCommand().(type) {
	case *ebbv1.ControllerCommand_Inaugurate:
		if next.state.Leaders++; len(next.state.GetKey()) == 0 {
			next.state.Key = c.Inaugurate
		}
	case *ebbv1.ControllerCommand_UserKey:
		next.state.Key = token.Succeed(c.UserKey, next.state.GetKey())
	case *ebbv1.ControllerCommand_Save:
		// A save that comes late must not take the horizon back. One without any revives nothing.
		if h := c.Save.GetHorizon(); h == nil || !lease.VersionFrom(h).Before(lease.VersionFrom(next.saved.GetHorizon())) {
			next.saved, err = c.Save, put(batch, []byte{policyKey}, c.Save)
		}
	case *ebbv1.ControllerCommand_Change:
		result, err = next.change(db, batch, c.Change, cmd.GetUnixMs())
	default:
		err = errors.New("the controller's log holds a command that this version of Ebb does not know")
	}
	if err = errors.Join(err, put(batch, []byte{stateKey}, next.state)); err != nil {
		return nil, err
	}
	s.set(next)
	return result, nil
}

// change logs an operator's change and returns the encoded ChangeResponse.
func (s *snapshot) change(db pebble.Reader, batch *pebble.Batch, req *ebbv1.ChangeRequest, unixMs int64) ([]byte, error) {
	resp := &ebbv1.ChangeResponse{}
	if repeated, err := get(db, numbered(requestPrefix, req.GetId()), resp); err != nil {
		return nil, err
	} else if repeated {
		return proto.Marshal(resp)
	}
	controls := s.state.GetControls()
	controls.LastChange++
	logged := &ebbv1.LoggedChange{Number: controls.GetLastChange(), UnixMs: unixMs, Kind: req.GetKind(), Who: req.GetWho(), Why: req.GetWhy()}
	switch req.GetKind() {
	case ebbv1.ChangeKind_CHANGE_KIND_CONFIG, ebbv1.ChangeKind_CHANGE_KIND_ROLLBACK:
		logged.Restored, logged.Replaced = req.GetRestore(), controls.GetConfigChange()
		controls.ConfigChange, s.config = logged.GetNumber(), req.GetConfig()
		whole := proto.CloneOf(logged)
		whole.Config = req.GetConfig()
		if err := put(batch, numbered(configPrefix, logged.GetNumber()), whole); err != nil {
			return nil, err
		}
	case ebbv1.ChangeKind_CHANGE_KIND_STOP:
		controls.Stop = logged
	case ebbv1.ChangeKind_CHANGE_KIND_RESUME:
		controls.Stop = nil
	case ebbv1.ChangeKind_CHANGE_KIND_LIMIT:
		logged.Limit, controls.Limit = req.GetLimit(), req.GetLimit()
	case ebbv1.ChangeKind_CHANGE_KIND_SCOPED_STOP, ebbv1.ChangeKind_CHANGE_KIND_SCOPED_RESUME, ebbv1.ChangeKind_CHANGE_KIND_SCOPED_LIMIT:
		logged.Plan, logged.Zone, logged.Limit = req.GetPlan(), req.GetZone(), req.GetLimit()
		controls.Scoped = withScoped(controls.GetScoped(), logged)
	default:
		return nil, fmt.Errorf("the controller's log holds a change of kind %d, which this version of Ebb does not know", req.GetKind())
	}
	resp = &ebbv1.ChangeResponse{Change: logged, Controls: controls}
	if err := errors.Join(put(batch, numbered(changePrefix, logged.GetNumber()), logged), put(batch, numbered(requestPrefix, req.GetId()), resp)); err != nil {
		return nil, err
	}
	return proto.Marshal(resp)
}

// configBefore returns the different configuration that came before current, or nil. A rollback stands where
// the change that it restored stood, and a text that has been rolled back since it was applied does not return.
func configBefore(db pebble.Reader, current *ebbv1.LoggedChange) (*ebbv1.LoggedChange, error) {
	unwanted := map[[sha256.Size]byte]bool{sha256.Sum256(current.GetConfig()): true}
	candidate := cmp.Or(current.GetRestored(), current.GetReplaced())
	for later := current; later.GetReplaced() != 0; {
		at := &ebbv1.LoggedChange{}
		if found, err := get(db, numbered(configPrefix, later.GetReplaced()), at); !found || err != nil {
			return nil, err
		}
		text := sha256.Sum256(at.GetConfig())
		if to := later.GetRestored(); to != 0 && to < cmp.Or(at.GetRestored(), at.GetNumber()) { // One can also go forward again.
			unwanted[text] = true
		}
		if later = at; at.GetNumber() != candidate {
			continue
		} else if !unwanted[text] {
			return at, nil
		}
		candidate = cmp.Or(at.GetRestored(), at.GetReplaced())
	}
	return nil, nil
}

// history lists up to limit changes numbered below before, newest first.
func history(db pebble.Reader, before uint64, limit int) (changes []*ebbv1.LoggedChange, err error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{changePrefix}, UpperBound: numbered(changePrefix, before)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for ok := it.Last(); ok && len(changes) < limit; ok = it.Prev() {
		change := &ebbv1.LoggedChange{}
		if err := proto.Unmarshal(it.Value(), change); err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

func get(db pebble.Reader, key []byte, m proto.Message) (found bool, err error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	return true, proto.Unmarshal(value, m)
}

func put(batch *pebble.Batch, key []byte, m proto.Message) error {
	value, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}
