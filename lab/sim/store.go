package sim

import (
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// watchedOneIn is the SDK's sample of baselines whose stores it notes.
const watchedOneIn = 16

// noteStore is what ebb.Read does in baseline, once that has read its features.
func (r *request) noteStore() {
	c := r.client
	if c.cell.fleet.Scenario.Service.FeatureHosts == scenario.Store && !c.cell.off && r.ID%watchedOneIn == 0 {
		c.meter.Reads(r.input.Endpoint, lanternfeed.FeaturePool, 1, c.now.Sub(r.stageBegan))
	}
}

// readStore runs a part's feature stage on hosts that have no gate, as Lanternfeed does. A hidden
// store is just called. A declared one gets one read at a time from a plan.
func (a *attempt) readStore(i int) {
	r, pieces := a.request, 1
	inTurn := a.declared(lanternfeed.Feature) >= 0
	if inTurn {
		pieces = lanternfeed.StoreReads(a.extra(i))
	}
	a.parts[i].open = pieces
	for piece := 0; piece < pieces && a.ending == choose.Chosen; piece++ {
		read := &round{
			request: r, plan: a.plan, stage: scenario.StageFeature, key: ranking.Mix(r.ID) + uint64(i+1)<<32 + uint64(piece),
			cost: r.stageCost(a.plan, scenario.StageFeature) / float64(len(a.parts)*pieces),
		}
		read.done = func(ok bool) {
			if a.ending != choose.Chosen {
				return
			}
			if inTurn {
				a.endRead(ok)
			}
			if !ok {
				a.end(choose.Failed)
			}
			a.carried.Bytes += 2 * ranking.Width * a.extra(i) / pieces
			a.answered(i, 1)
		}
		if !inTurn {
			read.start()
		} else if a.reads = append(a.reads, read); len(a.reads) == 1 {
			a.beginRead()
		}
	}
}

// beginRead and endRead are what ebb.Read does in a plan.
func (a *attempt) beginRead() {
	stage := a.declared(lanternfeed.Feature)
	if a.place.Plan.Stages[stage].Kind != choose.Store {
		a.end(choose.Failed)
		return
	}
	if a.send(a.place.Enter(a.client.now, stage)); !a.place.MayRead(stage) {
		a.end(choose.StoreBusy)
		return
	}
	a.send(a.place.BeginRead(stage, func() {
		a.readBegan = a.client.now
		a.reads[0].start()
	}))
}

func (a *attempt) endRead(ok bool) {
	a.send(a.place.EndRead(a.client.now, a.declared(lanternfeed.Feature), max(1, a.client.now.Sub(a.readBegan)), !ok))
	if a.reads, a.readBegan = a.reads[1:], 0; ok && len(a.reads) > 0 {
		a.beginRead()
	}
}

// returned gives back what the plan was admitted with, and meters its time at the store.
func (a *attempt) returned() {
	c, plan := a.client, a.place.Plan
	if a.service.FeatureHosts != scenario.Gated && a.arrived < len(a.parts) {
		a.request.pinned = true
	}
	if i := a.declared(lanternfeed.Feature); i >= 0 && plan.Stages[i].Kind == choose.Store {
		stage := &plan.Stages[i]
		// A read that the plan's end cut short says nothing of the store, unless it was slow already.
		if a.readBegan != 0 && c.now.Sub(a.readBegan) > stage.SlowRead {
			a.endRead(false)
		}
		if held := a.place.Held(c.now, i); held > 0 {
			c.meter.Work(stage.Pool, plan.Name, stage.Name, a.place.Size, held, a.ending == choose.Enhanced)
		}
	}
	a.send(a.place.Returned())
}
