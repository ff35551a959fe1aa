// Package netpoll makes Go's scheduler read the network while work fills every processor.
//
// Go reads the network only when a P has nothing to run, or every 10 ms. So
// while work fills every P, a baseline call lies unread, and runtime.Gosched does
// not help: the scheduler finds the yielding goroutine before it polls. Waiting
// on a file that is already readable makes the scheduler poll at once, with no
// thread switch.
package netpoll
