package telemetry

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	model "github.com/prometheus/client_model/go"

	"restripe/internal/base/timing"
	"restripe/internal/gateway/s3"
	"restripe/internal/rpc"
)

// labelledMethods bounds the values of the label "method", which clients select.
var labelledMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

type gatewayMetrics struct {
	requests                 *prometheus.CounterVec
	durations                *prometheus.HistogramVec
	readLatency              prometheus.Histogram
	phaseDurations           timing.Histograms
	receivedBytes, sentBytes prometheus.Counter
}

// AddGateway adds the metrics of the gateway role, makes server answer GetReadLatency, and returns s3.Options.Observe.
func (metrics Registry) AddGateway(server *rpc.Server) func(s3.Outcome) {
	bodyBytes := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "restripe_s3_body_bytes_total", Help: "Bytes in S3 bodies.",
	}, []string{"direction"})
	gateway := gatewayMetrics{
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "restripe_s3_requests_total", Help: "Finished S3 requests.",
		}, []string{"method", "status"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "restripe_s3_request_duration_seconds", Help: "Duration of S3 requests, bodies included.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}, []string{"method"}),
		readLatency: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "restripe_s3_read_latency_seconds",
			Help: "Time to the first body byte of GetObject. Client errors are left out.", Buckets: latencyBounds[:],
		}),
		phaseDurations: timing.NewHistograms("restripe_s3_phase_seconds", "Time that an S3 request waited in a phase.",
			"phase"),
		receivedBytes: bodyBytes.WithLabelValues("received"), sentBytes: bodyBytes.WithLabelValues("sent"),
	}
	metrics.registry.MustRegister(gateway.requests, gateway.durations, gateway.readLatency, gateway.phaseDurations,
		bodyBytes)
	GetReadLatency.Handle(server, gateway.getReadLatency)
	return gateway.observeRequest
}

func (gateway gatewayMetrics) observeRequest(outcome s3.Outcome) {
	method, status := outcome.Method, strconv.Itoa(outcome.Status)
	if !slices.Contains(labelledMethods, method) {
		method = "other"
	}
	if outcome.IsAborted {
		status = "aborted"
	}
	gateway.requests.WithLabelValues(method, status).Inc()
	gateway.durations.WithLabelValues(method).Observe(outcome.Duration.Seconds())
	for phase, duration := range outcome.PhaseDurations {
		if duration > 0 {
			gateway.phaseDurations.AddDuration(timing.Phase(phase).String(), duration)
		}
	}
	gateway.receivedBytes.Add(float64(outcome.ReceivedBytes))
	gateway.sentBytes.Add(float64(outcome.SentBytes))
	// An abandoned read counts, because the slowest reads are the ones that clients abandon.
	isClientError := outcome.Status/100 == 4 && outcome.Status != s3.StatusClientDisconnected
	if outcome.IsObjectRead && !isClientError {
		gateway.readLatency.Observe(outcome.TimeToFirstByte.Seconds())
	}
}

func (gateway gatewayMetrics) getReadLatency(context.Context, struct{}) (latency ReadLatency, err error) {
	var metric model.Metric
	if err := gateway.readLatency.Write(&metric); err != nil {
		return latency, err
	}
	histogram := metric.GetHistogram()
	for index, bucket := range histogram.GetBucket() {
		latency.CumulativeCounts[index] = bucket.GetCumulativeCount()
	}
	latency.CumulativeCounts[len(latencyBounds)], latency.StartNanoseconds = histogram.GetSampleCount(),
		histogram.GetCreatedTimestamp().AsTime().UnixNano()
	return latency, nil
}
