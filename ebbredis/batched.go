package ebbredis

import (
	"context"
	"reflect"

	"github.com/redis/go-redis/v9"

	"github.com/lanternfeed/ebb/internal/base/extra"
)

// failPlansAmong fails each plan that has a command in a batch with no caller's context, as an AutoPipeliner sends.
// The batch cannot be kept back, since baseline's commands are in it too.
func failPlansAmong(cmds []redis.Cmder) {
	for _, cmd := range cmds {
		_ = extra.Refuse(madeWith(cmd), errOtherClient)
	}
}

// madeWith returns the context that cmd was made with, which go-redis keeps but has no method for.
func madeWith(cmd redis.Cmder) context.Context {
	if v := reflect.Indirect(reflect.ValueOf(cmd)); v.Kind() == reflect.Struct && v.CanAddr() {
		if field := v.FieldByName("ctx"); field.IsValid() {
			if ctx, ok := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(context.Context); ok {
				return ctx
			}
		}
	}
	return context.Background()
}
