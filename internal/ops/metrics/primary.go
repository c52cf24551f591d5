package metrics

import (
	"cmp"

	"halden.example/halden/internal/dns/primary"
)

// Primary writes the metrics of a replica's hidden primary. They are 0 if it follows none, and s is nil.
func (m Sheet) Primary(s *primary.Status) {
	s = cmp.Or(s, new(primary.Status))
	gauge(m, "authority_primary_behind_seconds", "For how long the log may have lacked the hidden primary's newest version.", seconds(s.BehindMS))
	flag(m, "authority_primary_problem", "1 while this replica has a problem in following the hidden primary.", s.Problem != "")
	gauge(m, "authority_primary_serial", "The hidden primary's serial, at the last transfer.", uint64(s.Serial))
	counter(m, "authority_primary_false_transfers_total", "Times that the hidden primary's whole zone was not what its IXFRs had made.", s.FalseTransfers)
}
