// Package ebb lets a service spend spare compute on optional work, and give it
// back at once.
//
// Wrap the work of one request in [Do]. Baseline always runs. If there is spare
// compute worth spending on this request, one plan runs beside it, and its result
// is served if it is whole and in time:
//
//	client, err := ebb.New(ebb.FromEnv())
//	res, err := ebb.Do(ctx, client, ebb.Request{Endpoint: "home", User: id},
//		rankBaseline, ebb.Plans[Feed]{"heavy": rankHeavy})
//
// A plan reaches servers through [Stage], splits its work with [Split], and
// reads baseline's intermediate results from a [Shared]. The servers run package
// gate. [Client.Record] reports what a reply turned out to be worth.
package ebb
