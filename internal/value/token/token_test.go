package token_test

import (
	"bytes"
	"errors"
	"math"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/token"
)

var (
	key     = []byte("0123456789abcdef0123456789abcdef")
	typical = token.Assignment{
		ID: token.ID{Source: 1 << 63, Seq: 70000}, Issued: 1_800_000_000, User: 1<<48 - 1,
		Segment: "occasional", Plan: "heavy", Version: "v7", Treated: true, Delivered: true,
		Probability: 0.9375, SampleRate: 1, Hint: -1.25, Level: 2.5, Shift: -0.75,
	}
)

func TestTokensAreShortURLSafeAndExact(t *testing.T) {
	long := strings.Repeat("日", token.MaxName/3) + "ab"
	largest := token.Assignment{ID: token.ID{Seq: math.MaxUint64}, Segment: long, Plan: long, Version: long, Sticky: true, SampleRate: 0.25}
	second := typical.After(&token.Assignment{Segment: "s", Unlisted: true, Plan: "deep", Version: "v1", Probability: 0.75, SampleRate: 0.5, Hint: 3, Shift: 0.5})
	if second.Plan != typical.Plan || second.Refused.Plan != "deep" || second.SampleRate != 0.5 {
		t.Errorf("a second choice is %+v", second)
	}
	for signer, limits := range map[*token.Signer]map[int]token.Assignment{
		plainSigner():        {96: typical, 112: second, maxLenOf04: largest},
		token.NewSigner(key): {168: typical, 196: second, token.MaxLen: largest},
	} {
		for limit, want := range limits {
			s := signer.Sign(want)
			if got, err := token.NewSigner(key).Verify(s); err != nil || got != want {
				t.Errorf("got %+v, %v; want %+v", got, err, want)
			}
			if len(s) > limit || url.QueryEscape(s) != s {
				t.Errorf("%q is over %d characters, or not URL-safe", s, limit)
			}
		}
	}
}

func TestAnyChangeIsRefused(t *testing.T) {
	t.Run("plain", func(t *testing.T) { refusesAnyChange(t, plainSigner()) })
	t.Run("sealed", func(t *testing.T) { refusesAnyChange(t, token.NewSigner(key)) })
}

func refusesAnyChange(t *testing.T, signer *token.Signer) {
	s := signer.Sign(typical)
	for i := range s {
		for _, c := range "AB_" {
			if changed := s[:i] + string(c) + s[i+1:]; changed != s {
				if _, err := signer.Verify(changed); err == nil {
					t.Fatalf("accepted a change at %d", i)
				}
			}
		}
		if _, err := signer.Verify(s[:i]); err == nil {
			t.Fatalf("accepted the first %d characters", i)
		}
	}
	if _, err := token.NewSigner([]byte("another key")).Verify(s); !errors.Is(err, token.ErrForeign) {
		t.Errorf("under another key: %v", err)
	}
	for _, at := range []int{5, len(s) - 4} {
		if _, err := signer.Verify(s[:at] + map[bool]string{true: "B", false: "A"}[s[at] == 'A'] + s[at+1:]); !errors.Is(err, token.ErrForged) {
			t.Errorf("altered at %d: %v", at, err)
		}
	}
}

func TestIssueNumbersAssignmentsAndHidesTheUser(t *testing.T) {
	issue := func(s *token.Signer, user string) token.Assignment {
		a, err := s.Verify(s.Issue(typical, user))
		if err != nil {
			t.Fatal(err)
		}
		return a
	}
	signer := token.NewSigner(key)
	first, second := issue(signer, "ann"), issue(signer, strings.Repeat("bob", 1000))
	elsewhere, foreign := issue(token.NewSigner(key), "ann"), issue(token.NewSigner([]byte("another key")), "ann")
	if second.ID != (token.ID{Source: first.ID.Source, Seq: first.ID.Seq + 1}) || elsewhere.ID.Source == first.ID.Source {
		t.Errorf("IDs %v, %v and, from another signer, %v", first.ID, second.ID, elsewhere.ID)
	}
	if first.User != elsewhere.User || first.User == second.User || first.User == foreign.User {
		t.Errorf("the hash must depend on the user and the key alone: %x %x %x %x", first.User, elsewhere.User, second.User, foreign.User)
	}
}

func TestAnImpossibleAssignmentGetsNoToken(t *testing.T) {
	for name, spoil := range map[string]func(*token.Assignment){
		"hint":        func(a *token.Assignment) { a.Hint = math.NaN() },
		"probability": func(a *token.Assignment) { a.Probability = 1.5 },
		"sample rate": func(a *token.Assignment) { a.SampleRate = 0 },
		"name":        func(a *token.Assignment) { a.Segment = strings.Repeat("x", token.MaxName+1) },
		"delivery":    func(a *token.Assignment) { a.Treated = false },
	} {
		a := typical
		if spoil(&a); token.NewSigner(key).Sign(a) != "" {
			t.Errorf("signed a bad %s", name)
		}
	}
}

func TestLevelIsNearTheGeometricMean(t *testing.T) {
	var l token.Leveler
	for _, hint := range []float64{0, 0.3, -5, 18, math.NaN(), math.Inf(1)} {
		l.Add(hint)
	}
	if got := l.Level(); math.Abs(got/3-1) > 0.07 {
		t.Errorf("level %v, want about 3", got)
	}
}

func FuzzParse(f *testing.F) {
	signer := token.NewSigner(key)
	f.Add(signer.Sign(typical))
	f.Add(plainSigner().Sign(typical))
	f.Add(strings.Repeat("A", token.MaxLen))
	f.Fuzz(func(t *testing.T, s string) {
		_, _ = signer.Verify(s)
		a, err := token.ParseWhole(s)
		if err != nil {
			return
		}
		if again, err := signer.Verify(signer.Sign(a)); err != nil || again != a {
			t.Errorf("%+v came back as %+v, %v", a, again, err)
		}
	})
}

func BenchmarkIssue(b *testing.B) {
	signer := token.NewSigner(key)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			signer.Issue(typical, "user-12345678")
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	signer := token.NewSigner(key)
	s := signer.Sign(typical)
	for b.Loop() {
		if _, err := signer.Verify(s); err != nil {
			b.Fatal(err)
		}
	}
}

func TestIDsFromManyGoroutinesAreDistinctAndDense(t *testing.T) {
	const callers, each = 8, 2000
	signer, seqs := token.NewSigner(key), make([]uint64, callers*each)
	var running sync.WaitGroup
	for mine := range slices.Chunk(seqs, each) {
		running.Go(func() {
			for i := range mine {
				a, _ := token.Parse(signer.Issue(typical, "ann"))
				mine[i] = a.ID.Seq
			}
		})
	}
	running.Wait()
	slices.Sort(seqs)
	unused := int(seqs[len(seqs)-1]) - len(seqs)
	if distinct := len(slices.Compact(seqs)); distinct != callers*each || unused > 64*(2*runtime.GOMAXPROCS(0)+1) {
		t.Errorf("%d distinct IDs of %d, and %d unused", distinct, callers*each, unused)
	}
}

func TestASuccessorHashesUsersAlikeAndSignsApart(t *testing.T) {
	first, second, third := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32), bytes.Repeat([]byte{3}, 32)
	earlier, heir := token.NewSigner(first), token.Succeed(token.Succeed(first, second), third)
	issued := token.NewSigner(heir).Issue(typical, "ann")
	before, _ := earlier.Verify(earlier.Issue(typical, "ann"))
	if after, _ := token.NewSigner(heir).Verify(issued); before.User == 0 || after.User != before.User || !bytes.Equal(token.Succeed(first, heir), heir) {
		t.Errorf("the user %x has become %x, or a second import changes the key", before.User, after.User)
	}
	if _, err := earlier.Verify(issued); !errors.Is(err, token.ErrForeign) {
		t.Errorf("the earlier cluster says %v", err)
	}
}

func TestFeaturesAreKeptWhileThereIsRoom(t *testing.T) {
	signer := token.NewSigner(key)
	for length := range token.MaxName + 1 {
		want := typical
		want.Segment, want.Plan, want.Version = strings.Repeat("s", token.MaxName), strings.Repeat("p", 120), strings.Repeat("v", length)
		want.Served, want.Features = "model", token.Features{Layout: 1 << 31, Cuts: 5, Bins: math.MaxUint64, Factor: token.Short(1.5)}
		got, err := signer.Verify(signer.Sign(want))
		if length > 111 {
			want.Features = token.Features{}
		}
		if err != nil || got != want {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestAControlNamesEachPlanThatSharesIt(t *testing.T) {
	a, long := typical, strings.Repeat("v", 78)
	a.Segment, a.Version, a.Treated, a.Delivered = strings.Repeat("s", token.MaxName), long, false, false
	a.Features.Layout, a.Shared.Odds = 1, [token.MaxSharing]float32{1, 0, 3}
	for _, d := range []token.Draw{{Plan: "deep"}, {Plan: "unused", Version: "2"}, {Plan: "heavy", Version: long}} {
		var fits bool
		if a.Shared.Plans, fits = token.AddSharing(a.Shared.Plans, d.Plan, d.Version); !fits {
			t.Fatal("no room for", d)
		}
	}
	got, err := token.NewSigner(key).Verify(token.NewSigner(key).Sign(a))
	want := []token.Draw{{Plan: "deep", Probability: 0.5}, {Plan: "heavy", Version: long, Probability: 0.75}}
	if draws := slices.Collect(got.Draws()); err != nil || got != a || !slices.Equal(draws, want) {
		t.Errorf("got %+v with %v, %v", got, draws, err)
	}
}
