// Package tracing checks Ebb against OpenTelemetry's own instrumentation, which Ebb does not depend on.
//
//	go test -C bench ./tracing
package tracing
