package monitor

import (
	"bufio"
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
)

const metricPrefix = "bulrush_"

// scrapeClient ignores proxy settings and keeps no connection to a process that may be restarted.
var scrapeClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}, Timeout: requestTimeout}

func (m *Monitor) pollMetrics(ctx context.Context, node *watchedNode) {
	interval := max(m.run.Plan.Duration/scrapeCount, minScrapeInterval)
	for next := max(m.run.GetOffset(), -m.run.Plan.WarmUp) + node.getPhase(interval); m.run.SleepUntil(ctx, next); next += interval {
		_, _ = m.recordMetrics(ctx, node) // A node that is down has no sample; the checker requires some.
	}
}

// recordMetrics scrapes node and returns the value of each series.
func (m *Monitor) recordMetrics(ctx context.Context, node *watchedNode) (map[string]float64, error) {
	values, err := scrapeMetrics(ctx, m.run.MetricsURLs[node.Index]+"/metrics")
	if err != nil {
		return nil, err
	}
	sample := record.Metrics{
		At: m.run.GetOffset().Round(time.Millisecond), Node: node.Index,
		SentBytes: uint64(values["p2p_sent_bytes_total"]), ReceivedBytes: uint64(values["p2p_received_bytes_total"]),
	}
	for name, value := range values {
		if strings.HasPrefix(name, "validator_stored_forks") {
			sample.MaxStoredForks = max(sample.MaxStoredForks, int(value))
		}
	}
	m.recorder.Update(func(host *record.Host) { host.Metrics = append(host.Metrics, sample) })
	return values, nil
}

// scrapeMetrics returns the series of the Prometheus text format at url, by their
// name and labels, without metricPrefix and quotation marks.
func scrapeMetrics(ctx context.Context, url string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := scrapeClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s has status %s", url, response.Status)
	}
	values := map[string]float64{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		line := lines.Text()
		separator := strings.LastIndexByte(line, ' ')
		if separator <= 0 || line[0] == '#' {
			continue
		}
		if value, err := strconv.ParseFloat(line[separator+1:], 64); err == nil && !math.IsNaN(value) && !math.IsInf(value, 0) {
			values[strings.ReplaceAll(strings.TrimPrefix(line[:separator], metricPrefix), `"`, "")] = value
		}
	}
	return values, lines.Err()
}

// selectTotals returns the nonzero counters and histogram sums among values.
func selectTotals(values map[string]float64) map[string]float64 {
	totals := map[string]float64{}
	for series, value := range values {
		name, _, _ := strings.Cut(series, "{")
		if value != 0 && (strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_sum")) {
			totals[series] = value
		}
	}
	return totals
}
