package identity

import (
	"context"
	"errors"
	"strings"
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const example = "c3-6f1c09a2b7d4e853-l5-0b92e5c7a1f8346d"

func TestParse(t *testing.T) {
	want := ID{Group{0x6f1c09a2b7d4e853, 3}, Group{0x0b92e5c7a1f8346d, 5}}
	for text, want := range map[string]ID{
		example: want, " " + strings.ToUpper(example) + "\r\n": want, "": {}, example[:19]: {Controller: want.Controller}, example[20:]: {Ledger: want.Ledger},
	} {
		if got, err := Parse(text); err != nil || got != want || !strings.EqualFold(got.String(), strings.TrimSpace(text)) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"prod", "-", example[1:], example[:38], example + "-", example[20:] + "-" + example[:19], "c7" + example[2:], "c3-0000000000000000"} {
		if got, err := Parse(text); err == nil {
			t.Errorf("%q is %v", text, got)
		}
	}
}

func TestAListOfAddressesStandsOnlyForAClusterThatHasHadThemAll(t *testing.T) {
	claim := func(name uint64, present, former string) Claim {
		return Claim{ID: ID{Controller: Group{name, len(present)}}, Present: strings.Split(present, ""), Former: strings.Split(former, "")}
	}
	const own, other, nobody = 1, 2, 0
	for name, c := range map[string]struct {
		answers map[string]Claim
		want    uint64
	}{
		"one member answers":                     {map[string]Claim{"b": claim(own, "abc", "")}, own},
		"an address was retired":                 {map[string]Claim{"b": claim(own, "bcd", "a")}, own},
		"a stranger has it now":                  {map[string]Claim{"a": claim(other, "a", ""), "b": claim(own, "bcd", "a")}, own},
		"one is yet to be given its seat":        {map[string]Claim{"a": {}, "b": claim(own, "bcd", "")}, own},
		"only the stranger answers":              {map[string]Claim{"a": claim(other, "a", "")}, nobody},
		"the stranger has most of the addresses": {map[string]Claim{"a": claim(other, "abx", ""), "b": claim(other, "abx", "")}, nobody},
		"both have had them all":                 {map[string]Claim{"a": claim(other, "axy", "bc"), "b": claim(own, "bcd", "a")}, nobody},
		"nobody remembers the retired address":   {map[string]Claim{"a": claim(other, "a", ""), "b": claim(own, "bcd", "")}, nobody},
		"only a stranger's empty server answers": {map[string]Claim{"a": {Present: []string{"a", "x", "y"}}}, nobody},
		"nobody answers":                         {nil, nobody},
	} {
		id, _, err := Sole(t.Context(), []string{"a", "b", "c"}, func(_ context.Context, addr string) (Claim, error) {
			if claim, up := c.answers[addr]; up {
				return claim, nil
			}
			return Claim{}, errors.New("down")
		})
		if id.Controller.Name != c.want || (err == nil) != (c.want != nobody) {
			t.Errorf("%s: got %v, %v", name, id, err)
		}
	}
}

func TestAHungMemberDelaysNobody(t *testing.T) {
	addrs := []string{"a", "b", "c"}
	if _, from, err := Sole(t.Context(), addrs, func(ctx context.Context, addr string) (Claim, error) {
		if addr != "c" {
			<-ctx.Done()
			return Claim{}, ctx.Err()
		}
		return Claim{ID: ID{Ledger: Group{1, 3}}, Present: addrs}, nil
	}); from != "c" {
		t.Error(err)
	}
}

func TestACallerLeavesAGenerationOnlyForOneThatHasALeader(t *testing.T) {
	g := Guard{Pin: &Pin{id: ID{Ledger: Group{1, 3}}}, Group: Ledger}
	roster := &pb.QuorumRoster{Seats: make([]*pb.QuorumSeat, 3)}
	earlier := &pb.QuorumStatus{Cluster: 1, Roster: roster, Leader: "a"}
	later := &pb.QuorumStatus{Cluster: 9, Roster: roster, Forks: []*pb.QuorumFork{{Parent: 1}}}
	if err := errors.Join(g.hear("c", later), g.hear("a", earlier)); err != nil {
		t.Error(err)
	}
	later.Leader = "c"
	if err := errors.Join(g.hear("c", later), g.hear("a", earlier)); !errors.Is(err, errSuperseded) {
		t.Errorf("got %v", err)
	}
}

func TestAFormerMemberIsNotTakenForTheSingleNodeThatItLeft(t *testing.T) {
	g := Guard{Pin: &Pin{id: ID{Ledger: Group{1, 1}}}, Group: Ledger}
	roster := &pb.QuorumRoster{Seats: []*pb.QuorumSeat{{Addr: "a", Voter: true}}}
	removed := &pb.QuorumStatus{Addr: "b", Cluster: 1, Roster: roster, State: pb.QuorumState_QUORUM_STATE_REMOVED}
	if err := errors.Join(g.hear("b", removed), g.hear("a", &pb.QuorumStatus{Addr: "a", Cluster: 1, Roster: roster, Leader: "a"})); err != nil {
		t.Error(err)
	}
}
