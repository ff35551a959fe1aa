package agent

import (
	"context"
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbhttp"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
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
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

// recorder takes batches of outcomes to the ledger through the client's relay. It cannot tell a duplicate from a first record.
type recorder struct{ client *ebb.Client }

func (r recorder) Append(ctx context.Context, entries []*pb.LedgerEntry) ([]pb.EntryStatus, error) {
	statuses := make([]pb.EntryStatus, len(entries))
	var records errgroup.Group
	for i, e := range entries {
		records.Go(func() (err error) {
			if statuses[i] = pb.EntryStatus_ENTRY_STATUS_MALFORMED; e.GetToken() != "" {
				statuses[i], err = statusOf(r.client.Record(ctx, e.GetToken(), e.GetOutcome()))
			}
			return err
		})
	}
	return statuses, records.Wait()
}

// statusOf undoes ledgerclient.Refusal. Any other error is one after which the batch should be sent again.
func statusOf(err error) (pb.EntryStatus, error) {
	if err == nil {
		return pb.EntryStatus_ENTRY_STATUS_RECORDED, nil
	}
	for number := range pb.EntryStatus_name {
		if errors.Is(err, ledgerclient.Refusal(pb.EntryStatus(number))) {
			return pb.EntryStatus(number), nil
		}
	}
	return 0, err
}
