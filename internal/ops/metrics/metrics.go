// Package metrics presents a node's status to Prometheus.
//
// The machines know nothing of it. They keep plain counters, and each scrape
// turns one status into metrics and forgets them, so a node that nobody scrapes
// spends neither time nor memory here. See docs/monitoring.md.
//
// Begin at nodes.go, which lists the metrics.
package metrics

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// A Source is a node's status at one moment.
type Source interface{ Measure(Sheet) }

// Handler serves /metrics. If there is no status to be had the scrape fails, so
// that a node which is stuck counts as down.
func Handler(status func(context.Context) (Source, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		source, err := status(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(collector{source}, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		// A compressor takes most of a megabyte, and a witness has twelve.
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
	})
}

type collector struct{ Source }

func (collector) Describe(chan<- *prometheus.Desc)       {}
func (c collector) Collect(out chan<- prometheus.Metric) { c.Measure(Sheet{out}) }

// A Sheet takes the metrics of one scrape.
type Sheet struct{ out chan<- prometheus.Metric }

type number interface {
	~int | ~int64 | ~uint64 | ~float64
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("halden_"+name, help, labels, nil)
}

func gauge[N number](m Sheet, name, help string, value N) {
	m.out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, float64(value))
}

func flag(m Sheet, name, help string, set bool) {
	value := 0
	if set {
		value = 1
	}
	gauge(m, name, help, value)
}

func counter(m Sheet, name, help string, value uint64) {
	m.out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.CounterValue, float64(value))
}

// labelled writes a series for each key of values.
func labelled[K ~string, N number](m Sheet, kind prometheus.ValueType, name, help, label string, values map[K]N) {
	desc := describe(name, help, label)
	for key, value := range values {
		m.out <- prometheus.MustNewConstMetric(desc, kind, float64(value), string(key))
	}
}

func seconds[N ~int64 | ~float64](milliseconds N) float64 { return float64(milliseconds) / 1000 }
