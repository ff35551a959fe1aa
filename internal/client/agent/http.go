package agent

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"

	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/base/extra"
)

// callsPath is followed by a scope, a stage, and the path that the stage's server is asked.
const callsPath = "/v1/calls/"

// asSent are the headers that a ReverseProxy or its transport would remove, or add where there are none.
var asSent = []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "Proxy-Authorization", "Accept-Encoding", "User-Agent"}

// serveCall makes a plan's HTTP call as its author wrote it, or fails the plan. call is what follows callsPath.
func (a *Agent) serveCall(w http.ResponseWriter, r *http.Request, call string) {
	scopeID, call, _ := strings.Cut(call, "/")
	escapedStage, target, _ := strings.Cut(call, "/")
	id, _ := strconv.ParseInt(scopeID, 10, 64)
	sc := a.scope(id)
	if sc == nil {
		http.Error(w, errPlanOver.Error(), http.StatusGone)
		return
	}
	d := sc.deliver(r.Context().Value(connKey{}).(*appConn))
	defer close(d.written)
	ctx, cancel := context.WithCancel(sc.ctx)
	defer cancel()
	defer context.AfterFunc(r.Context(), cancel)()
	fail := func(w http.ResponseWriter, _ *http.Request, err error) {
		http.Error(w, err.Error(), http.StatusBadGateway)
	}
	asked, err := exactURL(r.Host, "/"+target)
	if err != nil {
		fail(w, r, extra.Refuse(ctx, err))
		return
	}
	stage, _ := url.PathUnescape(escapedStage) // The server has checked its escapes.
	proxy := httputil.ReverseProxy{
		Transport: ebbhttp.Stage(stage),
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL, p.Out.Trailer = asked, r.Trailer
			for _, name := range asSent {
				p.Out.Header[name] = r.Header[name]
			}
		},
		ModifyResponse: func(answer *http.Response) error {
			sc.tellTrail()
			if isRedirect(answer) {
				next, err := redirectTarget(asked, answer)
				if err != nil {
					return extra.Refuse(ctx, err)
				}
				answer.Header.Set("Location", callsPath+scopeID+"/"+escapedStage+next)
				d.redirected.Store(true)
			}
			d.answered.Store(true)
			return nil
		},
		ErrorHandler: fail,
	}
	if r.Trailer == nil {
		r.Trailer = http.Header{} // Reading the body fills it, also with trailers that were not declared.
	}
	w.Header()["Content-Type"] = nil // Or the server would guess one.
	proxy.ServeHTTP(w, r.WithContext(ctx))
	_ = http.NewResponseController(w).Flush() // It fails only on a connection that was reset.
}

// exactURL returns a URL whose RequestURI is target, byte for byte.
func exactURL(host, target string) (*url.URL, error) {
	u, err := url.ParseRequestURI(target)
	if err != nil {
		return nil, err
	}
	if u.Scheme, u.Host = "http", host; u.RequestURI() != target {
		u.Opaque, _, _ = strings.Cut(target, "?")
	}
	if u.RequestURI() != target {
		return nil, fmt.Errorf("ebb: the path %.200q cannot be passed on unchanged: percent-encode it", target)
	}
	return u, nil
}

func isRedirect(answer *http.Response) bool {
	return answer.StatusCode/100 == 3 && answer.StatusCode != http.StatusNotModified && answer.Header.Get("Location") != ""
}

// redirectTarget returns the path and query to which a redirect leads. A plan's library would follow one to another host by itself, past every gate.
func redirectTarget(asked *url.URL, answer *http.Response) (string, error) {
	from, location := *asked, answer.Header.Get("Location")
	from.Opaque = ""
	next, err := from.Parse(location)
	if err != nil || next.Scheme != from.Scheme || !strings.EqualFold(next.Host, from.Host) {
		return "", fmt.Errorf("ebb: the model redirected the plan's call to %.200q, which is outside its stage: call the final path", location)
	}
	return next.RequestURI(), nil
}
