package uplift

import (
	"reflect"
	"testing"
	"time"
)

// eachTime visits every time that v holds, and gives each of its empty lists an element.
func eachTime(v reflect.Value, path string, visit func(path string, t *time.Duration)) {
	switch {
	case v.Type() == reflect.TypeFor[time.Duration]():
		visit(path, v.Addr().Interface().(*time.Duration))
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			eachTime(value, path+"."+field.Name, visit)
		}
	case v.Kind() == reflect.Slice && v.Len() == 0:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fallthrough
	case v.Kind() == reflect.Slice, v.Kind() == reflect.Array:
		eachTime(v.Index(0), path, visit)
	}
}

func TestEveryTimeOfACarriedCellMovesToTheNewClock(t *testing.T) {
	var cell struct {
		Watch   watch
		History history
	}
	eachTime(reflect.ValueOf(&cell).Elem(), "", func(_ string, at *time.Duration) { *at = time.Second })
	cell.Watch.shift(time.Minute)
	cell.History.shift(time.Minute)
	eachTime(reflect.ValueOf(&cell).Elem(), "", func(path string, at *time.Duration) {
		if *at != time.Minute+time.Second {
			t.Errorf("%s is %v", path, *at)
		}
	})
}
