package report

import (
	_ "embed"
	"html/template"
	"io"
	"slices"
)

//go:embed report.html.tmpl
var pageSource string

const laneHeight = 18

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
	"getLaneY": func(lane int) int { return lane * laneHeight },
}).Parse(pageSource))

// WriteHTML writes a page that needs no other file and no script.
func (r *Report) WriteHTML(output io.Writer) error {
	page := struct {
		*Report
		Charts                []chart
		Periods               []Window
		Lanes                 []string
		PlotWidth, PlotHeight int
	}{
		Report: r, Charts: r.buildCharts(), PlotWidth: plotWidth, PlotHeight: plotHeight,
		Periods: append([]Window{{Name: "whole run", ToSeconds: r.DurationSeconds, Load: r.Load}}, r.Windows...),
	}
	for _, fault := range r.Faults {
		if !slices.Contains(page.Lanes, fault.Label) {
			page.Lanes = append(page.Lanes, fault.Label)
		}
	}
	return pageTemplate.Execute(output, page)
}
