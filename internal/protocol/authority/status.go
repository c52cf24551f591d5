package authority

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/tree"
)

// Status is a replica's state, for people and metrics.
type Status struct {
	Leading bool      `json:"leading"`
	Leader  core.Peer `json:"leader"` // empty if none is known
	Term    uint64    `json:"term"`   // rises with each leader, and each renewal
	Serving bool      `json:"serving"`
	// Problem says why this replica should not lead, or what stops it as the leader, if there is a reason.
	Problem string `json:"problem,omitempty"`
	// Inquiring says that it claims the lead, and waits to hear from a threshold of witnesses.
	Inquiring bool `json:"inquiring"`

	Head         uint64         `json:"head"`
	Generation   uint64         `json:"generation"`
	Threshold    int            `json:"threshold"`
	Reachable    int            `json:"reachable"` // witnesses
	Pending      int            `json:"pending"`   // statements drafted and not yet published
	StalledMS    int64          `json:"stalled_ms"`
	Backlog      int            `json:"backlog"` // changes taken and in no statement yet
	BacklogBytes int            `json:"backlog_bytes"`
	Overdue      int            `json:"overdue,omitempty"`  // of the backlog: see [Replica.overdue]
	Unjudged     int            `json:"unjudged,omitempty"` // on the leader, changes that wait for the gate's verdict
	Batch        *BatchProgress `json:"batch,omitempty"`    // on the leader, while one is on its way
	// ClockOffsetMS is how far this clock was ahead of the witnesses', when last in question.
	ClockOffsetMS int64 `json:"clock_offset_ms"`
	Evidence      int   `json:"evidence"`
	// FullOverdue says that the newest full certificate here is too far behind the head to be served as the newest.
	FullOverdue bool `json:"full_overdue,omitempty"`
	// OrderOverdue says, on the leader, that the witnesses have lacked an order for longer than [EscrowTimeout].
	OrderOverdue bool `json:"order_overdue,omitempty"`
	// Handover says what keeps the proposed roster, if there is one, from taking office.
	Handover Obstacles `json:"handover,omitzero"`
	// SignaturesExpire is when the first DNSSEC signature of the published zone does.
	SignaturesExpire time.Time `json:"signatures_expire,omitzero"`
	// ZoneFault says why the published zone does not verify, if it is signed and does not.
	ZoneFault string `json:"zone_fault,omitempty"`

	// Version is that of the protocol which this replica speaks when it leads. The next
	// is taken up once no more than MayLack witnesses lack it.
	Version int `json:"version"`
	MayLack int `json:"may_lack"`
	// Versions counts the witnesses that have lately said hello, by the newest that they speak.
	Versions map[int]int `json:"versions"`

	Replicas  []ReplicaInfo  `json:"replicas"`
	Witnesses tree.Census    `json:"witnesses"`
	Full      full.Summary   `json:"full"`
	Counters  Counters       `json:"counters"`
	Tree      tree.Counters  `json:"tree"`
	Catchup   catchup.Status `json:"catchup"`
}

// BatchProgress is the state of a large change that is on its way to the witnesses.
type BatchProgress struct {
	Bytes   int     `json:"bytes"`
	Arrived float64 `json:"arrived"` // how much of it the median witness has, from 0 to 1
	Kept    int     `json:"kept"`    // the witnesses that have stored and applied it
	// WaitedMS is for how long it has been on offer.
	WaitedMS int64 `json:"waited_ms"`
}

// Counters count what a replica has done since it started.
type Counters struct {
	TermsLed    uint64 `json:"terms_led"` // times that it began to lead
	Issued      uint64 `json:"issued"`
	MergedTicks uint64 `json:"merged_ticks"`
	Restamps    uint64 `json:"restamps"`
	Adopted     uint64 `json:"adopted"`  // statements taken over from the witnesses
	Refused     uint64 `json:"refused"`  // changes
	Deferred    uint64 `json:"deferred"` // changes whose senders were told to wait
	Published   uint64 `json:"published"`

	Waits Waits `json:"waits"`
	// Recent lists the last statements that it published, oldest first.
	Recent []Publication `json:"recent"`
}

// WaitBoundsMS are the upper bounds of the buckets of [Waits]. The promise is 3,000.
var WaitBoundsMS = [...]float64{25, 50, 100, 150, 200, 250, 300, 400, 500, 750, 1000, 1500, 2000, 3000, 5000, 10000}

// Waits is a histogram of [Publication.WaitMS].
type Waits struct {
	Count  uint64                    `json:"count"`
	SumMS  float64                   `json:"sum_ms"`
	AtMost [len(WaitBoundsMS)]uint64 `json:"at_most"`
}

func (w *Waits) add(ms float64) {
	w.Count++
	w.SumMS += ms
	for i, bound := range WaitBoundsMS {
		if ms <= bound {
			w.AtMost[i]++
		}
	}
}

// A Publication says how one statement fared.
type Publication struct {
	Number uint64  `json:"number"`
	WaitMS float64 `json:"wait_ms"` // from its first tick until this replica served it; 0 if unknown
	// On the leader, how much of that wait had passed when it was stamped, and when signed.
	CommittedMS float64 `json:"committed_ms,omitempty"`
	SignedMS    float64 `json:"signed_ms,omitempty"`
	Signers     int     `json:"signers"`
	Changes     int     `json:"changes"`

	tick int64 // its last, or 0
}

const recentPublications = 64

// firstTickOf returns the first tick that has waited for l: ticks that got no statement of their own are merged into the next that does.
func (r *Replica) firstTickOf(l *pendingStatement) int64 {
	interval := int64(r.config.Interval)
	if recent := r.counters.Recent; len(recent) > 0 {
		if last := recent[len(recent)-1]; last.Number == l.Number-1 && last.tick != 0 {
			return min(l.Tick, last.tick+interval)
		}
	}
	due := followed{r}.NextDue(l.Number - 1)
	if due.IsZero() {
		return l.Tick
	}
	// A stamp can come a little before its tick, so rounding up never blames a tick that had a statement.
	return min(l.Tick, (due.UnixNano()+interval-1)/interval*interval)
}

func (c *Counters) note(l *pendingStatement, tick int64, certificate *cosign.Certificate, wall time.Time) {
	p := Publication{Number: l.Number, Signers: certificate.Aggregate.Signers.Count(), Changes: len(l.prints), tick: l.Tick}
	if l.Tick != 0 {
		sinceTick := func(t time.Time) float64 { return float64(t.Sub(time.Unix(0, tick)).Microseconds()) / 1000 }
		p.WaitMS = sinceTick(wall)
		if !l.committed.IsZero() && !l.signed.IsZero() {
			p.CommittedMS, p.SignedMS = sinceTick(l.committed), sinceTick(l.signed)
		}
		c.Waits.add(max(p.WaitMS, 0))
	}
	c.Published++
	// Only ever appended to, so a Status may share it.
	c.Recent = append(c.Recent[max(0, len(c.Recent)+1-recentPublications):], p)
}

func (r *Replica) orderOverdue() bool {
	return r.leading != nil && r.leading.orderBook.Waited(r.now) > EscrowTimeout
}

// overdue counts the changes that were queued over 3 s ago, and are in no statement yet. A batch takes
// longer than that by nature, so one of them does not count.
func (r *Replica) overdue() int {
	queued := r.inbox.TakenEarlier()
	if queued.Ballot != r.backlog.Feed {
		return 0
	}
	small, batches := 0, 0
	for _, c := range r.backlog.Waiting() {
		switch {
		case c.Seq > queued.Serial:
		case c.IsBatch():
			batches++
		default:
			small++
		}
	}
	return small + max(0, batches-1)
}

// Status returns the replica's state.
func (r *Replica) Status() Status {
	r.now = r.env.Clock.Now()
	ballot, unjudged := r.standby.Promised, 0
	if r.leading != nil {
		ballot, unjudged = r.leading.term.Ballot, r.leading.admission.gate.Unjudged()
	}
	return Status{
		Leading: r.leading != nil, Leader: r.leader(), Term: termOf(ballot), Serving: r.Serving(),
		Problem: r.problem(), Inquiring: r.leading == nil && r.claim != nil && !r.claim.IsHandDown(),
		Head: r.head.Number, Generation: r.head.Roster.Generation, Threshold: r.head.Roster.Threshold,
		Reachable: r.directory.Reachable(), Pending: len(r.pending), StalledMS: r.stalledFor().Milliseconds(),
		Backlog: r.backlog.Count, BacklogBytes: r.backlog.Bytes + r.backlog.StoredBytes, Overdue: r.overdue(), Unjudged: unjudged, Batch: r.batchProgress(),
		ClockOffsetMS: r.election.Poll.Offset().Milliseconds(), Evidence: len(r.Evidence()), SignaturesExpire: r.dnssec.watch.Expiry(), ZoneFault: r.dnssec.watch.Fault(),
		FullOverdue: r.full.Outdated(r.head.Number), OrderOverdue: r.orderOverdue(), Handover: r.obstacles(),
		Version: r.version.InUse(), MayLack: directory.MayLack(r.head.Roster), Versions: r.directory.Versions(),
		Replicas: r.Replicas(), Witnesses: r.root.Census(), Full: r.full.Summarize(r.head.Roster),
		Counters: r.counters, Tree: r.root.Counters(), Catchup: r.catchup.Status(),
	}
}
