package identity

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/metadata"
)

// ErrStranger is why a server is passed over, or refuses a call.
var ErrStranger = errors.New("the server belongs to another cluster")

// Stranger returns the error for a server that is of the cluster got, and not of want.
func Stranger(got, want ID) error {
	if !want.Known() {
		return fmt.Errorf("%w, for all that the caller knows: %v", ErrStranger, got)
	}
	return fmt.Errorf("%w: %v, not %v", ErrStranger, got, want)
}

// Accept is for a server of the cluster id. It fails if a caller states an id that is not known to be the same.
func (id ID) Accept(stated string) error {
	switch want, err := Parse(stated); {
	case !want.Known() || id.Matches(want):
		return err
	case id.Differs(want):
		return Stranger(id, want)
	}
	return errors.New("the server has not found its cluster yet")
}

func header(group string) string { return "ebb-" + group }

// Address returns a context whose gRPC calls say which group they are meant for.
// With the zero Group, they are meant only for a node that belongs to none.
func Address(ctx context.Context, group string, g Group) context.Context {
	return metadata.AppendToOutgoingContext(ctx, header(group), g.String())
}

// Addressee returns the group that an incoming gRPC call is meant for. Callers of version 0.3 do not say.
func Addressee(ctx context.Context, group string) (g Group, stated bool) {
	values := metadata.ValueFromIncomingContext(ctx, header(group))
	if len(values) == 0 {
		return Group{}, false
	}
	return parseGroup(values[0]), true
}

// Check fails if an incoming gRPC call is meant for another group than the receiver's own.
func Check(ctx context.Context, group string, own Group) error {
	if want, stated := Addressee(ctx, group); stated && own.Known() && want != own {
		return Stranger(Half(group, own), Half(group, want))
	}
	return nil
}
