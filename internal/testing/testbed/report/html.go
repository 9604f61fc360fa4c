package report

import (
	_ "embed"
	"html/template"
	"io"
)

//go:embed report.html.tmpl
var pageSource string

var pageTemplate = template.Must(template.New("report").Parse(pageSource))

// WriteHTML writes a page that needs no other file and no script.
func (r *Report) WriteHTML(output io.Writer) error {
	return pageTemplate.Execute(output, struct {
		*Report
		Charts                []chart
		Periods               []Window
		Lanes                 []faultLane
		PlotWidth, PlotHeight int
	}{
		Report: r, Charts: r.buildCharts(), Lanes: r.buildFaultLanes(), PlotWidth: plotWidth, PlotHeight: plotHeight,
		Periods: append([]Window{{Name: "whole run", ToSeconds: r.DurationSeconds, Load: r.Load}}, r.Windows...),
	})
}
