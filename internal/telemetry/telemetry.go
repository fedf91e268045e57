// Package telemetry holds the Prometheus metrics of one node. They are served on the node's port, to administrators.
package telemetry

import (
	"bytes"
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"restripe/internal/base/qos"
	"restripe/internal/base/timing"
	"restripe/internal/rpc"
	"restripe/internal/storage/shardstore"
)

const (
	// GetMetrics returns a node's metrics in the Prometheus text format.
	GetMetrics rpc.Method[struct{}, []byte] = "telemetry.GetMetrics"
	// GetReadLatency returns a gateway's histogram, counted from the start of its process.
	GetReadLatency rpc.Method[struct{}, ReadLatency] = "telemetry.GetReadLatency"
)

// Registry holds the metrics of one node.
type Registry struct{ registry *prometheus.Registry }

// NewRegistry makes server answer GetMetrics.
func NewRegistry(server *rpc.Server, meter *rpc.Meter) Registry {
	metrics := Registry{prometheus.NewRegistry()}
	metrics.registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	metrics.addClassCounters("restripe_node_network_bytes_total", "Bytes exchanged with other nodes.", "sent",
		"received", meter.GetByteCounts)
	GetMetrics.Handle(server, metrics.encodeText)
	GetProfile.Handle(server, recordProfile)
	return metrics
}

// AddHistograms exports the histograms of a component.
func (metrics Registry) AddHistograms(histograms timing.Histograms) {
	metrics.registry.MustRegister(histograms)
}

// AddStorage adds the metrics of the storage role.
func (metrics Registry) AddStorage(store *shardstore.Store, getBackgroundShare func() float64) {
	metrics.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "restripe_node_background_share",
		Help: "Share of the conversion cap that the node's measured delays allow.",
	}, getBackgroundShare))
	metrics.AddHistograms(store.DiskDurations)
	metrics.addClassCounters("restripe_node_disk_bytes_total", "Bytes moved to and from shard files.", "read",
		"written", store.GetByteCounts)
}

func (metrics Registry) addClassCounters(
	name, help, firstDirection, secondDirection string, getByteCounts func(qos.Class) (int64, int64),
) {
	description := prometheus.NewDesc(name, help, []string{"class", "direction"}, nil)
	metrics.registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		for class := range qos.ClassCount {
			first, second := getByteCounts(class)
			output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(first),
				class.String(), firstDirection)
			output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(second),
				class.String(), secondDirection)
		}
	}))
}

func (metrics Registry) encodeText(context.Context, struct{}) ([]byte, error) {
	families, err := metrics.registry.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}
