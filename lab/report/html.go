package report

import (
	_ "embed"
	"html/template"
	"io"

	"github.com/lanternfeed/ebb/internal/ops/chart"
)

// Timelines are the page's charts. WriteHTML adds the events to each.
type Timelines struct {
	// Main tell what happened, and Resources show each resource's use and price.
	Main, Resources []chart.Chart
	Zones, Guards   []chart.Chart
}

//go:embed report.html.tmpl
var pageText string

var page = template.Must(template.New("report").Funcs(template.FuncMap{
	"show": Show, "percent": percent, "count": Count,
	"promise": words[Promise], "status": words[Status],
	"promises": func() []Promise { return Promises },
	"style":    chart.Style, "script": chart.Script,
}).Parse(pageText))

// listedRepeats is the most occurrences of one event that the page shows one by one.
const listedRepeats = 6

// EventRow is one occurrence, or all those of an event that has many, with the worst of their figures.
type EventRow struct {
	Event
	Times int
}

// EventRows are the events as the page lists them.
func (r *Report) EventRows() (rows []EventRow) {
	times, rowOf := map[int]int{}, map[int]int{}
	for _, e := range r.Events {
		times[e.Index]++
	}
	for _, e := range r.Events {
		i, listed := rowOf[e.Index]
		if !listed || times[e.Index] <= listedRepeats {
			rows, rowOf[e.Index] = append(rows, EventRow{e, 1}), len(rows)
			continue
		}
		row := &rows[i]
		row.Times, row.EndS = row.Times+1, max(row.EndS, e.EndS)
		row.P99Ratio, row.ShedMs, row.RecoverS = Worst(row.P99Ratio, e.P99Ratio), Worst(row.ShedMs, e.ShedMs), Worst(row.RecoverS, e.RecoverS)
	}
	return rows
}

// WriteHTML writes the report as one page that loads nothing else.
func (r *Report) WriteHTML(w io.Writer) error {
	var bands []chart.Band
	for _, e := range r.EventRows() {
		band := chart.Band{From: Number(e.StartS), To: Number(e.EndS), Label: words(e.Kind)}
		if e.Times > 1 || e.EndS-e.StartS > r.DurationS/2 {
			band.To = band.From // shading most of the run would say nothing
		}
		bands = append(bands, band)
	}
	dress := func(charts []chart.Chart) (dressed []chart.Chart) {
		for _, c := range charts {
			c.Bands, c.Span = bands, []Number{0, Number(r.DurationS)}
			dressed = append(dressed, c)
		}
		return dressed
	}
	return page.Execute(w, struct {
		*Report
		Charts map[string][]chart.Chart
	}{r, map[string][]chart.Chart{
		"main": dress(r.Timelines.Main), "resources": dress(r.Timelines.Resources), "zones": dress(r.Timelines.Zones), "guards": dress(r.Timelines.Guards),
	}})
}
