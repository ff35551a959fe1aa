package roster

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// word is that of the first of some voters, which have a letter each. Unless it leads the second does, if that is not "-".
func word(group uint64, voters string, leads bool) Word {
	w := Word{Group: group, Voters: strings.Split(voters, ""), Self: voters[:1], Leader: voters[:1]}
	if !leads {
		w.Leader = strings.Trim(voters[1:2], "-")
	}
	return w
}

func TestOnlyAnotherClustersNodeIsAStranger(t *testing.T) {
	const heard, stranger = false, true
	type step struct {
		addr     string
		group    uint64
		voters   string
		leads    bool
		stranger bool
	}
	for name, c := range map[string]struct {
		given string
		steps []step
	}{
		"a retired address":            {"abc", []step{{"a", 1, "abc", true, heard}, {"a", 1, "abd", true, heard}, {"c", 2, "c", true, stranger}}},
		"the only one that was given":  {"a", []step{{"a", 1, "a", true, heard}, {"b", 1, "bcd", true, heard}, {"a", 2, "a", true, stranger}}},
		"another name for it":          {"n", []step{{"n", 1, "abc", true, heard}, {"b", 1, "bcd", true, heard}, {"n", 2, "a", true, stranger}}},
		"one that was retired earlier": {"abc", []step{{"a", 1, "abd", false, heard}, {"c", 2, "c", true, stranger}}},
		"an old disk names it again":   {"abc", []step{{"a", 1, "abd", true, heard}, {"b", 1, "bac", false, heard}, {"c", 2, "c", true, stranger}}},
		"the stranger speaks first":    {"abc", []step{{"c", 2, "c", true, heard}, {"a", 1, "abd", false, heard}, {"c", 2, "c", true, stranger}}},
		"a pilot that has moved":       {"ab", []step{{"a", 1, "a", true, heard}, {"b", 1, "b", true, heard}}},
		"a group that is made anew":    {"a", []step{{"b", 1, "bcd", true, heard}, {"c", 2, "cxy", true, stranger}, {"c", 2, "cxy", true, heard}, {"x", 2, "xcy", true, heard}}},
		"the same behind one name":     {"n", []step{{"n", 1, "abc", false, heard}, {"b", 1, "bac", true, heard}, {"n", 2, "xyz", false, stranger}, {"n", 2, "xyz", true, heard}}},
		"led from behind that name":    {"n", []step{{"n", 1, "abc", true, heard}, {"n", 2, "xyz", false, stranger}, {"n", 2, "xyz", false, heard}, {"y", 2, "yxz", true, heard}}},
		"a history that was given up":  {"abc", []step{{"a", 2, "abd", false, heard}, {"b", 1, "b-ac", false, heard}, {"d", 2, "dab", true, heard}}},
		"one made anew at its seats":   {"a", []step{{"a", 1, "abc", true, heard}, {"b", 2, "bac", true, heard}}},
		"a seat that moved unseen":     {"a", []step{{"a", 1, "abc", true, heard}, {"a", 2, "a", true, stranger}, {"b", 1, "bcd", true, heard}, {"a", 2, "a", true, stranger}}},
		"other names add up":           {"lmn", []step{{"l", 2, "a", true, heard}, {"m", 1, "bcd", true, stranger}, {"n", 1, "cbd", false, heard}, {"l", 2, "a", true, stranger}}},
		"its own is electing":          {"abc", []step{{"a", 2, "a", true, heard}, {"b", 1, "b-cd", false, heard}, {"a", 2, "a", true, stranger}}},
		"one that was left behind":     {"abc", []step{{"a", 1, "abc", true, heard}, {"a", 2, "a", true, stranger}, {"a", 2, "a", true, heard}, {"d", 2, "d", true, heard}, {"b", 1, "b-ac", false, heard}, {"d", 2, "d", true, heard}}},
		"a node of an older release":   {"ab", []step{{"a", 1, "a", true, heard}, {"b", 0, "b", true, heard}}},
	} {
		r := Roster{Given: strings.Split(c.given, "")}
		for i, s := range c.steps {
			if err := r.Hear(mono.Time(i)*mono.Time(outlast), s.addr, word(s.group, s.voters, s.leads)); (err != nil) != s.stranger {
				t.Errorf("%s: word %d, from %s: %v", name, i+1, s.addr, err)
			}
		}
	}
}

func TestAStrangerThatIsAskedFirstIsSentNothing(t *testing.T) {
	r := Roster{Given: []string{"a", "b", "c"}}
	words := map[string]Word{"a": word(2, "a", true), "b": word(1, "bcd", false), "c": word(1, "cbd", false)}
	ask := func(addr string) error { return r.Hear(0, addr, words[addr]) }
	if err := r.Vet("a", ask); !errors.Is(err, ErrStranger) {
		t.Errorf("the stranger: %v", err)
	}
	if err := ask("b"); err != nil {
		t.Error(err)
	}
	if err := r.Vet("b", func(string) error { return errors.New("a seat is asked who it is") }); err != nil {
		t.Error(err)
	}
	r.Failed("b")
	if words["b"] = word(3, "b", true); !errors.Is(r.Vet("b", ask), ErrStranger) {
		t.Error("a seat that had failed was not asked who it is")
	}
}

// This test is expected to fail. Nothing in the flags says which of two such groups is meant.
func TestAStrangerThatSpeaksFirstAndHoldsAsManyAddressesIsLeft(t *testing.T) {
	r := Roster{Given: []string{"a", "b"}}
	if err := errors.Join(r.Hear(0, "a", word(2, "a", true)), r.Hear(0, "b", word(1, "bcd", true))); err != nil {
		t.Skip("expected to fail: the caller's own group is told that ", err)
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

func TestAGroupAtOneSeatWaitsUntilTheOldOneHasLongBeenSilent(t *testing.T) {
	r := Roster{Given: []string{"a"}}
	for _, s := range []struct {
		second   int
		addr     string
		word     Word
		stranger bool
	}{
		{0, "a", word(1, "abc", true), false},
		{1, "a", word(2, "a", true), true},
		{10, "a", word(2, "a", true), true},
		{10, "b", word(1, "bac", true), false},
		{12, "a", word(2, "a", true), true},
		{21, "a", word(2, "a", true), true},
		{22, "a", word(2, "a", true), false},
	} {
		if err := r.Hear(mono.Time(s.second)*mono.Time(time.Second), s.addr, s.word); (err != nil) != s.stranger {
			t.Errorf("at %d s, from %s: %v", s.second, s.addr, err)
		}
	}
}
