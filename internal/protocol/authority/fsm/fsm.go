// Package fsm is the state machine that the authority's replicas agree on: the changes
// that wait, the statements that are not yet published, and what became of recent
// changes. It is a pure function of the replicated log's entries.
//
// The published log itself is not here but in each replica's ledger, so the
// state stays small however long the history grows.
//
// Begin at [State.Apply]. entry.go has the entries, and choose.go picks the changes
// of a statement.
package fsm

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/snapshot"
)

// Retention is how many published changes the state remembers. In a busy zone each
// replica remembers more, from [State.Evict].
const Retention = 1 << 16

// A State is the replicated state. Only its methods may change it.
type State struct {
	Backlog []*Change // in the order in which they were taken
	Taken   uint64    // counts all changes ever taken
	// InlineBytes and StoredBytes are the size of the backlog.
	InlineBytes, StoredBytes int

	Released uint64       // statements up to this one are published
	Open     []*Statement // those that follow
	Tick     int64        // of the last statement, in Unix nanoseconds

	// Revision counts the changes to the fields below, so that a delayed copy of
	// an operator's request cannot undo a later one.
	Revision  uint64
	Replicas  []core.Peer // empty until it is first changed
	Proposed  *Proposed   // the next roster; nil unless one waits for approval
	Approvals []Approve   // of Proposed, by witness
	Serial    Serial      // the highest that a change has taken
	Tokens    []*Token    // oldest first
	// HistoryAbandoned is set by an [AbandonHistory], for as long as Proposed stays the same.
	HistoryAbandoned bool

	Average  Average  // as the last change set it
	refusals refusals // the gate's recent ones

	receipts map[[16]byte]receipt // by ID: every change in Backlog and Open, and the last [Retention] that were published
	released [][16]byte           // the receipts that may be forgotten, oldest first
	evicted  []Receipt            // those that have been, since the last call of [State.Evict]; not replicated
}

// A Receipt says which statement published a change.
type Receipt struct {
	Fingerprint
	Number uint64
}

// Evict returns the receipts that the state has let go since the last call.
func (st *State) Evict() (evicted []Receipt) {
	evicted, st.evicted = st.evicted, nil
	return evicted
}

// Evicted returns the last statement of whose receipts the state may have let some go, or 0.
func (st *State) Evicted() uint64 {
	if len(st.released) < Retention {
		return 0
	}
	return st.receipts[st.released[0]].number
}

// A Fingerprint tells a repeated change from another with the same ID.
type Fingerprint struct {
	ID  [16]byte // from the submitter's key
	Sum [16]byte // the first half of the SHA-256 of the whole change
}

// FingerprintOf returns the fingerprint of an encoded change.
func FingerprintOf(data []byte) Fingerprint {
	sum := sha256.Sum256(data)
	return Fingerprint{[16]byte(data), [16]byte(sum[:])}
}

type receipt struct {
	sum    [16]byte // as in the change's [Fingerprint]
	number uint64   // of its statement; 0 while it is in the backlog
}

// A Statement is committed, and so is the only one that its number will have.
type Statement struct {
	Number uint64 // one more than that of the one before
	Bytes  []byte // as signed
	Tick   int64  // 0 if it was adopted
	// Batch and Inline make up its payload. If it was adopted they only list what
	// is in it, and the bytes have to be found by their digests.
	Batch, Inline []*Change
	Parts         []cosign.Digest // the segments with which Inline begins
	Certificate   []byte          // nil until a [Certify] is applied
}

// New returns the state before any entry.
func New() *State { return &State{receipts: map[[16]byte]receipt{}} }

// Last returns the number of the last statement.
func (st *State) Last() uint64 { return st.Released + uint64(len(st.Open)) }

// Statement returns statement n if it is open, or nil.
func (st *State) Statement(n uint64) *Statement {
	if n <= st.Released || n > st.Last() {
		return nil
	}
	return st.Open[n-st.Released-1]
}

// Receipt returns a change's sum and the number of its statement, 0 if it waits.
func (st *State) Receipt(id [16]byte) (sum [16]byte, number uint64, known bool) {
	r, known := st.receipts[id]
	return r.sum, r.number, known
}

// Apply takes the next entry, and returns the statements that it shows to be
// published. An entry that is repeated, or that events have overtaken, does nothing.
func (st *State) Apply(entry Entry) (released []*Statement) {
	switch e := entry.(type) {
	case *Change:
		if _, known := st.receipts[e.ID]; !known {
			st.Taken++
			e.Seq, st.receipts[e.ID] = st.Taken, receipt{sum: e.Sum}
			st.Backlog = append(st.Backlog, e)
			st.count(e, 1)
			st.Average = cmp.Or(e.Average, st.Average)
		}
	case *SetToken:
		st.setToken(e)
	case *SetSerial:
		st.setSerial(e)
	case *Refuse:
		st.refusals.add(e, st.Tick)
	case *Issue:
		st.issue(e)
		return st.release(e.Released)
	case *Certify:
		if s := st.Statement(e.Number); s != nil && s.Certificate == nil {
			s.Certificate = e.Certificate
		}
	case *Adopt:
		return st.adopt(e)
	case *Abandon:
		st.take(func(c *Change) bool { return c.Seq == e.Seq }, 0)
	case *SetReplicas:
		if e.Revision == st.Revision && len(e.Replicas) > 0 {
			st.Revision, st.Replicas = st.Revision+1, e.Replicas
		}
	case *Proposed:
		if e.Revision == st.Revision {
			st.Revision, st.Proposed, st.Approvals, st.HistoryAbandoned = st.Revision+1, e, nil, false
			if e.File.Size == 0 {
				st.Proposed = nil
			}
		}
	case *AbandonHistory:
		st.abandonHistory(e)
	case *Approve:
		if i, found := st.approval(e.Witness); !found && st.Proposed != nil && st.Proposed.Roster == e.Roster {
			st.Approvals = slices.Insert(st.Approvals, i, *e)
		}
	}
	return nil
}

// Foresee returns the backlog as it will be once changes have been applied, if no
// other change and no [Adopt] comes before them. It gives them their Seq.
func (st *State) Foresee(changes []*Change) []*Change {
	backlog, seen := slices.Clip(st.Backlog), map[[16]byte]bool{}
	for _, c := range changes {
		if _, known := st.receipts[c.ID]; !known && !seen[c.ID] {
			seen[c.ID] = true
			c.Seq, backlog = st.Taken+uint64(len(seen)), append(backlog, c)
		}
	}
	return backlog
}

// Approved reports whether the operator of a witness has approved the proposed roster.
func (st *State) Approved(witness int) bool {
	_, found := st.approval(witness)
	return found
}

func (st *State) approval(witness int) (int, bool) {
	return slices.BinarySearchFunc(st.Approvals, witness, func(e Approve, w int) int { return cmp.Compare(e.Witness, w) })
}

func (st *State) count(c *Change, sign int) {
	st.InlineBytes += sign * len(c.Data)
	st.StoredBytes += sign * c.Stored.Size
}

// take moves changes from the backlog to statement number, or if that is 0, forgets them.
func (st *State) take(chosen func(*Change) bool, number uint64) (taken []*Change) {
	st.Backlog = slices.DeleteFunc(st.Backlog, func(c *Change) bool {
		if !chosen(c) {
			return false
		}
		taken, st.receipts[c.ID] = append(taken, c), receipt{c.Sum, number}
		if st.count(c, -1); number == 0 {
			delete(st.receipts, c.ID)
		}
		return true
	})
	return taken
}

func (st *State) issue(e *Issue) {
	if e.Number != st.Last()+1 {
		return
	}
	inOrder := func(seqs []uint64) []*Change {
		place := make(map[uint64]int, len(seqs))
		for i, seq := range seqs {
			place[seq] = i + 1
		}
		changes := st.take(func(c *Change) bool { return place[c.Seq] > 0 }, e.Number)
		slices.SortFunc(changes, func(a, b *Change) int { return place[a.Seq] - place[b.Seq] })
		return changes
	}
	st.Tick, st.Open = e.Tick, append(st.Open, &Statement{
		Number: e.Number, Bytes: e.Bytes, Tick: e.Tick, Batch: inOrder(e.Batch), Inline: inOrder(e.Inline), Parts: e.Parts,
	})
}

func (st *State) release(number uint64) []*Statement {
	number = min(number, st.Last())
	if number <= st.Released {
		return nil
	}
	released := st.Open[:number-st.Released]
	st.Released, st.Open = number, st.Open[len(released):]
	for _, s := range released {
		for _, c := range slices.Concat(s.Batch, s.Inline) {
			st.released = append(st.released, c.ID)
		}
		if st.Proposed == nil {
			continue
		}
		if parsed, err := cosign.ParseStatement(s.Bytes); err == nil && parsed.Handover != nil && parsed.Roster == st.Proposed.From {
			st.Revision, st.Proposed, st.Approvals, st.HistoryAbandoned = st.Revision+1, nil, nil, false
		}
	}
	for ; len(st.released) > Retention; st.released = st.released[1:] {
		id := st.released[0]
		st.evicted = append(st.evicted, Receipt{Fingerprint{id, st.receipts[id].sum}, st.receipts[id].number})
		delete(st.receipts, id)
	}
	return released
}

func (st *State) adopt(e *Adopt) (released []*Statement) {
	if e.Number <= st.Released || e.Number > st.Last()+1 && !e.Published {
		return nil
	}
	if e.Number > st.Last()+1 {
		st.release(st.Last())
		st.Released = e.Number - 1
	}
	if s := st.Statement(e.Number); s == nil || !bytes.Equal(s.Bytes, e.Bytes) {
		st.retract(e.Number)
		keys, listed := map[[16]byte]bool{}, map[Fingerprint]bool{}
		for _, m := range e.Fingerprints {
			keys[m.ID], listed[m] = true, true
		}
		// A waiting change whose key the statement has for another change is forgotten.
		st.take(func(c *Change) bool { return keys[c.ID] && !listed[c.Fingerprint] }, 0)
		s = &Statement{Number: e.Number, Bytes: e.Bytes, Inline: st.take(func(c *Change) bool { return keys[c.ID] }, e.Number)}
		for _, m := range e.Fingerprints {
			if _, known := st.receipts[m.ID]; !known {
				s.Inline, st.receipts[m.ID] = append(s.Inline, &Change{Fingerprint: m}), receipt{m.Sum, e.Number}
			}
		}
		st.Open = append(st.Open, s)
	}
	if e.Published {
		return st.release(e.Number)
	}
	return nil
}

// retract drops the statements from number on, and returns their changes to the backlog.
func (st *State) retract(number uint64) {
	kept := number - st.Released - 1
	for _, s := range st.Open[kept:] {
		for _, c := range slices.Concat(s.Batch, s.Inline) {
			if delete(st.receipts, c.ID); c.Seq != 0 {
				st.Backlog, st.receipts[c.ID] = append(st.Backlog, c), receipt{sum: c.Sum}
				st.count(c, 1)
			}
		}
	}
	st.Open = slices.Clip(st.Open[:kept])
	slices.SortFunc(st.Backlog, func(a, b *Change) int { return cmp.Compare(a.Seq, b.Seq) })
}

// Fingerprints returns the fingerprints of a list of encoded changes.
func Fingerprints(data []byte) ([]Fingerprint, error) {
	changes, err := snapshot.ParseChanges(data)
	fingerprints := make([]Fingerprint, len(changes))
	for i, c := range changes {
		fingerprints[i] = FingerprintOf(snapshot.AppendChange(nil, c))
	}
	return fingerprints, err
}
