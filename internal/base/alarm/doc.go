// Package alarm makes a Go timer fire on time.
//
// On Linux an idle Go process sleeps in whole milliseconds, so its timers are up to one late.
// It looks at them whenever its poller wakes, and a kernel timer among the polled files wakes that.
package alarm
