package choose

// scanned is how many entries are quicker to compare than to hash.
const scanned = 4

// index finds entries by name. The zero value is empty.
// It has no methods, since Go would compile them again in every package that imports this one.
type index[T any] struct {
	few  []indexed[T]
	rest map[string]*T
}

type indexed[T any] struct {
	name  string
	value *T
}

// insert keeps the first entry of each name.
func insert[T any](x *index[T], name string, value *T) {
	switch {
	case find(x, name) != nil:
	case len(x.few) < scanned:
		x.few = append(x.few, indexed[T]{name, value})
	case x.rest == nil:
		x.rest = map[string]*T{name: value}
	default:
		x.rest[name] = value
	}
}

// find returns nil for a name that was not added.
func find[T any](x *index[T], name string) *T {
	for _, e := range x.few {
		if e.name == name {
			return e.value
		}
	}
	return x.rest[name]
}
