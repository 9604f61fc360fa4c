package node

import (
	"net/http"
	"reflect"
	"regexp"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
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
