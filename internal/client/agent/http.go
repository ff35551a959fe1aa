package agent

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"

	"github.com/lanternfeed/ebb/ebbhttp"
)

// callsPath is followed by a scope, a stage, and the path that the stage's server is asked.
const callsPath = "/v1/calls/"

// serveCall makes a plan's HTTP call.
func (a *Agent) serveCall(w http.ResponseWriter, r *http.Request) {
	id, _ := strconv.ParseInt(r.PathValue("scope"), 10, 64)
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
	proxy := httputil.ReverseProxy{
		Transport: ebbhttp.Stage(r.PathValue("stage")),
		Rewrite: func(p *httputil.ProxyRequest) {
			_, path, _ := strings.Cut(strings.TrimPrefix(r.URL.EscapedPath(), callsPath+r.PathValue("scope")+"/"), "/")
			p.Out.URL.RawPath, p.Out.URL.RawQuery = "/"+path, r.URL.RawQuery
			p.Out.URL.Path, _ = url.PathUnescape(p.Out.URL.RawPath)
		},
		ModifyResponse: func(*http.Response) error {
			d.answered.Store(true)
			sc.tellTrail()
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
	_ = http.NewResponseController(w).Flush() // It fails only on a connection that was reset.
}
