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

// held returns w from a group that has had seats at these letters.
func held(w Word, letters string) Word {
	w.Held = strings.Split(letters, "")
	return w
}

// chosen returns the first of the given addresses that a new caller would send a call to.
func chosen(given string, words map[string]Word) string {
	r := Roster{Given: strings.Split(given, "")}
	ask := func(addr string) error {
		if w, up := words[addr]; up {
			return r.Hear(0, addr, w)
		}
		return errors.New("it is down")
	}
	for _, addr := range r.Given {
		if r.Vet(addr, ask) == nil && words[addr].Leader != "" {
			return addr
		}
	}
	return ""
}

func TestAStrangerThatSpeaksFirstAndHoldsAsManyAddressesIsLeft(t *testing.T) {
	if to := chosen("ab", map[string]Word{"a": held(word(2, "a", true), "a"), "b": held(word(1, "bcd", true), "bcda")}); to != "b" {
		t.Errorf("beside a stranger with as many, the call goes to %q", to)
	}
	if to := chosen("abc", map[string]Word{"a": held(word(2, "abx", true), "abx"), "c": held(word(1, "cde", true), "cdeab")}); to != "c" {
		t.Errorf("beside a stranger with more, the call goes to %q", to)
	}
}

// This test is expected to fail. A caller that is meant for the stranger, and has two dead addresses in its flags, hears the same.
func TestAStrangerIsLeftWhileTheCallersOwnGroupIsDown(t *testing.T) {
	if chosen("abc", map[string]Word{"a": held(word(2, "a", true), "a")}) != "" {
		t.Skip("expected to fail: nothing but the stranger answers")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

func TestAStrangerThatOnceHeldAllTheAddressesIsLeft(t *testing.T) {
	for _, given := range []string{"abc", "bac"} {
		if to := chosen(given, map[string]Word{"a": held(word(2, "ayz", true), "ayzbc"), "b": held(word(1, "bcd", true), "bcda")}); to != "b" {
			t.Errorf("given %s, the call goes to %q", given, to)
		}
	}
}

func TestARunningCallerStaysWithAGroupThatHasLeftAllItsAddressesToAStranger(t *testing.T) {
	r := Roster{Given: []string{"a", "b", "c"}}
	if err := errors.Join(r.Hear(0, "c", held(word(1, "cde", true), "cdeab")), r.Hear(1, "d", held(word(1, "def", true), "defabc"))); err != nil {
		t.Fatal(err)
	}
	if r.Hear(mono.Time(settle), "a", held(word(2, "abc", true), "abc")) == nil {
		t.Error("it follows the stranger")
	}
}

// This test is expected to fail. A caller that is meant for the stranger hears the same.
func TestAStrangerThatTiesWithTheCallersOwnGroupIsLeft(t *testing.T) {
	if chosen("ab", map[string]Word{"a": held(word(2, "ayz", true), "ayz"), "b": held(word(1, "bcd", true), "bcd")}) == "a" {
		t.Skip("expected to fail: of two groups that hold and have held as many addresses, the first to speak is followed")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}

func TestTheSurvivorOfARebuildWinsNoTieByTheSeatsThatItNames(t *testing.T) {
	for name, c := range map[string]struct{ rebuilt, survivor Word }{
		"a voter was rebuilt":         {held(word(2, "a", true), "abc"), held(Word{Group: 1, Voters: []string{"a", "b", "c"}, Self: "b"}, "abc")},
		"a learner was rebuilt":       {held(word(2, "a", true), "abc"), held(Word{Group: 1, Voters: []string{"b", "c"}, Self: "b"}, "bca")},
		"the lost have come back too": {held(word(2, "a", true), "abc"), held(word(1, "bac", true), "bac")},
	} {
		if to := chosen("abc", map[string]Word{"a": c.rebuilt, "b": c.survivor}); to != "a" {
			t.Errorf("%s: the call goes to %q", name, to)
		}
	}
}

func TestANewCallerLeavesTheSurvivorOfARebuildForItsLeader(t *testing.T) {
	survivor := held(Word{Group: 1, Voters: strings.Split("abcde", ""), Self: "a"}, "abcde")
	for given, leader := range map[string]Word{
		"abcde": held(word(2, "b", true), "bacde"),
		"ab":    held(word(2, "bfg", true), "bfgacde"),
		"an":    held(word(2, "f", true), "fabcde"),
	} {
		if at := given[1:2]; chosen(given, map[string]Word{"a": survivor, at: leader}) != at {
			t.Errorf("given %s, it does not call %s", given, at)
		}
	}
}

func TestTwoGroupsAtTheSeatsOfASilentOneKeepEachOtherOut(t *testing.T) {
	r := Roster{Given: []string{"a", "b", "c"}}
	if err := r.Hear(0, "a", word(1, "abc", true)); err != nil {
		t.Fatal(err)
	}
	for i := range 10 {
		if seat := "ab"[i%2:][:1]; r.Hear(mono.Time(i)*mono.Time(learnEvery), seat, word(uint64(2+i%2), seat, true)) == nil {
			t.Fatalf("it follows the one at %s", seat)
		}
	}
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
