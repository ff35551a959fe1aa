package lanewire

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Opaque answers a call without knowing its message types.
type Opaque func(ctx context.Context, method string, in []byte) ([]byte, error)

// Services finds the handler for a method. The zero value has none.
type Services struct {
	mu      sync.RWMutex
	methods map[string]method
	other   Opaque
}

type method struct {
	impl    any
	handler grpc.MethodHandler
}

// RegisterService adds a generated service's unary methods.
func (s *Services) RegisterService(desc *grpc.ServiceDesc, impl any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.methods == nil {
		s.methods = map[string]method{}
	}
	for _, m := range desc.Methods {
		s.methods["/"+desc.ServiceName+"/"+m.MethodName] = method{impl, m.Handler}
	}
}

// HandleOpaque answers every method that no registered service has.
func (s *Services) HandleOpaque(f Opaque) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.other = f
}

// Invoke decodes a request, runs its handler and encodes the answer.
func (s *Services) Invoke(ctx context.Context, name string, in []byte, intercept grpc.UnaryServerInterceptor) ([]byte, error) {
	s.mu.RLock()
	m, known := s.methods[name]
	other := s.other
	s.mu.RUnlock()
	switch {
	case known:
		out, err := m.handler(m.impl, ctx, func(v any) error { return unmarshal(in, v) }, intercept)
		if err != nil {
			return nil, err
		}
		return marshal(nil, out)
	case other != nil:
		return other(ctx, name, in)
	}
	return nil, status.Errorf(codes.Unimplemented, "unknown method %.200q", name)
}
