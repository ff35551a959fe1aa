package services

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternfeed/ebb/internal/control/policy"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/value/feature"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const guarded = `
pools: {model: {kind: opportunistic}}
measure: {outcomes: {complaint: {missing: zero, better: lower}}}
plans:
  a: {service: a, version: v1, uses: {model: 20ms}, mode: live, guardrails: {complaint: {tolerated_loss: 0.5}}}
  b: {service: b, uses: {model: 20ms}, mode: live}
`

// fill sets every field of a message, and of those in it. So a field that is added is tested with no change here.
func fill(m protoreflect.Message) {
	names := map[protoreflect.Name]string{"plan": "a", "name": "a", "version": "v1", "outcome": "complaint", "victim": "d/cart"}
	for i := range m.Descriptor().Fields().Len() {
		f := m.Descriptor().Fields().Get(i)
		var v any
		switch f.Kind() {
		case protoreflect.MessageKind:
			if f.IsList() {
				fill(m.Mutable(f).List().AppendMutable().Message())
			} else {
				fill(m.Mutable(f).Message())
			}
			continue
		case protoreflect.StringKind:
			v = cmp.Or(names[f.Name()], "text")
		default:
			v = map[protoreflect.Kind]any{
				protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(1), protoreflect.BytesKind: []byte{1},
				protoreflect.DoubleKind: 0.5, protoreflect.FloatKind: float32(0.5), protoreflect.Int64Kind: int64(1),
				protoreflect.Uint32Kind: uint32(1), protoreflect.Fixed32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1), protoreflect.Fixed64Kind: uint64(1),
			}[f.Kind()]
		}
		if f.IsList() {
			m.Mutable(f).List().Append(protoreflect.ValueOf(v))
		} else {
			m.Set(f, protoreflect.ValueOf(v))
		}
	}
}

// fullBelongings are plan a's, with every field set.
func fullBelongings() *pb.Belongings {
	all := &pb.Belongings{}
	fill(all.ProtoReflect())
	all.Pools[0].Name = "model"
	// The plan's cuts are its governor's while a version is configured, and the version's own while it is not.
	earlier := proto.CloneOf(all.Plans[0])
	earlier.Version, earlier.Imported[0].Version, all.Plans[0].Cuts = "v0", "v0", nil
	all.Plans[0].Level.Version, earlier.Level.Version = "@v1", "@v0"
	all.Plans[0].Level.Climb, earlier.Level.Climb = 1, 1
	all.Plans = append(all.Plans, earlier)
	return all
}

func (w *world) apply(text string) {
	w.parse(text)
	w.all.Set(w.now, w.settings)
}

// failOver replaces the leader with one that has only its encoded state.
func (w *world) failOver() {
	saved := &pb.PolicyState{}
	encoded, err := proto.Marshal(w.all.save())
	if err = errors.Join(err, proto.Unmarshal(encoded, saved)); err != nil {
		w.t.Fatal(err)
	}
	w.all = New(w.now, w.settings, saved, w.rnd.Uint64())
}

func TestEveryFieldOfAPlansBelongingsIsCarried(t *testing.T) {
	in := func(service string) string { return strings.Replace(guarded, "service: a,", service, 1) }
	for name, event := range map[string]func(w *world){
		"a failover":                    (*world).failOver,
		"a move to a new service":       func(w *world) { w.apply(in("service: c,")) },
		"a move to another's service":   func(w *world) { w.apply(in("service: b,")) },
		"a move to the default service": func(w *world) { w.apply(in("")) },
		"a move, and a failover":        func(w *world) { w.apply(in("service: c,")); w.failOver() },
		"a move that is not saved":      func(w *world) { w.parse(in("service: c,")); w.failOver() },
		"a rollback": func(w *world) {
			w.apply(strings.Replace(guarded, "v1", "v0", 1))
			w.failOver()
			w.apply(guarded)
		},
		"an import": func(w *world) {
			const origin = 9 // The same at both ends, so that the totals are not listed once more as imported.
			saved := w.all.save()
			from := &pb.InheritRequest{Withdrawals: saved.Withdrawals, Costs: policy.Costs(saved, origin), Belongings: Bequeath(saved)}
			w.all = New(w.now, Settings{Config: &config.Config{}, Limit: 1}, nil, 7)
			w.all.Inherit(w.now, from, origin)
			w.apply(guarded)
			w.all.Inherit(w.now, from, origin)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, guarded)
			w.all.owner("a").Adopt(w.now, fullBelongings())
			event(w)
			got := policy.Divide(w.all.owner("a").Belongings(), func(plan string) string { return plan })["a"]
			want := fullBelongings()
			if !proto.Equal(got, want) {
				t.Errorf("the plan has\n%v\nand had\n%v", got, want)
			}
		})
	}
}

// A field that is added to a leader's state must be added to the belongings, or be named here as no plan's.
func TestEveryFieldOfAStateIsABelongingOrNoPlans(t *testing.T) {
	noPlans := strings.Fields(`format terms config_digest limit clients next_tick_s tails crowded
		epoch horizon gates gate_addrs gate_lives_s services lists_withdrawals`)
	state := policy.WithBelongings(nil, fullBelongings())
	if got := policy.BelongingsIn(state); !proto.Equal(got, fullBelongings()) {
		t.Errorf("a state has only %v", got)
	}
	for fields, i := state.ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		if f := fields.Get(i); !state.ProtoReflect().Has(f) && !slices.Contains(noPlans, string(f.Name())) {
			t.Errorf("%s does not follow a plan to another service or cluster", f.Name())
		}
	}
}

func TestOnlyItsGuardrailEndsANamedServicesWithdrawalAfterAFailover(t *testing.T) {
	t.Parallel()
	w := newWorld(t, guarded, "a")
	w.tenants[0].rate = 100
	withdrawn := func() bool { return w.tenants[0].terms.Segments[0].Plans[0].Ceiling == 0 }
	w.all.Estimates(w.now, &pb.Estimates{Guardrails: []*pb.GuardrailVerdict{{Plan: "a", Version: "v1", Outcome: "complaint", ToleratedLoss: 0.5, Broken: true}}})
	w.run(10 * time.Second)
	w.all = New(w.now, w.settings, w.saved, 2)
	w.all.Estimates(w.now, &pb.Estimates{Estimates: []*pb.Estimate{{Plan: "a", Version: "v1", Uplift: 2, Low: 1, High: 3, HelpsAnyway: true}}})
	if w.run(35 * time.Second); !withdrawn() {
		t.Fatal("a gain in another outcome brought the plan back")
	}
	w.all = New(w.now, w.settings, w.saved, 3)
	w.parse(strings.Replace(guarded, ", guardrails: {complaint: {tolerated_loss: 0.5}}", "", 1))
	w.run(round)
	w.all.Estimates(w.now, &pb.Estimates{})
	if w.run(time.Second); withdrawn() {
		t.Error("the plan stays withdrawn with no guardrail")
	}
}

func TestALaterVersionsLooserGuardrailAcquitsNoEarlierOne(t *testing.T) {
	w := newWorld(t, guarded)
	verdict := func(v *pb.GuardrailVerdict) {
		v.Plan, v.Version, v.Outcome = "a", "v1", "complaint"
		w.all.Estimates(w.now, &pb.Estimates{Guardrails: []*pb.GuardrailVerdict{v}})
	}
	verdict(&pb.GuardrailVerdict{ToleratedLoss: 0.5, Broken: true})
	w.apply(strings.NewReplacer("v1", "v2", "0.5", "5").Replace(guarded))
	verdict(&pb.GuardrailVerdict{ToleratedLoss: 5, Kept: true})
	if w.apply(guarded); len(w.all.owner("a").Belongings().Withdrawals) != 1 {
		t.Error("a rollback serves the version that broke its guardrail")
	}
}

// This test is expected to fail: journal/bugs/bug-import-lifts-imported-withdrawal.md.
func TestAWithdrawalThatIsImportedAheadOfItsLedgerOutlastsEarlierEstimates(t *testing.T) {
	t.Parallel()
	w := newWorld(t, guarded, "a")
	w.tenants[0].rate = 100
	gain := &pb.Estimates{Estimates: []*pb.Estimate{{Plan: "a", Version: "v1", Uplift: 2, Low: 1, High: 3}}}
	w.all.Estimates(w.now, gain)
	w.all.Inherit(w.now, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{{Plan: "a", Version: "v1"}}}, 1)
	w.run(35 * time.Second)
	w.apply(guarded)
	if w.run(35 * time.Second); len(w.all.owner("a").Belongings().Withdrawals) == 0 {
		t.Error("an estimate from before the import has ended it")
	}
	w.all.Estimates(w.now, gain)
	if w.run(35 * time.Second); len(w.all.owner("a").Belongings().Withdrawals) != 0 {
		t.Error("a later estimate has not ended it")
	}
}

func TestASuccessorServesNoPlanThatAnImportHasJustWithdrawn(t *testing.T) {
	t.Parallel()
	for _, segment := range []string{"known", "new"} {
		w := newWorld(t, twoServices, "a", "b")
		a, b := w.tenants[0], w.tenants[1]
		a.rate, b.rate, a.segment = 100, 100, "known"
		w.run(15 * time.Second)
		saved := w.all.Inherit(w.now, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{{Segment: segment, Plan: "a"}}}, 1)
		w.all, a.segment = New(w.now, w.settings, proto.CloneOf(saved), 2), segment
		w.all.Hear(w.now, &pb.RelayRequest{Leased: true, Services: []*pb.ServiceRequest{{Name: "a"}, {Name: "b"}}}, 0)
		w.run(round)
		if w.run(time.Second); a.attempts > 0.12*a.rate || b.attempts < 0.4*b.rate {
			t.Errorf("in the segment %q, the withdrawn plan has %v attempts a second, and the other %v", segment, a.attempts, b.attempts)
		}
	}
}

func TestAnImportedWithdrawalIsPushedAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoServices, "a", "b")
	w.run(3 * time.Second)
	w.all.Inherit(w.now, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{{Plan: "a"}}}, 1)
	changes, _ := w.all.Advance(w.now)
	if !slices.ContainsFunc(changes, func(c Change) bool { return c.Service == "a" && c.Cut && c.Terms.Segments[0].Plans[0].Ceiling == 0 }) {
		t.Errorf("it is not pushed among the %d changes", len(changes))
	}
}

func TestAnImportedGuardrailJoinsAWithdrawalForHarm(t *testing.T) {
	w := newWorld(t, guarded)
	w.all.Inherit(w.now, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{{Plan: "a"}}}, 1)
	broken := &pb.SavedWithdrawal{Plan: "a", OnlyGuardrails: true, Guardrails: []*pb.BrokenGuardrail{{Outcome: "complaint"}}}
	got := w.all.Inherit(w.now, &pb.InheritRequest{Withdrawals: []*pb.SavedWithdrawal{broken}}, 1).Withdrawals
	if len(got) != 1 || got[0].OnlyGuardrails || len(got[0].Guardrails) != 1 {
		t.Errorf("the withdrawals are %v", got)
	}
}

// layoutOf shows a service one request with some features, and returns the number of their layout.
func (w *world) layoutOf(service string, names ...string) uint32 {
	var offered []*pb.OfferedFeature
	for _, name := range names {
		offered = append(offered, &pb.OfferedFeature{Name: name, Number: 1})
	}
	s := w.all.byName[service]
	s.Layouts().Survey(w.now, "home", feature.Offered(offered))
	return s.Belongings().Features[0].Model.Layout
}

func TestAServiceThatIsAddedDrawsLayoutsOfItsOwn(t *testing.T) {
	w := newWorld(t, twoServices)
	before := w.layoutOf("a", "age")
	if w.apply(twoServices + "  first: {service: '0', uses: {model: 20ms}}"); w.layoutOf("0", "size", "hour") == before {
		t.Errorf("two services have the layout %d", before)
	}
}

func TestServicesShareALayoutOnlyUntilOneChangesIt(t *testing.T) {
	w := newWorld(t, strings.Replace(twoServices, "service: b", "service: a", 1))
	shared := w.layoutOf("a", "age")
	w.apply(twoServices)
	w.layoutOf("b", "age")
	if w.run(2 * round); w.layoutOf("a", "age") != shared || w.layoutOf("b", "age") != shared {
		t.Error("a plan has lost its layout in a split")
	}
	w.layoutOf("a", "age", "hour")
	if w.run(2 * round); w.layoutOf("a", "age", "hour") == shared || w.layoutOf("b", "age") != shared {
		t.Error("the layout is not left to the service that has kept its features")
	}
}

func TestALimitOnAPlanBindsAtOnceAfterAFailover(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoServices, "a")
	w.tenants[0].rate = 24
	w.run(40 * time.Second)
	w.all = New(w.now, w.settings, w.saved, 2)
	w.all.Hear(w.now, &pb.RelayRequest{Leased: true, Services: []*pb.ServiceRequest{{Name: "a"}}}, 0)
	if w.run(time.Second); w.tenants[0].attempts < 15 {
		t.Fatalf("the new leader starts with %v attempts a second", w.tenants[0].attempts)
	}
	w.scope(limitOf("a", "", 0.02))
	w.run(round)
	if w.run(5 * time.Second); w.tenants[0].attempts*cost.Seconds() > 0.03*cores {
		t.Errorf("the plan has %v attempts a second", w.tenants[0].attempts)
	}
}
