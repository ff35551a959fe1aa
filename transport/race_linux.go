//go:build race

package transport

// raceDetector learns only from package syscall that a write comes before its read.
const raceDetector = true
