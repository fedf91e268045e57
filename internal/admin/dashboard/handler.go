package dashboard

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"restripe/internal/base/errkind"
)

const (
	// contentSecurityPolicy allows only the page's own files, and makes every assignment of markup from a script fail.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src " +
		"'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; " +
		"trusted-types 'none'"
	// nodeTimeout is below Prometheus's default scrape timeout, so that it records the reason.
	nodeTimeout = 8 * time.Second
)

//go:embed assets
var embeddedFiles embed.FS

// NewHandler serves the page, which holds no data, to anyone. Every other path needs token as a bearer token.
func NewHandler(monitor *Monitor, token string) http.Handler {
	registry, bucketRegistry := prometheus.NewRegistry(), prometheus.NewRegistry()
	registry.MustRegister(clusterCollector{monitor}, usageCollector{monitor: monitor})
	bucketRegistry.MustRegister(usageCollector{monitor: monitor, exportsBuckets: true})
	assets, _ := fs.Sub(embeddedFiles, "assets") // Only an invalid name fails.
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(assets))
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /api/snapshot":         monitor.serveSnapshot,
		"GET /api/targets":          monitor.serveTargets,
		"GET /metrics":              promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP,
		"GET /metrics/buckets":      promhttp.HandlerFor(bucketRegistry, promhttp.HandlerOpts{}).ServeHTTP,
		"GET /metrics/nodes/{name}": monitor.serveNodeMetrics,
	} {
		routes.Handle(pattern, requireToken(token, handler))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		routes.ServeHTTP(writer, request)
	})
}

func requireToken(token string, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		scheme, passed, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(passed), []byte(token)) != 1 {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(writer, "expected the header Authorization: Bearer TOKEN, with the token of restripe dashboard",
				http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	}
}

func writeJSON(writer http.ResponseWriter, document any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(document) // An error means that the client has disconnected.
}

// serveSnapshot includes the age, so that the page does not depend on the browser's clock.
func (monitor *Monitor) serveSnapshot(writer http.ResponseWriter, _ *http.Request) {
	latest, usage := monitor.latest.Load(), monitor.usage.Load()
	writeJSON(writer, struct {
		*snapshot
		Usage           *usageSnapshot `json:"usage"`
		AgeSeconds      float64        `json:"age_seconds"`
		UsageAgeSeconds float64        `json:"usage_age_seconds"`
		IntervalSeconds float64        `json:"interval_seconds"`
	}{
		latest, usage, time.Since(latest.ObservedAt).Seconds(), time.Since(usage.ObservedAt).Seconds(),
		monitor.interval.Seconds(),
	})
}

// serveTargets answers Prometheus's HTTP service discovery with one target per node.
func (monitor *Monitor) serveTargets(writer http.ResponseWriter, request *http.Request) {
	latest := monitor.latest.Load()
	if latest.Status == nil {
		// Prometheus keeps its targets after an error, and would drop them after an empty list.
		http.Error(writer, "the cluster has not answered yet", http.StatusServiceUnavailable)
		return
	}
	groups := []map[string]any{}
	for _, group := range latest.Racks {
		for _, entry := range group.Nodes {
			groups = append(groups, map[string]any{"targets": []string{request.Host}, "labels": labels{
				"__metrics_path__": "/metrics/nodes/" + entry.Name, "instance": entry.Name, "rack": group.Name,
				"cohort": entry.Cohort,
			}})
		}
	}
	writeJSON(writer, groups)
}

func (monitor *Monitor) serveNodeMetrics(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), nodeTimeout)
	defer cancel()
	switch text, err := monitor.source.GetNodeMetrics(ctx, request.PathValue("name")); {
	case errors.Is(err, errkind.NotFound):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusBadGateway)
	default:
		writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		_, _ = writer.Write(text) // An error means that the client has disconnected.
	}
}
