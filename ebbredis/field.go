package ebbredis

import "reflect"

// field points to one that go-redis has no method for. If v has none, it points to a zero value. If T is an interface, it points to a copy.
func field[T any](v any, name string) *T {
	if v := reflect.Indirect(reflect.ValueOf(v)); v.Kind() == reflect.Struct && v.CanAddr() {
		switch f := v.FieldByName(name); {
		case !f.IsValid():
		case f.Type() == reflect.TypeFor[T]():
			return (*T)(f.Addr().UnsafePointer())
		default:
			value, _ := reflect.NewAt(f.Type(), f.Addr().UnsafePointer()).Elem().Interface().(T)
			return &value
		}
	}
	return new(T)
}
