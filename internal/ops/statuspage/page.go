// Package statuspage serves `ebb status` as a live, read-only web page with a few minutes of charts.
package statuspage

import (
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/chart"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const sampleEvery = time.Second

var (
	//go:embed page.html
	pageText string
	//go:embed page.js
	script string

	pageTemplate = template.Must(template.New("page").Parse(pageText))
)

// Source returns the cluster's status now.
type Source func(context.Context) (*pb.ClusterStatus, error)

// Page asks for the status once a second, however many people are looking.
type Page struct {
	source Source

	mu      sync.Mutex
	view    statusview.View
	history history
}

// New returns a page that stays empty until Watch runs.
func New(source Source) *Page {
	return &Page{source: source, view: notice(statusview.Idle, "Asking the leader.")}
}

// Watch keeps the page current until ctx ends.
func (p *Page) Watch(ctx context.Context) {
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for {
		asking, cancel := context.WithTimeout(ctx, sampleEvery)
		status, err := p.source(asking)
		cancel()
		p.observe(time.Now(), status, err)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// observe drops the tables when there is no status: old figures would pass for present ones.
func (p *Page) observe(now time.Time, status *pb.ClusterStatus, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.history.add(now, status)
	if err != nil {
		p.view = notice(statusview.Bad, "No leader answers this server. Without one, extra work ends by itself within 5 s. See `ebb members`.")
		p.view.Cluster = err.Error()
		return
	}
	p.view = statusview.New(status)
}

func notice(tone statusview.Tone, text string) statusview.View {
	return statusview.View{Notes: []statusview.Note{{Tone: tone, Text: text}}}
}

// Handler serves the page at / and its data at /live.json.
func (p *Page) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", serveFrame)
	mux.HandleFunc("GET /live.json", p.serveData)
	return mux
}

func serveFrame(w http.ResponseWriter, _ *http.Request) {
	nonce := rand.Text()
	w.Header().Set("Content-Security-Policy", "default-src 'none'; connect-src 'self'; img-src data:; style-src 'unsafe-inline'; script-src 'nonce-"+nonce+"'")
	_ = pageTemplate.Execute(w, struct { // fails only if the browser has gone
		Nonce         string
		Style         template.CSS
		Charts, Fetch template.JS
	}{nonce, chart.Style(), chart.Script(), template.JS(script)})
}

func (p *Page) serveData(w http.ResponseWriter, _ *http.Request) {
	p.mu.Lock()
	data := struct {
		statusview.View
		Charts []chart.Chart
	}{p.view, p.history.charts()}
	p.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(data) // fails only if the browser has gone
}
