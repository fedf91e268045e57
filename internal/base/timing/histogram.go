package timing

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// bucketBounds are in seconds. They are few, because a site has thousands of nodes with several histograms each.
var bucketBounds = []float64{0.0002, 0.001, 0.005, 0.02, 0.05, 0.2, 1, 5}

// Histograms is a family of latency histograms with one label. A value of the label costs nothing until its first use.
type Histograms struct{ *prometheus.HistogramVec }

// NewHistograms returns a family that the node's registry has yet to collect.
func NewHistograms(name, help, labelName string) Histograms {
	options := prometheus.HistogramOpts{Name: name, Help: help, Buckets: bucketBounds}
	return Histograms{prometheus.NewHistogramVec(options, []string{labelName})}
}

// AddTimeSince is AddDuration for a deferred call.
func (histograms Histograms) AddTimeSince(labelValue string, startedAt time.Time) {
	histograms.AddDuration(labelValue, time.Since(startedAt))
}

// AddDuration adds one sample.
func (histograms Histograms) AddDuration(labelValue string, duration time.Duration) {
	histograms.WithLabelValues(labelValue).Observe(duration.Seconds())
}
