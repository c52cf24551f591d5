// Package status puts what a node serves at /status into words for its operator.
//
// Begin at status.go. releases.go and shares.go are for the flags of those names, and page.go is a witness's status page.
package status

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/witness"
)

// A Summary is a node's status, in words.
type Summary struct {
	Evidence bool
	Troubles []string // each with what to do
	lines    []string
}

// Summarize reads the answer to GET /status.
func Summarize(data []byte) (*Summary, error) {
	var w node.WitnessStatus
	var r node.ReplicaStatus
	s := new(Summary)
	switch {
	case json.Unmarshal(data, &w) == nil && w.Role == "witness":
		s.witness(w)
	case json.Unmarshal(data, &r) == nil && r.Role == "authority":
		s.replica(r)
	default:
		return nil, errors.New("that is neither a witness nor a replica of this release")
	}
	return s, nil
}

// TroublesOf returns what needs attention on a replica.
func TroublesOf(r node.ReplicaStatus) []string {
	var s Summary
	s.replica(r)
	return s.Troubles
}

func (s *Summary) String() string {
	lines := append(slices.Clip(s.lines), "")
	for _, trouble := range s.Troubles {
		lines = append(lines, "! "+trouble)
	}
	if len(s.Troubles) == 0 {
		lines = append(lines, "All is well.")
	}
	var text strings.Builder
	for _, line := range lines {
		// The node may be a stranger's, and must not get to work the terminal.
		text.WriteString(strings.Map(printable, line) + "\n")
	}
	return text.String()
}

// Printable returns a stranger's text in a form that is safe for a terminal.
func Printable(text string) string { return strings.Map(printable, text) }

func printable(r rune) rune {
	if unicode.IsPrint(r) {
		return r
	}
	return '?'
}

func (s *Summary) line(label, format string, args ...any) {
	s.lines = append(s.lines, fmt.Sprintf("%-11s", label)+fmt.Sprintf(format, args...))
}

func (s *Summary) troubleIf(troubled bool, format string, args ...any) {
	if troubled {
		s.Troubles = append(s.Troubles, fmt.Sprintf(format, args...))
	}
}

// common adds what witnesses and replicas both say.
func (s *Summary) common(evidence int, clockOffset time.Duration, t transport.Stats) {
	switch offset := clockOffset.Round(time.Millisecond); {
	case offset > 0:
		s.line("clock", "%v ahead of other nodes'", offset)
	case offset < 0:
		s.line("clock", "%v behind other nodes'", -offset)
	default:
		s.line("clock", "not known to be off")
	}
	s.line("network", "%d peers, %.1f MB sent, %.1f MB received", t.Peers, float64(t.BytesSent)/1e6, float64(t.BytesReceived)/1e6)
	s.Evidence = evidence > 0
	s.troubleIf(s.Evidence, `THERE IS PROOF THAT THE AUTHORITY'S KEY HAS CHEATED. Save this node's /evidence, and check it with "halden verify".`)
	s.troubleIf(clockOffset.Abs() > 2*time.Second, "The clock is off: check that it is synchronized.")
}

// history says what a node holds of the log, and what it is fetching.
func (s *Summary) history(d node.DiskStatus, c catchup.Status) {
	s.line("history", "from statement %d, in %.2f GB; %.1f GB are free", d.Oldest, float64(d.Bytes)/1e9, float64(d.Free)/1e9)
	if d.Share > 0 && d.Oldest > 1 {
		s.line("share", "about %.0f%% of the older statements", 100*d.Share)
	}
	if missing := max(c.MissingStatements, c.MissingCertificates); missing > 0 {
		s.line("filling", "up to %d old statements have yet to be fetched", missing)
		s.troubleIf(d.Cramped, "The disk has too little room for the witness to fetch its share of the old statements: make room.")
	}
	if c.Fetching >= 1e6 {
		s.line("fetching", "%d of about %d MB have come", c.Fetched/1e6, c.Fetching/1e6)
	}
}

var advice = map[witness.Refusal]string{
	witness.Starting:   "it must first hear from other witnesses. If that lasts, check that UDP gets in and out, and that a threshold of them have reached the replicas",
	witness.CatchingUp: "it is fetching the log, and will sign when it has",
	witness.SittingOut: "it may have forgotten what it signed, and waits for a few statements to pass",
	witness.NotListed:  "the roster in office does not have its name and key",
	witness.DiskFailed: "free some space, or replace the disk",
}

func (s *Summary) witness(w node.WitnessStatus) {
	s.line("witness", "%s", w.Name)
	s.line("release", "%s", describe(w.Release))
	s.line("head", "statement %d, roster %d", w.Head, w.Generation)
	s.line("signed", "up to %d; %d pieces since the start", w.HighestSigned, w.Signed)
	if c := w.Counted; c != nil {
		s.line("counted", "in %d of the last hour's %d full certificates, said the leader %v ago", c.Signed, c.Certificates, w.CountedAge.Round(time.Second))
		s.troubleIf(!w.IsCounted(), "It is not known to be in the full certificates: it had missed the last %d. If it signs, its pieces are lost or over a second late, or the leader cannot be heard.", c.Missed)
	} else {
		s.line("counted", "not known yet: the leader says so once a minute")
	}
	var refusals []string
	for _, reason := range slices.Sorted(maps.Keys(w.Refusals)) {
		refusals = append(refusals, fmt.Sprint(w.Refusals[reason], " ", reason))
	}
	s.line("refused", "%s", cmp.Or(strings.Join(refusals, ", "), "nothing"))
	if w.Syncs > 0 {
		const precision = 10 * time.Microsecond
		s.line("disk", "a sync takes %v, at worst %v", (w.SyncTime / time.Duration(w.Syncs)).Round(precision), w.SlowestSync.Round(precision))
	}
	s.history(w.Disk, w.Catchup)
	s.deputy(w.Report)
	s.common(w.Evidence, w.ClockOffset, w.Transport)
	s.troubleIf(w.Obstacle != "", "It cannot sign (%s): %s.", w.Obstacle, cmp.Or(advice[w.Obstacle], "see its log"))
	s.troubleIf(w.Forgetful, "It may have lost drafts or orders, so it keeps none and answers no claim: a leader readmits it within seconds, once the log moves.")
	s.troubleIf(!w.Serving, "It serves no readers, for it has not caught up with the log.")
	isStranger := w.Obstacle == witness.NotListed // nodes answer only those whom a roster lists
	s.troubleIf(w.CutOff && isStranger, `No other node answers it, and none will until the authority proposes a roster that lists it. If that has happened, run "halden doctor".`)
	s.troubleIf(w.CutOff && !isStranger, "It has heard no other node for over 20 s, and may be far behind: check that UDP gets in and out.")
	s.troubleIf(w.Stopped && !w.CutOff, "It has had no new statement for over 20 s: the log has stopped, or does not reach this witness.")
	s.troubleIf(w.Trouble != "", "The disk says: %s", w.Trouble)
	s.troubleIf(w.Alarm, "A statement has had no certificate for %v: the network has stalled, or this witness is cut off from it.", w.PendingFor.Round(time.Second))
}

// batchOverdue is several times what the largest change takes to reach the witnesses.
const batchOverdue = 5 * time.Minute

// A witness with no room, or no free inode, can still sign, so the margin does not show it.
const checkDisks = `run "halden status" on some witnesses: their disks may be full.`

func (s *Summary) replica(r node.ReplicaStatus) {
	role := "a standby"
	if r.Leading {
		role = "the leader"
	}
	s.line("replica", "%s, %s under ballot %d", strings.TrimPrefix(string(r.Name), "@"), role, r.Term)
	s.line("head", "statement %d, roster %d; %d pending, %d changes waiting", r.Head, r.Generation, r.Pending, r.Backlog)
	if r.Unjudged > 0 {
		s.line("gate", "%d changes are being checked, or wait their turn; a zone that is signed anew takes minutes", r.Unjudged)
	}
	if b := r.Batch; b != nil {
		s.line("batch", "%.1f MB; %.0f%% has reached the witnesses, and %d have applied it", float64(b.Bytes)/1e6, 100*b.Arrived, b.Kept)
		s.troubleIf(b.WaitedMS > batchOverdue.Milliseconds(), "A large change has waited %d s for the witnesses. If it has reached them, "+checkDisks, b.WaitedMS/1000)
	}
	var waits []float64
	for _, p := range r.Counters.Recent {
		if p.WaitMS > 0 {
			waits = append(waits, p.WaitMS)
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		s.line("wait", "median %.0f ms, worst %.0f ms of the last %d", waits[len(waits)/2], waits[len(waits)-1], len(waits))
	}
	margin := r.Witnesses.Able - r.Threshold
	if r.Leading {
		states := r.Witnesses.States
		s.line("margin", "%+d: %d witnesses can sign, and it takes %d", margin, r.Witnesses.Able, r.Threshold)
		s.line("witnesses", "%d signed, %d answered after the threshold, %d absent, %d caught lying",
			states[tree.Signed], states[tree.Late], states[tree.Absent], states[tree.Lying])
		s.line("tree", "%d relays replaced in %d rounds", r.Tree.RelaysRelieved, r.Tree.Rounds)
	} else {
		s.line("margin", "known only to a leader. Within the last minute, %d witnesses said that they can sign, and it takes %d", r.Witnesses.Able, r.Threshold)
		s.line("leader", "%s", cmp.Or(strings.TrimPrefix(string(r.Leader), "@"), "none"))
	}
	if p := r.Primary; p != nil {
		s.line("primary", "serial %d; the log is up to %d s behind it", p.Serial, p.BehindMS/1000)
		s.troubleIf(p.Problem != "", "The hidden primary is not followed as it should be: %s.", p.Problem)
	}
	s.full(r.Full)
	s.versions(r.Status)
	s.history(r.Disk, r.Catchup)
	s.handover(r.Handover)
	s.common(r.Evidence, time.Duration(r.ClockOffsetMS)*time.Millisecond, r.Transport)
	s.troubleIf(r.Leader == "", "There is no leader: it takes one replica that a threshold of witnesses answer.")
	s.troubleIf(!r.Serving, "It serves no readers, for it has not caught up or is no member. If all replicas say so, the log has stopped: see their logs.")
	s.troubleIf(r.StalledMS > 3000, "Statement %d has waited %d s.", r.Head+1, r.StalledMS/1000)
	s.troubleIf(r.Overdue > 0, "Changes are falling behind: %d of the %d that wait have done so for over 3 s. They come faster than they reach the witnesses, or wait behind a large one.", r.Overdue, r.Backlog)
	expiry := zone.ExpiryWarning(r.SignaturesExpire, time.Now())
	s.troubleIf(expiry != "", "In the published zone, %s.", expiry)
	s.troubleIf(r.ZoneFault != "", "The published zone does not verify: %s. Send the signer's whole zone.", r.ZoneFault)
	s.troubleIf(r.FullOverdue, "Full certificates are overdue, so clients with a policy stand still. If all replicas say so, "+checkDisks)
	s.troubleIf(r.OrderOverdue, "An order is not yet safe, for too few witnesses keep it. If enough can sign, "+checkDisks)
	s.troubleIf(margin < 0, "Too few witnesses can sign: the status page shows which are absent.")
	s.troubleIf(margin == 0, "There is no margin: the log stops if one more witness does. The status page shows which are absent.")
	s.troubleIf(r.Problem != "", "This replica should not lead: %s.", r.Problem)
	for _, other := range r.Replicas {
		s.troubleIf(!other.InTouch, "The replica %s is out of touch: start it, or check the way there.", other.Address)
	}
}
