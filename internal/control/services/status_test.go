package services

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

func TestWasteIsAShareOfTheCPUOfAllServices(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoServices, "a", "b")
	w.tenants[0].rate, w.tenants[1].rate = 40, 120
	w.tenants[1].end = func(d choose.Decision, r *result) {
		if d.Plan != nil {
			r.ending = choose.Late
		}
	}
	w.run(30 * time.Second)
	if s, _, _ := w.all.Status(w.now, ""); math.Abs(s.WastedShare-0.75) > 0.08 {
		t.Errorf("%.2f is said to be wasted", s.WastedShare)
	}
}

func TestNamesThatNoServiceUsesArePointedOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoServices+`
segments: {minros: {max_coverage: 0%}, adults: {max_coverage: 90%}}
endpoints: {hmoe: {cutoff: 50ms}, b0: {cutoff: 50ms}}
services: {a: {endpoints: {a0: {cutoff: 50ms}, b0: {cutoff: 50ms}}}}`, "a", "b")
	w.tenants[0].segment, w.tenants[1].segment = "minors", "adults"
	w.run(5 * time.Second)
	const note = "%sThe configuration lists the %s %q, which no recent request names."
	want := []string{fmt.Sprintf(note, "a: ", "endpoint", "b0"), fmt.Sprintf(note, "", "segment", "minros"), fmt.Sprintf(note, "", "endpoint", "hmoe")}
	if s, _, _ := w.all.Status(w.now, ""); !slices.Equal(s.Notes, want) {
		t.Errorf("the notes are %q", s.Notes)
	}
}
