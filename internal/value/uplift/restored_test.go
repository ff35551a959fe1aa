package uplift_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

func TestOnlyRecordsFromAfterARestoreAcquitAPlan(t *testing.T) {
	t.Parallel()
	for _, gain := range []float64{1, -1} {
		s := newStream(1, false, 1)
		acquitted := func() (ofHarm, ofGuardrail bool) {
			var saved uplift.Estimator
			if data, err := s.MarshalBinary(); err != nil || saved.UnmarshalBinary(data) != nil {
				t.Fatal("it cannot be saved")
			}
			verdicts := saved.Clone().Guardrails(map[string]float64{"p": 0.1})
			return !find(t, saved.Clone(), "s", "p").Unproven, len(verdicts) > 0 && verdicts[0].Kept
		}
		s.run(60)
		if ofHarm, ofGuardrail := acquitted(); !ofHarm || !ofGuardrail {
			t.Fatal("the backup proves no gain")
		}
		s.Restored()
		if ofHarm, ofGuardrail := acquitted(); ofHarm || ofGuardrail {
			t.Errorf("the backup alone acquits it of harm: %v, and of a broken guardrail: %v", ofHarm, ofGuardrail)
		}
		s.gain = gain
		s.run(30)
		if ofHarm, ofGuardrail := acquitted(); ofHarm != (gain > 0) || ofGuardrail != (gain > 0) {
			t.Errorf("a gain of %g acquits it of harm: %v, and of a broken guardrail: %v", gain, ofHarm, ofGuardrail)
		}
	}
}

func TestOnlyAProofOfHarmFromLiveRecordsOutlastsARestore(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name          string
		backupSeconds int
		liveSince     time.Duration
		want          bool
	}{
		{"an older backup", 300, 0, true},
		{"a backup whose clock is behind", 20, 0, true},
		{"a proof from an earlier backup", 300, time.Hour, false},
	} {
		young := newStream(1, false, -1)
		young.run(60)
		held, since := young.Estimator, c.liveSince
		for seed := range uint64(2) { // The second restore follows at once.
			backup := newStream(2+seed, false, 1)
			backup.run(c.backupSeconds)
			backup.KeepProofs(held, since, backup.Now()-held.Now())
			backup.Restored()
			held, since = backup.Estimator, backup.Now()
			e, verdicts := find(t, held, "s", "p"), held.Guardrails(map[string]float64{"p": 0.1})
			if harms, broken := e.HarmsServed && e.High < 0, len(verdicts) > 0 && verdicts[0].Broken; harms != c.want || broken != c.want {
				t.Errorf("%s: after restore %d, the estimate is %v and the verdicts %v", c.name, seed+1, e, verdicts)
			}
		}
	}
}

func TestLateRecordsOfRequestsFromBeforeARestoreAcquitNoPlan(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ missingIsZero, noticesLost bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		s := newStream(1, c.missingIsZero, 1)
		s.Probability = 0.5
		s.run(60)
		backup := s.Clone()
		var late []uplift.Record
		s.post = func(r *uplift.Record) bool {
			late = append(late, *r)
			return false
		}
		if s.run(20); c.noticesLost { // Their outcomes are then the first news of those requests.
			s.Estimator = backup
		}
		s.RestoredAt(s.now)
		acquitted := func() (ofHarm, ofGuardrail bool) {
			e, verdicts := s.estimate(t), s.Guardrails(map[string]float64{"p": 0.1})
			return !e.Unproven && e.Low > 0 || e.HelpsAnyway, len(verdicts) > 0 && verdicts[0].Kept
		}
		s.post, s.gain = nil, -0.11
		s.run(5)
		for _, r := range late {
			r.First = c.noticesLost
			s.Observe(s.now, &r)
		}
		for second := range 20 {
			s.run(1)
			if ofHarm, ofGuardrail := acquitted(); ofHarm || ofGuardrail {
				t.Errorf("%+v: after %d s, a harmful plan is acquitted of harm: %v, and of a broken guardrail: %v", c, second+1, ofHarm, ofGuardrail)
				break
			}
		}
		s.gain = 1
		s.run(60)
		if ofHarm, ofGuardrail := acquitted(); !ofHarm || !ofGuardrail {
			t.Errorf("%+v: a later gain acquits it of harm: %v, and of a broken guardrail: %v", c, ofHarm, ofGuardrail)
		}
	}
}

func TestABacklogFromAGoodTimeAcquitsNoPlanThatHasSinceDoneHarm(t *testing.T) {
	t.Parallel()
	for _, ledger := range []string{"kept", "restored", "lost"} {
		s := newStream(1, false, 1)
		s.Probability = 0.5
		s.run(20)
		backup := s.Clone()
		var late []uplift.Record
		s.post = func(r *uplift.Record) bool {
			late = append(late, *r)
			return false
		}
		s.run(20)
		s.post, s.gain = nil, -0.3
		switch s.run(15); ledger {
		case "restored": // Its clock may jump a minute at the first live record.
			s.Estimator = backup
			s.RestoredAt(s.now)
			s.now, s.ahead = s.now+time.Minute, -60
		case "lost":
			s.Estimator = uplift.New(false)
		}
		acquitted := func() bool {
			e := s.estimate(t)
			return !e.Unproven && e.Low > 0 || e.HelpsAnyway
		}
		s.gain, s.Probability = -0.05, 0.05
		s.run(6)
		for some := range slices.Chunk(late, len(late)/20) {
			for _, r := range some {
				r.First = ledger != "kept"
				s.Observe(s.now, &r)
			}
			if s.run(1); acquitted() {
				t.Errorf("with the ledger %s, it is acquitted at %v", ledger, s.now)
				break
			}
		}
		s.gain = 1
		if s.run(60); !acquitted() {
			t.Errorf("with the ledger %s, a later gain does not acquit it: %v", ledger, s.estimate(t))
		}
	}
}

// This test is expected to fail: journal/bugs/bug-backlog-lifts-withdrawal.md.
func TestABacklogThatComesFirstToAnEmptyLedgerAcquitsNoPlan(t *testing.T) {
	t.Parallel()
	s := newStream(1, false, 1)
	s.Restored()
	s.ahead, s.now = -3600, time.Hour
	s.run(20)
	e := s.estimate(t)
	knownbug.Shows(t, !e.Unproven && e.Low > 0, "requests from an hour before the import prove a gain")
}

// This test is expected to fail: journal/bugs/bug-slow-outcomes-keep-plan-withdrawn.md.
func TestAGainAcquitsAPlanWhoseOutcomesComeLaterThanBaselines(t *testing.T) {
	t.Parallel()
	acquitted := func(delay int) bool {
		s := newStream(1, true, -1)
		s.Probability = 0.5
		s.run(10)
		s.gain, s.Probability = 10, 0.05
		late := make([][]uplift.Record, 150)
		for second := range late {
			s.post = func(r *uplift.Record) bool {
				if r.Treated {
					late[second] = append(late[second], *r)
				}
				return !r.Treated
			}
			if s.run(1); second >= delay {
				for _, r := range late[second-delay] {
					s.Observe(s.now, &r)
				}
			}
		}
		e := s.estimate(t)
		if e.Low <= 0 {
			t.Fatalf("with a delay of %d s, the estimate shows no gain: %v", delay, e)
		}
		return !e.Unproven || e.HelpsAnyway
	}
	if !acquitted(0) {
		t.Fatal("prompt outcomes do not acquit it")
	}
	knownbug.Shows(t, !acquitted(12), "a plan that triples the outcome, 12 s later than baseline's, is not acquitted in 150 s")
}

func TestABacklogOfAPlansOwnOutcomesHidesNoLaterLoss(t *testing.T) {
	t.Parallel()
	s := newStream(1, true, 1)
	s.Probability = 0.5
	s.run(20)
	var late []uplift.Record
	s.post = func(r *uplift.Record) bool {
		if r.Treated {
			late = append(late, *r)
		}
		return !r.Treated
	}
	s.run(20)
	s.post, s.gain = nil, -0.3
	s.run(15)
	s.Probability = 0.05
	s.run(6)
	for some := range slices.Chunk(late, len(late)/20) {
		for _, r := range some {
			s.Observe(s.now, &r)
		}
		s.run(1)
		if e := s.estimate(t); !e.Unproven && e.Low > 0 || e.HelpsAnyway {
			t.Fatalf("a harmful plan is acquitted at %v: %v", s.now, e)
		}
	}
}
