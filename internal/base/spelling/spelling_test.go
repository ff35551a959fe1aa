package spelling

import "testing"

func TestSpellingsOfOneName(t *testing.T) {
	names := [][]string{{"minors", "Minors", " MINORS\t"}, {"minor"}, {"café", "CAFÉ", "cafe\u0301", "café\u00a0"}, {"cafe"}, {"18 ans", "18\u00a0ans"}, {"οδος", "ΟΔΟΣ"}, {"重い"}}
	for i, own := range names {
		for j, other := range names {
			for _, a := range own {
				for _, b := range other {
					_, _, found := Find(map[string]int{a: 1}, b)
					if want := i == j; Same(a, b) != want || (Key(a) == Key(b)) != want || found != want || Key(Key(a)) != Key(a) {
						t.Errorf("%q and %q: the same is %v", a, b, want)
					}
				}
			}
		}
	}
}
