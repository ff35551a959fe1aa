package policy

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAPlanWithNoHintsIsHeldOutByItsChanceOfHarm(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		sigmas            float32
		hint              float64
		dithers, featured bool
		least, most       float64
	}{
		{sigmas: 0, dithers: true, least: 0.15, most: 0.15},
		{sigmas: 1, dithers: true, least: 0.15, most: 0.15},
		{sigmas: 1.5, dithers: true, least: 0.07, most: 0.09},
		{sigmas: 3, dithers: true, least: 0.02, most: 0.022},
		{sigmas: 3, dithers: false, least: 0.15, most: 0.15},
		{sigmas: 3, dithers: true, featured: true, least: 0.15, most: 0.15},
		{sigmas: 3, hint: 1, dithers: true, least: 0.15, most: 0.15},
	} {
		v, successor := values{adopted: map[valueKey]value{}}, values{adopted: map[valueKey]value{}}
		e := &pb.Estimate{Plan: "heavy", Uplift: 0.2, Low: -0.1, High: 0.5, GainSigmas: c.sigmas, MeanHint: c.hint}
		v.offer(&pb.Estimates{Estimates: []*pb.Estimate{e}})
		terms := v.terms(keyOf(e), false, c.dithers, c.featured, 0)
		if terms.Holdout < c.least-1e-9 || terms.Holdout > c.most+1e-9 {
			t.Errorf("%+v: %.3f are held out", c, terms.Holdout)
		}
		successor.restore("", &pb.PlanTerms{Name: "heavy"}, terms)
		if next := successor.terms(keyOf(e), false, c.dithers, c.featured, 0); next.Dither != terms.Dither || float32(next.Holdout) != float32(terms.Holdout) {
			t.Errorf("%+v: the terms were %v, and a successor's are %v", c, terms, next)
		}
	}
}
