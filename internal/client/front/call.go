package front

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
)

// maxBody is the largest request that may get a plan. Larger ones pass through uncopied.
const maxBody = ebbhttp.MaxBody

// Why a request on a route was not given to Do.
var (
	errTooLarge  = fmt.Errorf("the request is over %d bytes", maxBody)
	errNotUnary  = errors.New("the request is a stream, or baseline answered before its end")
	errPipelined = errors.New("the request was sent before the previous answer")
)

// errKeep is baseline's error in Do when its answer must be the one served: a refusal, a failure or a stream.
var errKeep = errors.New("baseline did not answer with one success")

// call is a request on a route.
type call struct {
	route  *route
	start  time.Time
	method string
	host   string
	url    *url.URL
	header http.Header
	body   []byte
}

// newCall returns nil for a request that is on no route.
func (p *pair) newCall(method, host string, target *url.URL) *call {
	r := p.Routes[routeKey{method, target.Path}]
	if r == nil {
		return nil
	}
	return &call{route: r, start: time.Now(), method: method, host: host, url: target}
}

func (c *call) isGRPC() bool { return isGRPC(c.header.Get("Content-Type")) }

func isGRPC(contentType string) bool {
	rest, ok := strings.CutPrefix(contentType, "application/grpc")
	return ok && (rest == "" || rest[0] == '+' || rest[0] == ';')
}

// isReplaceable reports whether an answer that starts so is one success.
func isReplaceable(status int, contentType string) bool {
	return status/100 == 2 && !strings.HasPrefix(contentType, "text/event-stream")
}

// answer is a plan's whole answer.
type answer struct {
	status          int
	header, trailer http.Header
	body            []byte
}

// check keeps back headers for which a caller would fail the request.
func (a *answer) check() error {
	for _, header := range []http.Header{a.header, a.trailer} {
		for name, values := range header {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(strings.Join(values, "")) {
				return fmt.Errorf("the answer's header %.64q is not valid HTTP", name)
			}
		}
	}
	return nil
}

// verdict is what a call's caller gets.
type verdict struct {
	labels   []label
	enhanced *answer // nil for baseline's own answer
}

// passed is the verdict on a call that is not given to Do.
func passed(why error) verdict {
	return verdict{labels: append(labelsOf(ebb.Result[*answer]{Label: ebb.Baseline, Reason: "excluded"}), label{errorHeader, why.Error()})}
}

// race runs a whole call's plan beside baseline, which is already on its way. baseline waits for
// its answer to begin, and reports whether a plan's may take its place.
func (p *pair) race(c *call, baseline func() (replaceable bool)) verdict {
	req, timeout, err := p.describe(c)
	if err != nil {
		p.badHeader.Do(func() { p.Logger.Warn("a request got no plan", "path", c.url.Path, "error", err) })
		return passed(err)
	}
	ctx := p.wanted
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, c.start.Add(timeout))
		defer cancel()
	}
	plans := make(ebb.Plans[*answer], len(c.route.plans))
	for _, plan := range c.route.plans {
		plans[plan.name] = func(ctx context.Context) (*answer, error) {
			a, err := plan.run(ctx, c)
			if err != nil {
				return nil, err
			}
			return a, a.check()
		}
	}
	res, _ := ebb.Do(ctx, p.Client, req, func(context.Context) (*answer, error) {
		if !baseline() {
			return nil, errKeep
		}
		return nil, nil
	}, plans) // Baseline's error is in the answer that is being held.
	return verdict{labels: labelsOf(res), enhanced: res.Value}
}

// judge finishes a race, given what baseline reports. It must be called once.
type judge func(replaceable bool) verdict

// startRace runs a race until it waits for baseline. As a coroutine it wakes no other thread on
// the answer's way, which would cost more than all the rest.
func (p *pair) startRace(c *call) judge {
	var v verdict
	var reported bool
	start, finish := iter.Pull(func(pause func(struct{}) bool) {
		v = p.race(c, func() bool { pause(struct{}{}); return reported })
	})
	start()
	return func(replaceable bool) verdict {
		reported = replaceable
		finish()
		return v
	}
}
