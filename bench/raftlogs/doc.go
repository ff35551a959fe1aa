// Package raftlogs compares Ebb's segment-file Raft log with the rejected design,
// a log kept in pebble:
//
//	go test -C bench ./raftlogs -bench . -benchtime 3000x
package raftlogs
