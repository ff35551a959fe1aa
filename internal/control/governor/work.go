package governor

import (
	"math"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// work is one plan at one endpoint: what it has done of late, and its governor.
type work struct {
	governor
	plan, version string
	at            *endpoint
	// step is the latest step's counts, which may be nil.
	step *pb.PlanCount
	// These count attempts, as 1 if they were late or failed. The first is of the last moments.
	latest, recent sample
	// winners counts the requests that won the plan in the last moments, as 1 if a cut kept them from it.
	winners sample
	// rested is baseline's time before the plan began to grow back from a cut.
	rested sample
	// These count failed baselines among the attempts, and among the requests that were held out.
	treated, heldOut sample
	unused           time.Duration

	// cause is the signal that the plan was last cut for, with its evidence, and load the endpoint's requests a second then.
	cause    *signal
	evidence string
	load     float64
	// mild says that the trouble did not double baseline's time, or failed it for the first time. Chance can do that much, and slower growth would not shorten a relapse.
	mild bool
	// ran and rose say that, when its latest probe began, the plan had run since just before the trouble, and had just grown.
	ran, rose bool
}

func (w *work) observe(elapsed time.Duration, seconds float64, lag time.Duration) {
	c := w.step
	attempts := shareSample(float64(c.GetMissed()), float64(c.GetAttempts()), seconds)
	if w.probes == 0 {
		w.latest, w.recent = w.latest.then(attempts, lag), w.recent.then(attempts, workMemory)
	} else if w.isGrowth(attempts) { // A leap can begin a probe before most reports of it are in.
		w.rose = true
	}
	w.winners = w.winners.then(shareSample(float64(c.GetThrottled()), attempts.count+float64(c.GetThrottled()), seconds), lag)
	if w.state != growing || !w.rising() {
		w.rested = w.rested.then(w.at.times, restedMemory)
	}
	if w.at.step.GetFailed() == 0 { // Such steps would only thin out the evidence.
		w.treated, w.heldOut = w.treated.times(fade(elapsed, workMemory)), w.heldOut.times(fade(elapsed, workMemory))
	} else {
		w.treated = w.treated.then(shareSample(float64(c.GetFailed()), attempts.count, seconds), workMemory)
		w.heldOut = w.heldOut.then(shareSample(float64(c.GetHeldOutFailed()), float64(c.GetHeldOut()), seconds), workMemory)
	}
	if w.unused += elapsed; attempts.count > 0 {
		w.unused = 0
	}
}

// replacedBy reports whether some counts are of another version of the plan. Only dispatchers are told of versions.
func (w *work) replacedBy(c *pb.PlanCount) bool {
	return w.plan == c.Plan && w.version != "" && c.Version != "" && w.version != c.Version
}

// active reports whether the plan has run of late, or would have but for a cut.
func (w *work) active() bool { return w.unused < workMemory || w.state != free || w.probes > 0 }

// grew reports whether the plan runs clearly more often than it did a moment ago.
func (w *work) grew() bool { return w.isGrowth(w.latest) }

func (w *work) isGrowth(attempts sample) bool {
	return ratio(attempts.count-alarmSigmas*math.Sqrt(attempts.count), attempts.seconds) > grewRatio*w.recent.rate()
}

// slowsAgain reports whether baseline is a little slower than it was while the plan rested.
func (w *work) slowsAgain() bool {
	now := w.at.latest
	return now.mean()-w.rested.mean()-swell(now, w.rested) > max(hintFrom, jitterOf(now)/2)+hintSigmas*math.Sqrt(ratio(now.variance(), now.count))
}

// clearlySlower reports whether that is beyond the endpoint's own noise.
func (w *work) clearlySlower() bool {
	now := w.at.latest
	return now.mean()-w.rested.mean() > relapseSigmas*w.at.signals[latency].noise(now, w.rested)
}

// suffers reports whether clearly more of the plan's attempts are late or fail, as they do if it waits for something that it has filled.
func (w *work) suffers() bool {
	return w.latest.mean() > w.recent.mean()+suffersBy+ratio(1, math.Sqrt(w.latest.count))
}

// failsBaselines reports whether baselines fail more often beside the plan than in its random holdout, by a likelihood ratio test.
func (w *work) failsBaselines() bool {
	likelihood := func(s sample) (sum float64) {
		for _, n := range [...]float64{s.sum, s.count - s.sum} {
			if n > 0 {
				sum += n * math.Log(n/s.count)
			}
		}
		return sum
	}
	gain := likelihood(w.treated) + likelihood(w.heldOut) - likelihood(w.treated.plus(w.heldOut))
	return w.treated.mean() > w.heldOut.mean() && 2*gain > holdoutSigmas*holdoutSigmas
}

// wanted reports whether the latest step had the requests to test the plan's limit.
func (w *work) wanted(seconds float64) bool {
	if w.state == returning {
		return w.at.requests.rate()*lullRatio >= w.load
	}
	return seconds > 0 && float64(w.step.GetAttempts()+w.step.GetThrottled())*lullRatio >= math.Floor(w.limit*seconds)
}

// barred reports whether next to no request wins the plan, for some other reason than that a burst is over.
// Its replicas, its front ends or its lease may be gone, or it may be stopped. None of that says that its harm has passed.
func (w *work) barred(seconds float64) bool {
	requests := w.at.requests.rate()
	return seconds == 0 || requests < leastRequests || w.winners.rate() < leastShare*w.limit*requests/max(w.load, requests)
}

// cut describes the limit for clients and operators.
func (w *work) cut() *pb.CutStatus {
	most := w.most()
	c := &pb.CutStatus{Plan: w.plan, Endpoint: w.at.name, State: w.String(), Evidence: w.evidence, ClientRate: most / max(w.at.clients, 1)}
	if most > 0 {
		c.Share = most / max(w.winners.rate(), most)
	}
	if w.state == resting {
		c.NextTryS = math.Ceil(w.left.Seconds())
	}
	return c
}
