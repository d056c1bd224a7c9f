package main

import (
	"image/color"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// A chart is curves on axes that start at zero, or else bars.
type chart struct {
	title, xLabel string

	curves []curve
	bands  []band
	limit  float64
	marks  []float64 // the x axis's ticks, if not the usual ones

	bars []bar
}

type curve struct {
	points plotter.XYs // an infinite Y is drawn as a cross at the top
	colour color.Color
	dots   bool
}

// A band shades a span of the x axis.
type band struct {
	from, to float64
	label    string
}

const labelRows = 6

type bar struct {
	label  string
	value  float64
	colour color.Color
}

func newChart(title, xLabel string) *chart { return &chart{title: title, xLabel: xLabel} }

func (c *chart) draw(on draw.Canvas) {
	on.FillText(style(10, ink), vg.Point{X: on.Min.X, Y: on.Max.Y - 10}, c.title)
	if on.Max.Y -= 20; c.bars != nil {
		c.drawBars(on)
		return
	}

	p := plot.New()
	p.BackgroundColor = nil
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = 0, 1, 0, max(1, c.limit)
	for _, curve := range c.curves {
		for _, at := range curve.points {
			if p.X.Max = max(p.X.Max, at.X); !endless(at.Y) {
				p.Y.Max = max(p.Y.Max, at.Y)
			}
		}
	}
	p.X.Max, p.Y.Max = 1.04*p.X.Max, 1.08*p.Y.Max
	if len(c.bands) > 0 && c.bands[0].label != "" { // room for the labels
		p.Y.Max *= 1 + 0.11*float64(min(len(c.bands), labelRows))
	}
	for _, axis := range []*plot.Axis{&p.X, &p.Y} {
		axis.Padding, axis.Color, axis.Tick.Length = 0, color.Transparent, 3
		axis.Tick.Color, axis.Tick.Marker = color.Transparent, plot.TickerFunc(roundTicks)
		axis.Tick.Label.Font, axis.Tick.Label.Color = sans(9), dim
		axis.Label.TextStyle.Font, axis.Label.TextStyle.Color = sans(9), dim
	}
	if p.X.Label.Text, p.X.Label.Padding, p.X.Color = c.xLabel, 4, grey; c.marks != nil {
		p.X.Tick.Marker = plot.ConstantTicks(ticks(slices.Compact(slices.Sorted(slices.Values(c.marks)))))
	}
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, faint
	p.Add(grid, c)

	// Whatever the ticks' width, charts above one another line up.
	on.Min.X += max(0, 36-(p.DataCanvas(on).Min.X-on.Min.X))
	p.Draw(on)
}

// Plot implements plot.Plotter.
func (c *chart) Plot(on draw.Canvas, p *plot.Plot) {
	x, y := p.Transforms(&on)
	for _, b := range c.bands {
		if from := x(b.from); b.from <= p.X.Max {
			fill(on, shade, from, on.Min.Y, x(max(b.from, min(b.to, p.X.Max))), on.Max.Y)
			on.StrokeLine2(draw.LineStyle{Color: grey, Width: 0.5}, from, on.Min.Y, from, on.Max.Y)
		}
	}
	if c.limit > 0 {
		on.StrokeLine2(draw.LineStyle{Color: red, Width: 0.75, Dashes: []vg.Length{4, 3}}, on.Min.X, y(c.limit), on.Max.X, y(c.limit))
		on.FillText(style(8, red), vg.Point{X: on.Min.X + 2, Y: y(c.limit) + 2}, "limit")
	}
	for _, curve := range c.curves {
		var line []vg.Point
		for _, at := range curve.points {
			spot := vg.Point{X: x(at.X), Y: y(min(at.Y, p.Y.Max))}
			if line = append(line, spot); endless(at.Y) {
				on.DrawGlyphNoClip(draw.GlyphStyle{Color: curve.colour, Radius: 3.5, Shape: draw.CrossGlyph{}}, spot)
			} else if curve.dots {
				on.DrawGlyphNoClip(draw.GlyphStyle{Color: curve.colour, Radius: 2.75, Shape: draw.CircleGlyph{}}, spot)
			}
		}
		on.StrokeLines(draw.LineStyle{Color: curve.colour, Width: 1.25}, line)
	}
	for i, b := range c.bands {
		if label := style(8, ink); b.label != "" && b.from <= p.X.Max {
			on.FillText(label, vg.Point{X: min(x(b.from)+3, on.Max.X-label.Width(b.label)), Y: on.Max.Y - 3 - 9*vg.Length(i%labelRows+1)}, b.label)
		}
	}
}

func (c *chart) drawBars(on draw.Canvas) {
	most, indent := 1.0, vg.Length(0)
	for _, b := range c.bars {
		if indent = max(indent, style(9, dim).Width(b.label)+8); !endless(b.value) {
			most = max(most, b.value)
		}
	}
	left := on.Min.X + indent
	for i, b := range c.bars {
		base, right := on.Max.Y-18*vg.Length(i)-10, left+(on.Max.X-40-left)*vg.Length(min(1, b.value/most))
		fill(on, b.colour, left, base-2, right, base+10)
		on.FillText(style(9, dim), vg.Point{X: on.Min.X, Y: base - 1}, b.label)
		on.FillText(style(9, ink), vg.Point{X: right + 5, Y: base - 1}, number(b.value))
	}
}

// roundTicks steps from zero by 1, 2 or 5 times a power of ten.
func roundTicks(_, top float64) []plot.Tick {
	step := max(1, math.Pow(10, math.Floor(math.Log10(top/6))))
	for _, times := range []float64{1, 2, 5, 10} {
		if top/(step*times) <= 6 {
			step *= times
			break
		}
	}
	var values []float64
	for v := 0.0; v <= top; v += step {
		values = append(values, v)
	}
	return ticks(values)
}

func ticks(values []float64) (ticks []plot.Tick) {
	for _, v := range values {
		ticks = append(ticks, plot.Tick{Value: v, Label: number(v)})
	}
	return ticks
}
