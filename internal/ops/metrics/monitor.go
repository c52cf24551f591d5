package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Monitor is the status of "halden monitor".
type Monitor struct {
	Well        bool
	Names       int
	Statement   uint64
	Checked     time.Time // zero until a pass has succeeded
	Alerts      map[string]uint64
	Undelivered int
	Differing   int
}

// Measure implements [Source].
func (s Monitor) Measure(m Sheet) {
	flag(m, "monitor_well", "Whether a change would reach the owner now. If not, /readyz says why.", s.Well)
	gauge(m, "monitor_names", "How many names are watched.", s.Names)
	gauge(m, "monitor_statement", "The statement up to which the last successful pass checked.", s.Statement)
	gauge(m, "monitor_checked_timestamp_seconds", "When that was, or 0.", max(s.Checked.Unix(), 0))
	labelled(m, prometheus.CounterValue, "monitor_alerts_total", "Alerts raised since the start.", "kind", s.Alerts)
	gauge(m, "monitor_dns_differing_names", "Names that the zone's DNS servers last gave otherwise than the log.", s.Differing)
	gauge(m, "monitor_undelivered_alerts", "Alerts that wait to be delivered, counted once for each channel.", s.Undelivered)
}
