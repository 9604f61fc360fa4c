package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
)

// stageProfiler implements replica.Profiler.
type stageProfiler struct {
	getTime    func() time.Duration
	histograms *prometheus.HistogramVec
	// byStage belongs to the loop.
	byStage  map[replica.Stage]prometheus.Observer
	timeline timelineRecorder
}

func newStageProfiler(getTime func() time.Duration) *stageProfiler {
	return &stageProfiler{getTime: getTime, byStage: map[replica.Stage]prometheus.Observer{}, histograms: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: metricPrefix + "stage_seconds", Help: "Elapsed time of each stage of the consensus loop.", Buckets: prometheus.ExponentialBuckets(250e-6, 4, 7),
	}, []string{"stage"})}
}

func (p *stageProfiler) Begin() time.Duration { return p.getTime() }

func (p *stageProfiler) End(stage replica.Stage, begin time.Duration) {
	histogram := p.byStage[stage]
	if histogram == nil {
		histogram = p.histograms.WithLabelValues(string(stage))
		p.byStage[stage] = histogram
	}
	duration := p.getTime() - begin
	histogram.Observe(duration.Seconds())
	if duration >= minTimelineStage {
		p.timeline.addEvent(timelineEvent{name: string(stage), begin: begin, duration: duration})
	}
}

func (p *stageProfiler) Mark(milestone replica.Milestone, era chain.Era, round chain.Round, value int) {
	p.timeline.addEvent(timelineEvent{name: string(milestone), begin: p.getTime(), era: era, round: round, value: value})
}
