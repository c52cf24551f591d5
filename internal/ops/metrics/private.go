package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"halden.example/halden/internal/dns/blinder"
	"halden.example/halden/internal/dns/oracle"
)

// Blinder is the status of "halden blinder".
type Blinder struct{ blinder.Status }

// Measure implements [Source].
func (s Blinder) Measure(m Sheet) {
	flag(m, "blinder_problem", "1 while the blinder has a problem, which its /status names.", s.Problem != "")
	gauge(m, "blinder_behind_seconds", "For how long the log has not been known to show the blinder's newest version.", seconds(s.BehindMS))
	gauge(m, "blinder_serial", "The serial of the last version from the primary or the file.", uint64(s.Serial))
	gauge(m, "blinder_log_serial", "The serial of the version that the log shows.", uint64(s.LogSerial))
	gauge(m, "blinder_names", "Names that have an entry.", s.Names)
	gauge(m, "blinder_names_to_do", "Names whose passes or entries are still to be made, checked or removed.", s.NamesToDo)
	gauge(m, "blinder_next_key_timestamp_seconds", "When the announced key for passes takes over, or 0.", max(s.TakesOver.Unix(), 0))
	counter(m, "blinder_changes_total", "Changes of this blinder's that were published.", s.Changes)
	counter(m, "blinder_repairs_total", "Times that it has found the log's entries changed by someone else.", s.Repairs)
}

// Oracle is the status of "halden oracle".
type Oracle struct{ oracle.Status }

// Measure implements [Source].
func (s Oracle) Measure(m Sheet) {
	gauge(m, "oracle_keys", "Keys for which the oracle gives passes.", len(s.Keys))
	labelled(m, prometheus.CounterValue, "oracle_requests_total", "Requests for a pass.", "outcome", s.Requests)
}
