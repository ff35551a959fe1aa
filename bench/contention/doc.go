// Package contention races ways for all cores to count calls in flight, and to
// queue tokens. journal/many-cores-calling.md has the results.
//
//	go test -C bench ./contention -run '^$' -bench . -cpu 1,32
package contention
