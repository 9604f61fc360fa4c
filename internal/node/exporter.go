package node

import (
	"net/http"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/bulrush-network/bulrush/internal/replica"
)

const (
	metricPrefix         = "bulrush_"
	maxConcurrentScrapes = 4
)

var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])`)

// collectorFunc reads the components' statistics when it is scraped, so that no hot path updates a metric.
type collectorFunc func(*metricWriter)

// Describe sends nothing, which makes this an unchecked collector.
func (collectorFunc) Describe(chan<- *prometheus.Desc) {}

func (collect collectorFunc) Collect(output chan<- prometheus.Metric) {
	collect(&metricWriter{output: output, descriptions: map[string]*prometheus.Desc{}})
}

func newMetricsHandler(collectors ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes, DisableCompression: true})
}

type metricWriter struct {
	output       chan<- prometheus.Metric
	descriptions map[string]*prometheus.Desc
}

type number interface {
	~int | ~int64 | ~uint8 | ~uint32 | ~uint64 | ~float64
}

// writeMetric writes a counter if name ends in _total, and otherwise a gauge. labels alternate between names and values.
func writeMetric[Value number](writer *metricWriter, name, help string, value Value, labels ...string) {
	var labelNames, labelValues []string
	for index := 0; index < len(labels); index += 2 {
		labelNames, labelValues = append(labelNames, labels[index]), append(labelValues, labels[index+1])
	}
	if writer.descriptions[name] == nil {
		writer.descriptions[name] = prometheus.NewDesc(metricPrefix+name, help, labelNames, nil)
	}
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	writer.output <- prometheus.MustNewConstMetric(writer.descriptions[name], valueType, float64(value), labelValues...)
}

func writeFlag(writer *metricWriter, name, help string, isSet bool, labels ...string) {
	value := 0
	if isSet {
		value = 1
	}
	writeMetric(writer, name, help, value, labels...)
}

// writeEventCounts writes each unsigned field of a struct of totals as one series, with its name as the event label.
func writeEventCounts(writer *metricWriter, name, help string, totals any) {
	value := reflect.ValueOf(totals)
	for _, field := range reflect.VisibleFields(value.Type()) {
		if count := value.FieldByIndex(field.Index); count.CanUint() {
			writeMetric(writer, name, help, count.Uint(), "event", strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}_${2}")))
		}
	}
}

// stageProfiler implements replica.Profiler.
type stageProfiler struct {
	getTime    func() time.Duration
	histograms *prometheus.HistogramVec
	// byStage belongs to the loop.
	byStage map[replica.Stage]prometheus.Observer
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
	histogram.Observe((p.getTime() - begin).Seconds())
}
