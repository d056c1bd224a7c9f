package main

import (
	"bytes"
	"image/color"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// A sheet is a figure laid out: a title, keys, rows of two charts, and notes.
type sheet struct {
	title     string
	keys      []key
	rows      [][]*chart
	rowHeight float64
	notes     []string
}

type key struct {
	label  string
	colour color.Color
}

// In points.
const width, margin, gap, line vg.Length = 660, 16, 18, 12

func (s *sheet) svg() ([]byte, error) {
	row, head := vg.Length(s.rowHeight), margin+28
	if len(s.keys) > 0 {
		head += 18
	}
	height := head + vg.Length(len(s.rows))*(row+line) + vg.Length(len(s.notes))*line + margin
	file := vgsvg.New(width, height)
	on := draw.New(file)
	fill(on, color.White, 0, 0, width, height) // or it could not be read on a dark page

	on.FillText(style(13, ink), vg.Point{X: margin, Y: height - margin - 13}, s.title)
	at := vg.Point{X: margin, Y: height - margin - 33}
	for _, k := range s.keys {
		fill(on, k.colour, at.X, at.Y+4, at.X+12, at.Y+7)
		on.FillText(style(9, dim), at.Add(vg.Point{X: 16}), k.label)
		at.X += style(9, dim).Width(k.label) + 16 + gap
	}
	top, column := height-head, (width-2*margin-gap)/2
	for _, charts := range s.rows {
		for i, c := range charts {
			left := margin + vg.Length(i)*(column+gap)
			c.draw(draw.Canvas{Canvas: file, Rectangle: vg.Rectangle{Min: vg.Point{X: left, Y: top - row}, Max: vg.Point{X: left + column, Y: top}}})
		}
		top -= row + line
	}
	for _, note := range s.notes {
		top -= line
		on.FillText(style(8, dim), vg.Point{X: margin, Y: top}, note)
	}

	var out bytes.Buffer
	_, err := file.WriteTo(&out)
	// Few readers have the font that the text was measured in. These have its widths.
	return bytes.ReplaceAll(out.Bytes(), []byte("Liberation Sans"), []byte("Liberation Sans,Arial,Helvetica,sans-serif")), err
}

var (
	ink, dim, grey, faint = rgb(0x1b2426), rgb(0x616e70), rgb(0xa9b2b3), rgb(0xe2e5e2)
	red, shade            = rgb(0xc43d35), color.NRGBA{0xe9, 0xa0, 0x30, 0x18}
)

func rgb(c uint32) color.Color { return color.NRGBA{uint8(c >> 16), uint8(c >> 8), uint8(c), 0xff} }

func colour(series int) color.Color {
	palette := []uint32{0x12806f, 0x4c5fd0, 0xd9820b, 0x1b2426, 0xb5479b, 0x56b4e9}
	return rgb(palette[series%len(palette)])
}

func sans(size vg.Length) font.Font {
	return font.Font{Typeface: "Liberation", Variant: "Sans", Size: size}
}

func style(size vg.Length, c color.Color) text.Style {
	return text.Style{Font: sans(size), Color: c, Handler: plot.DefaultTextHandler}
}

func fill(on draw.Canvas, c color.Color, x0, y0, x1, y1 vg.Length) {
	on.FillPolygon(c, []vg.Point{{X: x0, Y: y0}, {X: x1, Y: y0}, {X: x1, Y: y1}, {X: x0, Y: y1}})
}

func number(v float64) string {
	if endless(v) {
		return "∞"
	}
	digits := strconv.FormatFloat(v, 'f', 0, 64)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}
