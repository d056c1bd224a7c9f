// Plot draws the figures that a manifest lists from the reports of sealed-lab,
// as SVG files beside the manifest.
//
//	plot MANIFEST REPORTS
//
// The manifest is a JSON list of figures: see the type figure. REPORTS is the
// folder that it names reports in.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// A figure is one entry of the manifest, and one file.
type figure struct {
	Name    string             `json:"name"` // of the file, without .svg
	Kind    string             `json:"kind"` // throughput, timeline, cost or committee
	Title   string             `json:"title"`
	Note    string             `json:"note"`     // under it; the default names the reports' machines
	LimitMs float64            `json:"limit_ms"` // a line across charts of waits, if not zero
	Floors  map[string]float64 `json:"floors"`   // the least possible, by the key of a cost
	Series  []series           `json:"series"`
}

// A series is a line, a bar or a row of charts, by the figure's kind.
type series struct {
	Name     string   `json:"name"`
	Patterns []string `json:"reports"` // as for filepath.Glob

	reports []*report
}

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: plot MANIFEST REPORTS")
		os.Exit(2)
	}
	if err := run(os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
}

func run(manifest, reports string) error {
	text, err := os.ReadFile(manifest)
	if err != nil {
		return err
	}
	var figures []figure
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	if err := d.Decode(&figures); err != nil {
		return fmt.Errorf("%s: %w", manifest, err)
	}
	for _, f := range figures {
		svg, err := f.draw(reports)
		if err == nil {
			err = os.WriteFile(filepath.Join(filepath.Dir(manifest), f.Name+".svg"), svg, 0o644)
		}
		if err != nil {
			return fmt.Errorf("figure %q: %w", f.Name, err)
		}
	}
	return nil
}

func (f *figure) draw(reports string) ([]byte, error) {
	layOut := map[string]func() (*sheet, error){
		"throughput": f.throughput, "timeline": f.timeline, "cost": f.cost, "committee": f.committee,
	}[f.Kind]
	if layOut == nil {
		return nil, fmt.Errorf("kind: is %q; choose throughput, timeline, cost or committee", f.Kind)
	}
	if f.Name == "" || len(f.Series) == 0 {
		return nil, errors.New("it needs a name and a series")
	}
	var all []*report
	for i := range f.Series {
		s := &f.Series[i]
		var err error
		if s.reports, err = load(reports, s.Patterns); err != nil {
			return nil, fmt.Errorf("series %q: %w", s.Name, err)
		}
		all = append(all, s.reports...)
	}
	s, err := layOut()
	if err != nil {
		return nil, err
	}
	if s.title, s.notes = f.Title, []string{f.Note}; f.Note == "" {
		s.notes = hardware(all)
	}
	s.notes = append(s.notes, failures(all)...)
	return s.svg()
}
