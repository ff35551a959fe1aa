package roster

import (
	"strings"
	"testing"
)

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
		"one that was retired earlier": {"abc", []step{{"a", 1, "abd", false, heard}, {"c", 2, "c", true, stranger}}},
		"an old disk names it again":   {"abc", []step{{"a", 1, "abd", true, heard}, {"b", 1, "abc", false, heard}, {"c", 2, "c", true, stranger}}},
		"the stranger speaks first":    {"abc", []step{{"c", 2, "c", true, heard}, {"d", 1, "abd", true, heard}, {"c", 2, "c", true, stranger}}},
		"a pilot that has moved":       {"ab", []step{{"a", 1, "a", true, heard}, {"b", 1, "b", true, heard}}},
		"a group that is made anew":    {"a", []step{{"b", 1, "bcd", true, heard}, {"c", 2, "cxy", true, heard}, {"x", 2, "cxy", true, heard}}},
		"the same behind one name":     {"n", []step{{"n", 1, "a", true, heard}, {"n", 2, "b", true, heard}}},
		"a node of an older release":   {"ab", []step{{"a", 1, "a", true, heard}, {"b", 0, "", true, heard}}},
	} {
		r := Roster{Given: strings.Split(c.given, "")}
		for i, s := range c.steps {
			if err := r.Hear(s.addr, Word{s.group, strings.Split(s.voters, ""), s.leads}); (err != nil) != s.stranger {
				t.Errorf("%s: word %d, from %s: %v", name, i+1, s.addr, err)
			}
		}
	}
}
