package metrics

import (
	"maps"
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/ledger"
)

// node writes what witnesses and replicas have in common.
func (m Sheet) node(serving bool, head, generation uint64, evidence int, clockOffset float64, c catchup.Status) {
	flag(m, "serving", "1 once the node has caught up, and serves the log.", serving)
	gauge(m, "head", "Number of the newest published statement that the node holds.", head)
	gauge(m, "roster_generation", "Generation of the roster in office.", generation)
	gauge(m, "evidence", "Proofs held that the authority's key has cheated.", evidence)
	gauge(m, "clock_offset_seconds", "How far this clock is ahead of other nodes'.", clockOffset)
	gauge(m, "missing_statements", "Statements below the head that are still to be fetched.", c.MissingStatements)
}

// Witness writes the metrics of a witness.
func (m Sheet) Witness(s witness.Status) {
	m.node(s.Serving, s.Head, s.Generation, s.Evidence, s.ClockOffset.Seconds(), s.Catchup)
	flag(m, "witness_able", "1 while the witness would sign a good statement.", s.Obstacle == "")
	flag(m, "witness_forgetful", "1 while the witness waits for a leader to readmit it, and keeps no drafts or orders.", s.Forgetful)
	if s.Obstacle != "" {
		labelled(m, prometheus.GaugeValue, "witness_obstacle", "Why the witness cannot sign at all.", "reason", map[witness.Refusal]int{s.Obstacle: 1})
	}
	flag(m, "witness_pending_alarm", "1 while a statement has been pending for ten seconds.", s.Alarm)
	gauge(m, "witness_pending_seconds", "How long a statement has gone without a certificate.", s.PendingFor.Seconds())
	gauge(m, "witness_highest_signed", "Highest number that the witness has signed.", s.HighestSigned)
	counter(m, "witness_pieces_total", "Pieces released.", s.Signed)
	counter(m, "witness_certificates_total", "Certificates verified.", s.Certificates)
	counter(m, "witness_ignored_total", "Messages ignored because their senders were over their budgets.", s.Ignored)
	if c := s.Counted; c != nil {
		gauge(m, "witness_counted_ratio", "The part of the last hour's full certificates that list this witness, as the leader last said.", float64(c.Signed)/float64(max(c.Certificates, 1)))
		gauge(m, "witness_counted_missed", "The newest full certificates in a row that do not list it.", c.Missed)
		gauge(m, "witness_counted_age_seconds", "How long ago the leader said so. It does once a minute.", s.CountedAge.Seconds())
	}
	// Without the leader's word, nothing shows that it is counted.
	flag(m, "witness_counted", "1 while the leader has lately said that this witness is in one of the last ten full certificates.", s.IsCounted())

	// Prometheus does not see the first step of a counter that appears from nowhere,
	// and for these one step is worth an alert.
	refusals := map[witness.Refusal]uint64{witness.Stale: 0, witness.Fork: 0, witness.HiddenChange: 0, witness.Malformed: 0, witness.SignedAnother: 0, witness.DiskFailed: 0}
	maps.Copy(refusals, s.Refusals)
	labelled(m, prometheus.CounterValue, "witness_refusals_total", "Proposals not signed.", "reason", refusals)

	m.out <- prometheus.MustNewConstSummary(describe("witness_sync_seconds", "Time to put the signing record on disk before a piece."),
		s.Syncs, s.SyncTime.Seconds(), nil)
	gauge(m, "witness_slowest_sync_seconds", "The longest sync since the start.", s.SlowestSync.Seconds())
}

// Replica writes the metrics of a replica of the authority.
func (m Sheet) Replica(s authority.Status) {
	m.node(s.Serving, s.Head, s.Generation, s.Evidence, seconds(s.ClockOffsetMS), s.Catchup)
	inTouch := 0
	for _, r := range s.Replicas {
		if r.InTouch {
			inTouch++
		}
	}
	expiry := math.Inf(1)
	if !s.SignaturesExpire.IsZero() {
		expiry = float64(s.SignaturesExpire.Unix())
	}
	gauge(m, "authority_signatures_expire_timestamp_seconds", "When the first DNSSEC signature of the published zone expires; +Inf if it is unsigned.", expiry)
	flag(m, "authority_zone_broken", "1 while the published zone is signed and does not verify.", s.ZoneFault != "")
	flag(m, "authority_leading", "1 on the leader.", s.Leading)
	flag(m, "authority_fit", "1 while this replica's disk, clock, key and ledger would let it lead.", s.Problem == "")
	gauge(m, "authority_replicas", "Replicas that there should be.", len(s.Replicas))
	gauge(m, "authority_replicas_in_touch", "Replicas that this one hears, itself included.", inTouch)
	gauge(m, "authority_pending_statements", "Statements drafted and not yet published.", s.Pending)
	gauge(m, "authority_pending_seconds", "How long the oldest of them has waited.", seconds(s.StalledMS))
	gauge(m, "authority_backlog_changes", "Changes taken and in no statement yet.", s.Backlog)
	gauge(m, "authority_backlog_bytes", "The size of those changes.", s.BacklogBytes)
	gauge(m, "authority_overdue_changes", "Those of them that have waited over three seconds, less one batch.", s.Overdue)

	gauge(m, "authority_threshold", "Witnesses that must sign.", s.Threshold)
	if s.Leading {
		gauge(m, "authority_margin", "Witnesses able to sign, less the threshold. Only the leader knows it.", s.Witnesses.Able-s.Threshold)
	}
	labelled(m, prometheus.GaugeValue, "authority_witnesses", "Witnesses by their part in the last round, on the leader.", "state", s.Witnesses.States)

	gauge(m, "authority_full_head", "Number of the newest full certificate.", s.Full.Number)
	gauge(m, "authority_full_signers", "Its signers.", s.Full.Signers)
	gauge(m, "authority_full_countries", "Countries with a signer in it.", s.Full.Countries)
	gauge(m, "authority_countries_to_stop", "The fewest countries whose loss would leave it short of the threshold.", len(s.Full.ToStop))
	gauge(m, "authority_countries_to_fork", "The fewest countries whose witnesses could fork the log with the authority.", len(s.Full.ToFork))

	m.statements(s.Counters)
	counter(m, "authority_rounds_total", "Rounds of signing begun.", s.Tree.Rounds)
	counter(m, "authority_asked_directly_total", "Proposals sent around the relays.", s.Tree.AskedDirectly)
	counter(m, "authority_relays_relieved_total", "Relays replaced.", s.Tree.RelaysRelieved)
	counter(m, "authority_lies_total", "Wrong pieces and reports traced to their senders.", s.Tree.Lies)
}

func (m Sheet) statements(c authority.Counters) {
	buckets := map[float64]uint64{}
	for i, bound := range authority.WaitBoundsMS {
		buckets[seconds(bound)] = c.Waits.AtMost[i]
	}
	m.out <- prometheus.MustNewConstHistogram(describe("authority_wait_seconds", "Time from a statement's tick until this replica served it."),
		c.Waits.Count, seconds(c.Waits.SumMS), buckets)
	if len(c.Recent) > 0 {
		gauge(m, "authority_signers", "Signers of the newest certificate. It is made as soon as there are enough.", c.Recent[len(c.Recent)-1].Signers)
	}
	counter(m, "authority_published_total", "Statements published.", c.Published)
	counter(m, "authority_merged_ticks_total", "Ticks that got no statement of their own.", c.MergedTicks)
	counter(m, "authority_restamps_total", "Statements stamped again for want of a threshold.", c.Restamps)
	counter(m, "authority_adopted_total", "Statements taken over from the witnesses.", c.Adopted)
	counter(m, "authority_refused_changes_total", "Changes refused.", c.Refused)
	counter(m, "authority_deferred_changes_total", "Times that a sender was told to wait, because the backlog was full.", c.Deferred)
	counter(m, "authority_terms_led_total", "Times that this replica began to lead.", c.TermsLed)
}

// Disk writes the metrics of a node's ledger, on a disk with so many free bytes.
func (m Sheet) Disk(u ledger.Usage, free int64) {
	gauge(m, "disk_free_bytes", "Room on the disk of the data folder.", free)
	gauge(m, "disk_until_full_seconds", "How long that lasts at the pace of the last week; +Inf if the node's limits stop it sooner.", u.DaysUntilFull(free)*24*3600)
	gauge(m, "disk_until_thinned_seconds", "How long a witness goes on keeping everything; +Inf if it has begun to thin its old history, or will not.", u.DaysUntilThinned(free)*24*3600)
	gauge(m, "ledger_bytes", "The history that the node holds, without the snapshot and a witness's share of older history.", u.Bytes)
	gauge(m, "ledger_oldest_statement", "The lowest number from which nothing has been pruned.", u.Oldest)
}

// Transport writes the metrics of a node's socket.
func (m Sheet) Transport(s transport.Stats) {
	gauge(m, "transport_peers", "Nodes heard from in the last minute.", s.Peers)
	counter(m, "transport_resent_packets_total", "Packets taken for lost, and sent again.", s.PacketsResent)
	counter(m, "transport_refused_total", "Packets that no admitted key opens.", s.Refused)
	counter(m, "transport_malformed_total", "Messages for which a peer was shut out.", s.Malformed)
	counter(m, "transport_unknown_total", "Messages of kinds that this release lacks.", s.Unknown)
	counter(m, "transport_dropped_total", "Messages that went stale or overflowed a queue.", s.Dropped)
	counter(m, "transport_sent_packets_total", "Packets sent.", s.PacketsSent)
	counter(m, "transport_sent_bytes_total", "Bytes sent.", s.BytesSent)
	counter(m, "transport_received_bytes_total", "Bytes received.", s.BytesReceived)
	labelled(m, prometheus.CounterValue, "transport_sent_messages_total", "Messages sent.", "kind", s.Sent)
}
