// Package nodelog compares ways for a lab node to log a row from its request path,
// while a ledger syncs to the same disk. The lab uses a file in memory. Run:
//
//	go test -C bench ./nodelog -bench . -benchtime 3s
package nodelog
