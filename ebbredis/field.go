package ebbredis

import (
	"reflect"

	"github.com/redis/go-redis/v9"
)

// field points to one that all of go-redis's commands have, but no method for. If cmd has none, it points to a zero value.
func field[T any](cmd redis.Cmder, name string) *T {
	if v := reflect.Indirect(reflect.ValueOf(cmd)); v.Kind() == reflect.Struct && v.CanAddr() {
		if f := v.FieldByName(name); f.IsValid() && f.Type() == reflect.TypeFor[T]() {
			return (*T)(f.Addr().UnsafePointer())
		}
	}
	return new(T)
}
