package authority

import (
	"cmp"
	"slices"

	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A log that lacks a stamped statement has lost committed entries. What waits in it may have been published
// or refused since. None of it is confirmed, so it is dropped, and its senders send it again.
//
// A log that only lacks a draft may have lost nothing: a leader lodges before it commits. The draft is not published,
// so no refusal has become final by it. But it alters the zone by which the waiting changes were judged, so they are judged again.

// A retrial is that work, in the background.
type retrial struct {
	job     *disk.Job
	waiting []*fsm.Change // in the order in which they were judged
	wrong   []*fsm.Change // those that the gate would refuse now; it belongs to the job
}

func (t *retrial) waits() bool { return t != nil && !t.job.Done() }

// wrongAfter returns the changes that cannot follow o, once that is known. e adopts o, which makes the zone after of before.
func (r *Replica) wrongAfter(o *report, e *fsm.Adopt, before, after *snapshot.Snapshot) (wrong []*fsm.Change, known bool) {
	if !r.leading.foresees() {
		return nil, false
	}
	waiting := slices.DeleteFunc(slices.Concat(r.replacedBy(e), r.state.Foresee(r.leading.proposed)), func(c *fsm.Change) bool { return c.Seq == 0 })
	slices.SortFunc(waiting, func(a, b *fsm.Change) int { return cmp.Compare(a.Seq, b.Seq) })
	if o.ballot == stamped || o.number <= r.known {
		return waiting, true
	}
	inDraft := map[fsm.Fingerprint]bool{}
	for _, f := range e.Fingerprints {
		inDraft[f] = true
	}
	taken := slices.DeleteFunc(slices.Clone(waiting), func(c *fsm.Change) bool { return !inDraft[c.Fingerprint] })
	if len(taken) == len(waiting) || e.Number > r.state.Last() && len(taken) == len(inDraft) && r.queue().MayGoFirst(taken) {
		return nil, true // none is left, or this log could have made the same statement
	}
	if o.retrial != nil && slices.Equal(o.retrial.waiting, waiting) {
		return o.retrial.wrong, true
	}
	data := map[*fsm.Change][]byte{}
	for _, c := range waiting {
		if data[c] = (gated{r}).Data(c); data[c] == nil {
			return nil, false // see [Replica.tendBlobs]
		}
	}
	t, policy := &retrial{waiting: waiting}, r.config.Policy
	t.job, o.retrial = r.config.FS.Background(func() { t.run(policy, data, inDraft, before, after) }), t
	r.again()
	return nil, false
}

// run follows two zones: the one by which each change was judged, and the one that it will meet.
func (t *retrial) run(policy gate.Policy, data map[*fsm.Change][]byte, inDraft map[fsm.Fingerprint]bool, judged, met *snapshot.Snapshot) {
	usedKeys := map[[16]byte]bool{}
	for f := range inDraft {
		usedKeys[f.ID] = true
	}
	for _, c := range t.waiting {
		own := policy
		own.Off = own.Off || c.Force
		switch {
		case inDraft[c.Fingerprint]:
		case !usedKeys[c.ID] && (met.Root() == judged.Root() || c.FitsAnyZone() && own.Check(met, data[c]) == nil && !putsBack(met, applied(met, data[c]))):
			met = applied(met, data[c])
		default:
			t.wrong = append(t.wrong, c)
		}
		judged = applied(judged, data[c])
	}
}

// applied returns s after a change, or as it is if that does not apply.
func applied(s *snapshot.Snapshot, change []byte) *snapshot.Snapshot {
	if next, err := s.Apply(change); err == nil {
		return next
	}
	return s
}
