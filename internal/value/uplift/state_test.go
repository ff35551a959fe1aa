package uplift

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
)

// Gob passes over a field that is not exported.
func TestEveryFieldOfAnEstimatorIsSaved(t *testing.T) {
	var walk func(path string, of reflect.Type)
	walk = func(path string, of reflect.Type) {
		if kind := of.Kind(); kind == reflect.Struct {
			for field := range of.Fields() {
				if walk(path+"."+field.Name, field.Type); !field.IsExported() {
					t.Errorf("%s.%s is not saved", path, field.Name)
				}
			}
		} else if slices.Contains([]reflect.Kind{reflect.Map, reflect.Pointer, reflect.Slice, reflect.Array}, kind) {
			walk(path, of.Elem())
		}
	}
	walk("state", reflect.TypeFor[state]())

	e := New(true)
	for i := range int64(100) {
		a := token.Assignment{Issued: i, Plan: "p", Probability: 0.5, Treated: i%2 == 0, SampleRate: 1, Features: token.Features{Layout: 1, Bins: 1}}
		e.Observe(2*sweepEvery+time.Duration(i)*time.Second, &Record{Assignment: a, First: true, HasOutcome: true, Outcome: float64(i % 3)})
	}
	e.Restored()
	saved := new(Estimator)
	if data, err := e.MarshalBinary(); err != nil || saved.UnmarshalBinary(data) != nil {
		t.Fatal("it cannot be saved")
	}
	for way, copied := range map[string]*Estimator{"saved": saved, "cloned": e.Clone()} {
		for field, value := range reflect.ValueOf(*copied).Fields() {
			derived := slices.Contains([]string{"recent", "crowd", "bare"}, field.Name)
			if !derived && (value.IsZero() || value.Kind() == reflect.Map && value.Len() == 0) {
				t.Errorf("%s is not %s", field.Name, way)
			}
		}
	}
}
