// Command picture prints the charts of latency and coverage from a lab run's report as one SVG.
// The README's picture is made so:
//
//	ebb lab sim mass-reclaim --out /tmp/reclaim
//	go run -C bench ./picture /tmp/reclaim > docs/mass-reclaim.svg
package main

import (
	"fmt"
	"image/color"
	"io"
	"os"
	"slices"

	"github.com/alecthomas/kong"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/lanternfeed/ebb/internal/ops/chart"
	"github.com/lanternfeed/ebb/lab/check"
	"github.com/lanternfeed/ebb/lab/report"
)

const width, height, legendWidth, margin vg.Length = 640, 330, 115, 8

func main() {
	var args struct {
		Dir string `arg:"" type:"existingdir" help:"The folder of a lab run."`
	}
	k := kong.Parse(&args)
	r, err := check.Dir(args.Dir)
	k.FatalIfErrorf(err)
	k.FatalIfErrorf(writeSVG(os.Stdout, r))
}

func writeSVG(out io.Writer, r *report.Report) error {
	plot.DefaultFont.Variant = "Sans"
	charts := r.Timelines.Main[:2]
	svg := vgsvg.New(width, height)
	page := draw.New(svg)
	page.SetColor(color.White)
	page.Fill(page.Path())
	rows := draw.Tiles{Rows: len(charts), Cols: 1, PadTop: margin, PadBottom: margin, PadLeft: margin, PadY: margin}
	for i, c := range charts {
		p, legend, err := plotOf(c, r)
		if err != nil {
			return fmt.Errorf("%s: %w", c.Title, err)
		}
		if i == len(charts)-1 {
			p.X.Label.Text = fmt.Sprintf("Seconds of %s (%s, %d hosts). Its events are shaded.", r.Scenario, r.Mode, r.Hosts)
		}
		row := rows.At(page, 0, i)
		p.Draw(draw.Crop(row, 0, -legendWidth-margin, 0, 0))
		legend.Draw(draw.Crop(row, row.Size().X-legendWidth, 0, 0, -2*margin))
	}
	_, err := svg.WriteTo(out)
	return err
}

func plotOf(c chart.Chart, r *report.Report) (*plot.Plot, *plot.Legend, error) {
	p, legend := plot.New(), plot.NewLegend()
	p.Title.Text, p.Y.Label.Text = c.Title, c.Unit
	legend.Top, legend.Left = true, true
	var lines []plot.Plotter
	var top float64
	stack := make([]chart.Number, len(c.X))
	for _, s := range c.Series {
		if s.Stacked {
			for i, v := range s.Values {
				stack[i] += v
			}
			s.Values = stack
		}
		line, err := lineOf(c, s)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", s.Name, err)
		}
		_, highest := plotter.Range(plotter.YValues{XYer: line})
		lines, top = append(lines, line), max(top, highest)
		legend.Add(s.Name, line)
	}
	for _, e := range r.Events {
		p.Add(&plotter.Line{XYs: plotter.XYs{{X: e.StartS, Y: top}, {X: e.EndS, Y: top}}, FillColor: color.Gray{Y: 0xee}})
	}
	slices.Reverse(lines) // Each area is filled down to the axis, so the lowest goes in front.
	p.Add(lines...)
	p.X.Min, p.X.Max, p.Y.Min = 0, r.DurationS, 0
	return p, &legend, nil
}

func lineOf(c chart.Chart, s chart.Series) (*plotter.Line, error) {
	ink := color.RGBA{A: 0xff}
	if _, err := fmt.Sscanf(s.Color, "#%02x%02x%02x", &ink.R, &ink.G, &ink.B); err != nil {
		return nil, err
	}
	line := &plotter.Line{LineStyle: draw.LineStyle{Color: ink, Width: 1.2}}
	if s.Dashed {
		line.Dashes = []vg.Length{4, 2}
	}
	if s.Stacked {
		line.FillColor, line.Width = ink, 0
	}
	for i, v := range s.Values {
		if c.Unit == "%" {
			v *= 100
		}
		if v.Known() {
			line.XYs = append(line.XYs, plotter.XY{X: float64(c.X[i]), Y: float64(v)})
		}
	}
	return line, nil
}
