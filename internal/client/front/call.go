package front

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/base/rebinding"
	"github.com/lanternfeed/ebb/internal/client"
)

const (
	// maxBody is the largest request that may get a plan. Larger ones pass through uncopied.
	maxBody = ebbhttp.MaxBody
	// maxHeld is the largest answer of baseline's that may be replaced.
	maxHeld = maxBody
	// endWait is how long an answer that has begun is given to end before it counts as a success,
	// with or without a plan. A gRPC server may send a message and then refuse the call.
	endWait = 5 * time.Millisecond
)

// Why a request on a route was not given to Do.
var (
	errTooLarge     = fmt.Errorf("the request is over %d bytes", maxBody)
	errNotUnary     = errors.New("the request is a stream, or baseline answered before its end")
	errUpgrade      = errors.New("the request asks for another protocol")
	errStalled      = errors.New("baseline's backend was slow to take the request")
	errPipelined    = errors.New("the request was sent before the previous answer")
	errCoded        = errors.New("the request has a transfer coding besides chunked")
	errHiddenStatus = errors.New("the request is gRPC-Web or a Connect stream, whose errors look like successes")
	errExpired      = errors.New("the certificate that this connection was opened with has expired, or its CA has been taken out")
	errCrossSite    = errors.New("a browser sent the request for another site's page")
	errRebound      = errors.New("a web page could have sent the request by DNS rebinding: give a Host of localhost or an address, or POST with no Origin")
)

// errKeep is baseline's error in Do when its answer has failed.
var errKeep = errors.New("baseline did not answer with one success")

// call is a request on a route.
type call struct {
	route  *route
	start  time.Time
	method string
	host   string
	url    *url.URL
	// header never changes, since the answer may be read while the request still arrives. trailer is set at the request's end.
	header, trailer http.Header
	fieldBytes      int // the most that the caller takes of a head or a trailer
	space           labelSpace
	bodyCopy
	// size is that of baseline's answer, and sized is closed once that is whole.
	size  answerSize
	sized chan struct{}
}

// newCall returns nil for a request that is on no route.
func (v *visitor) newCall(method, host, uri string) *call {
	target, err := url.ParseRequestURI(uri)
	if err != nil {
		return nil
	}
	r := v.Routes[routeKey{method, target.Path}]
	if r == nil {
		return nil
	}
	return &call{route: r, start: time.Now(), method: method, host: cmp.Or(target.Host, host), url: target, fieldBytes: maxFieldBytes, space: r.labelSpace(), sized: make(chan struct{})}
}

func (c *call) isGRPC() bool { return isGRPC(c.header.Get("Content-Type")) }

// statements is the header with Ebb's fields of the trailer, since to ignore one could lift a safeguard.
func (c *call) statements() http.Header {
	if len(c.trailer) == 0 {
		return c.header
	}
	all := c.header.Clone()
	for name, values := range c.trailer {
		if isEbbHeader(name) {
			all[name] = append(all[name], values...)
		}
	}
	return all
}

// unfit returns why a whole request can have no plan.
func (v *visitor) unfit(c *call) error {
	switch {
	case v.certified.Err() != nil:
		return errExpired
	case hidesStatus(c.header.Get("Content-Type")):
		return errHiddenStatus
	// Whatever the method, a plan spends the pool's time and a token adds to what is measured.
	case new(http.CrossOriginProtection).Check(&http.Request{Method: http.MethodPost, Host: c.host, URL: c.url, Header: c.header}) != nil:
		return errCrossSite
	case v.mayBeRebound(c):
		return errRebound
	}
	return nil
}

// mayBeRebound reports whether a web page could have sent the request, by having its own name lead to loopback.
// A service may name any Host, but a browser sends an Origin with every method but GET and HEAD.
func (v *visitor) mayBeRebound(c *call) bool {
	_, secure := v.caller.Conn.(*tls.Conn)
	return !secure && isLoopback(v.caller) && rebinding.Possible(c.host) && (c.method == http.MethodGet || len(c.header["Origin"]) > 0)
}

// verdict is what a call's caller gets.
type verdict struct {
	labels   []label
	enhanced *answer       // nil for baseline's own answer
	cutoff   time.Duration // zero if the call had none
	space    labelSpace
	// pastNginx is set if a plan's answer replaces one whose head was over nginx's limit.
	pastNginx bool
}

// passed is the verdict on a call that is not given to Do.
func passed(why error) verdict {
	return verdict{labels: append(labelsOf(ebb.Result[*answer]{Label: ebb.Baseline, Reason: "excluded"}), label{errorHeader, why.Error()})}
}

// watch waits for baseline's answer to begin, and then for its end, for patience at most.
type watch func(patience time.Duration) progress

// releasable returns a context for race, and a way to end its hold that is not taken for its caller's leaving.
func releasable(present context.Context) (_ context.Context, release context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(present)
	return ctx, func() { cancel(client.ErrReleased) }
}

// race runs a whole call's plan beside baseline, which is already on its way. The end of ctx ends the hold.
// While plans rest, it only measures the call.
func (v *visitor) race(ctx context.Context, c *call, baseline watch, resting bool) verdict {
	if err := v.unfit(c); err != nil {
		return passed(err)
	}
	req, timeout, err := v.describe(c)
	if err != nil {
		v.badHeader.Do(func() { v.Logger.Warn("a request got no plan", "path", c.url.Path, "error", err) })
		return passed(err)
	}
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
			return a, c.check(ctx, a)
		}
	}
	if resting {
		clear(plans)
	}
	defer context.AfterFunc(ctx, c.dropBody)() // Baseline may be long in coming.
	ctx = client.WithVeto(client.WithPlanned(ctx, &c.planned), func(within time.Duration) bool {
		return baseline(within) != whole || c.baselineSize(context.Background()).tight
	})
	res, _ := ebb.Do(ctx, v.Client, req, func(context.Context) (*answer, error) {
		baseline(0)
		patience := endWait
		if timeout > 0 { // As in Do, the second half is for the way back.
			patience = min(patience, time.Until(c.start.Add(timeout/2)))
		}
		if baseline(patience) == failed {
			return nil, errKeep
		}
		return nil, nil
	}, plans) // Baseline's error is in the answer that is being held.
	if resting && res.Reason == "no_plan" {
		res.Reason = "crowded"
	}
	labels := labelsOf(res)
	c.route.noteLabels(labels)
	pastNginx := res.Value != nil && c.baselineSize(context.Background()).head > maxHeadText
	return verdict{labels: labels, enhanced: res.Value, cutoff: res.Explanation.Cutoff, space: c.space, pastNginx: pastNginx}
}
