package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The dimensions of a chart's plot area, so that x is a percentage of the page and y is in pixels.
const (
	plotWidth  = 100
	plotHeight = 160
	tickCount  = 5
)

type chart struct {
	Title          string
	Lines          []chartLine
	XTicks, YTicks []chartTick
	// InfiniteMarks has the x coordinate of each point with an infinite value.
	InfiniteMarks []float64
}

type chartLine struct{ Label, Path string }

type chartTick struct {
	Position float64
	Label    string
}

// faultLane holds the periods of the faults with one label.
type faultLane struct {
	Label string
	Bands []faultBand
}

type faultBand struct {
	X, Width float64
	// IsShaded is false for a fault that lasts to the end of the run and would hide the others.
	IsShaded bool
}

type lineDefinition struct {
	label    string
	getValue func(*Point) float64
}

func (r *Report) buildCharts() []chart {
	if len(r.Series) == 0 {
		return nil
	}
	buildMeanAndMax := func(title string, getValue func(*Resources) float64) chart {
		return r.buildChart(title,
			lineDefinition{"mean", func(p *Point) float64 { return getValue(&p.Mean) }},
			lineDefinition{"highest", func(p *Point) float64 { return getValue(&p.Max) }})
	}
	return []chart{
		r.buildChart("Latency by scheduled time (ms)",
			lineDefinition{"p50", func(p *Point) float64 { return float64(p.Latency.P50) }},
			lineDefinition{"p99", func(p *Point) float64 { return float64(p.Latency.P99) }}),
		r.buildChart("Transfers per second",
			lineDefinition{"final", func(p *Point) float64 { return p.Throughput }},
			lineDefinition{"offered", func(p *Point) float64 { return p.OfferedRate }}),
		buildMeanAndMax("Memory per honest validator (MiB)", func(r *Resources) float64 { return r.RSSMiB }),
		r.buildChart("Peer traffic per honest validator (Mbit/s)",
			lineDefinition{"mean received", func(p *Point) float64 { return p.Mean.ReceivedMbit }},
			lineDefinition{"highest received", func(p *Point) float64 { return p.Max.ReceivedMbit }},
			lineDefinition{"mean sent", func(p *Point) float64 { return p.Mean.SentMbit }}),
		buildMeanAndMax("CPU per honest validator (cores)", func(r *Resources) float64 { return r.CPUCores }),
		buildMeanAndMax("Disk per honest validator (MiB)", func(r *Resources) float64 { return r.DiskMiB }),
	}
}

func (r *Report) buildChart(title string, definitions ...lineDefinition) chart {
	result := chart{Title: title}
	highest := 0.0
	for index := range r.Series {
		for _, definition := range definitions {
			if value := definition.getValue(&r.Series[index]); value == float64(Infinite) {
				result.InfiniteMarks = append(result.InfiniteMarks, r.getX(r.Series[index].Seconds))
			} else {
				highest = max(highest, value)
			}
		}
	}
	yStep := chooseTickStep(highest)
	yTickCount := max(1, math.Ceil(highest/yStep))
	getY := func(value float64) float64 { return math.Round((1-value/(yTickCount*yStep))*plotHeight*10) / 10 }
	for tick := 0.0; tick <= yTickCount; tick++ {
		result.YTicks = append(result.YTicks, chartTick{getY(tick * yStep), formatNumber(tick * yStep)})
	}
	for seconds, step := 0.0, chooseTickStep(r.DurationSeconds); seconds <= r.DurationSeconds; seconds += step {
		result.XTicks = append(result.XTicks, chartTick{r.getX(seconds), formatNumber(seconds) + " s"})
	}
	for _, definition := range definitions {
		var path strings.Builder
		command := "M"
		for index := range r.Series {
			if value := definition.getValue(&r.Series[index]); value == float64(Infinite) {
				command = "M"
			} else {
				fmt.Fprintf(&path, "%s%g %g", command, r.getX(r.Series[index].Seconds), getY(value))
				command = "L"
			}
		}
		result.Lines = append(result.Lines, chartLine{definition.label, path.String()})
	}
	return result
}

func (r *Report) getX(seconds float64) float64 {
	start := r.Series[0].Seconds
	return math.Round((seconds-start)/(r.DurationSeconds-start)*plotWidth*100) / 100
}

func (r *Report) buildFaultLanes() (lanes []faultLane) {
	if len(r.Series) == 0 {
		return nil
	}
	for _, fault := range r.Faults {
		index := slices.IndexFunc(lanes, func(lane faultLane) bool { return lane.Label == fault.Label })
		if index < 0 {
			index = len(lanes)
			lanes = append(lanes, faultLane{Label: fault.Label})
		}
		x := r.getX(fault.FromSeconds)
		band := faultBand{X: x, Width: r.getX(fault.ToSeconds) - x, IsShaded: fault.ToSeconds < r.DurationSeconds}
		lanes[index].Bands = append(lanes[index].Bands, band)
	}
	return lanes
}

// chooseTickStep returns the smallest of 1, 2 or 5 times a power of ten that divides span into at most tickCount steps.
func chooseTickStep(span float64) float64 {
	if span <= 0 {
		return 1
	}
	power := math.Pow(10, math.Floor(math.Log10(span/tickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*tickCount >= span {
			return factor * power
		}
	}
	return 10 * power
}

// formatNumber prints value with at most three decimals.
func formatNumber(value float64) string {
	return strconv.FormatFloat(math.Round(value*1000)/1000, 'f', -1, 64)
}
