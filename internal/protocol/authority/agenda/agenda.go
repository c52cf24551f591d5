// Package agenda is what the authority's replicas agree on: the changes that
// wait, the statements that are not yet published, and what became of recent
// changes. It is a pure function of the replicated log's entries.
//
// The published log itself is not here but in each replica's ledger, so an
// agenda stays small however long the history grows.
package agenda

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/snapshot"
)

// Retention is how many published changes are remembered. A change that is sent
// again after that many others have been published is made again.
const Retention = 1 << 16

// An Agenda is the replicated state. Only its methods may change it.
type Agenda struct {
	Backlog []*Change // in order of acknowledgement
	Taken   uint64    // counts all changes ever acknowledged
	// InlineBytes and StoredBytes are the size of the backlog.
	InlineBytes, StoredBytes int

	Released uint64       // statements up to this one are published
	Open     []*Statement // those that follow
	Tick     int64        // of the last statement, in Unix nanoseconds

	// Revision counts the changes to the fields below, so that a delayed copy of
	// an operator's request cannot undo a later one.
	Revision  uint64
	Replicas  []core.Peer // empty until it is first changed
	Proposed  *Proposed
	Approvals []Approve // of Proposed, by witness
	Tokens    []*Token  // oldest first

	Average  Average // as the last change set it
	refusals refusals

	receipts map[[16]byte]receipt
	released [][16]byte // the receipts that may be forgotten, oldest first
}

// A Mark tells a repeated change from another with the same ID.
type Mark struct{ ID, Sum [16]byte }

// MarkOf returns the mark of an encoded change.
func MarkOf(data []byte) Mark {
	sum := sha256.Sum256(data)
	return Mark{[16]byte(data), [16]byte(sum[:])}
}

type receipt struct {
	sum    [16]byte
	number uint64
}

// A Statement is committed, and so is the only one that its number will have.
type Statement struct {
	Number uint64
	Bytes  []byte
	Tick   int64 // 0 if it was adopted
	// Batch and Inline make up its payload. If it was adopted they only list what
	// is in it, and the bytes have to be found by their digests.
	Batch, Inline []*Change
	Parts         []cosign.Digest // the segments with which Inline begins
	Certificate   []byte
}

// New returns the agenda before any entry.
func New() *Agenda { return &Agenda{receipts: map[[16]byte]receipt{}} }

// Last returns the number of the last statement.
func (a *Agenda) Last() uint64 { return a.Released + uint64(len(a.Open)) }

// Statement returns statement n if it is open, or nil.
func (a *Agenda) Statement(n uint64) *Statement {
	if n <= a.Released || n > a.Last() {
		return nil
	}
	return a.Open[n-a.Released-1]
}

// Receipt returns a change's sum and the number of its statement, 0 if it waits.
func (a *Agenda) Receipt(id [16]byte) (sum [16]byte, number uint64, known bool) {
	r, known := a.receipts[id]
	return r.sum, r.number, known
}

// Apply takes the next entry, and returns the statements that it shows to be
// published. An entry that is repeated, or that events have overtaken, does nothing.
func (a *Agenda) Apply(entry Entry) (released []*Statement) {
	switch e := entry.(type) {
	case *Change:
		if _, known := a.receipts[e.ID]; !known {
			a.Taken++
			e.Seq, a.receipts[e.ID] = a.Taken, receipt{sum: e.Sum}
			a.Backlog = append(a.Backlog, e)
			a.count(e, 1)
			a.Average = cmp.Or(e.Average, a.Average)
		}
	case *SetToken:
		a.setToken(e)
	case *Refuse:
		a.refusals.add(e, a.Tick)
	case *Issue:
		a.issue(e)
		return a.release(e.Released)
	case *Certify:
		if s := a.Statement(e.Number); s != nil && s.Certificate == nil {
			s.Certificate = e.Certificate
		}
	case *Adopt:
		return a.adopt(e)
	case *Abandon:
		a.take(func(c *Change) bool { return c.Seq == e.Seq }, 0)
	case *SetReplicas:
		if e.Revision == a.Revision && len(e.Replicas) > 0 {
			a.Revision, a.Replicas = a.Revision+1, e.Replicas
		}
	case *Proposed:
		if e.Revision == a.Revision {
			a.Revision, a.Proposed, a.Approvals = a.Revision+1, e, nil
			if e.File.Size == 0 {
				a.Proposed = nil
			}
		}
	case *Approve:
		if i, found := a.approval(e.Witness); !found && a.Proposed != nil && a.Proposed.Roster == e.Roster {
			a.Approvals = slices.Insert(a.Approvals, i, *e)
		}
	}
	return nil
}

// Foresee returns the backlog as it will be once changes have been applied, if no
// other change and no [Adopt] comes before them. It gives them their Seq.
func (a *Agenda) Foresee(changes []*Change) []*Change {
	backlog, seen := slices.Clip(a.Backlog), map[[16]byte]bool{}
	for _, c := range changes {
		if _, known := a.receipts[c.ID]; !known && !seen[c.ID] {
			seen[c.ID] = true
			c.Seq, backlog = a.Taken+uint64(len(seen)), append(backlog, c)
		}
	}
	return backlog
}

// Approved reports whether the operator of a witness has approved the proposed roster.
func (a *Agenda) Approved(witness int) bool {
	_, found := a.approval(witness)
	return found
}

func (a *Agenda) approval(witness int) (int, bool) {
	return slices.BinarySearchFunc(a.Approvals, witness, func(e Approve, w int) int { return cmp.Compare(e.Witness, w) })
}

func (a *Agenda) count(c *Change, sign int) {
	a.InlineBytes += sign * len(c.Data)
	a.StoredBytes += sign * c.Stored.Size
}

// take moves changes from the backlog to statement number, or if that is 0, forgets them.
func (a *Agenda) take(chosen func(*Change) bool, number uint64) (taken []*Change) {
	a.Backlog = slices.DeleteFunc(a.Backlog, func(c *Change) bool {
		if !chosen(c) {
			return false
		}
		taken, a.receipts[c.ID] = append(taken, c), receipt{c.Sum, number}
		if a.count(c, -1); number == 0 {
			delete(a.receipts, c.ID)
		}
		return true
	})
	return taken
}

func (a *Agenda) issue(e *Issue) {
	if e.Number != a.Last()+1 {
		return
	}
	inOrder := func(seqs []uint64) []*Change {
		place := make(map[uint64]int, len(seqs))
		for i, seq := range seqs {
			place[seq] = i + 1
		}
		changes := a.take(func(c *Change) bool { return place[c.Seq] > 0 }, e.Number)
		slices.SortFunc(changes, func(a, b *Change) int { return place[a.Seq] - place[b.Seq] })
		return changes
	}
	a.Tick, a.Open = e.Tick, append(a.Open, &Statement{
		Number: e.Number, Bytes: e.Bytes, Tick: e.Tick, Batch: inOrder(e.Batch), Inline: inOrder(e.Inline), Parts: e.Parts,
	})
}

func (a *Agenda) release(number uint64) []*Statement {
	number = min(number, a.Last())
	if number <= a.Released {
		return nil
	}
	released := a.Open[:number-a.Released]
	a.Released, a.Open = number, a.Open[len(released):]
	for _, s := range released {
		for _, c := range slices.Concat(s.Batch, s.Inline) {
			a.released = append(a.released, c.ID)
		}
		if a.Proposed == nil {
			continue
		}
		if parsed, err := cosign.ParseStatement(s.Bytes); err == nil && parsed.Handover != nil && parsed.Roster == a.Proposed.From {
			a.Revision, a.Proposed, a.Approvals = a.Revision+1, nil, nil
		}
	}
	for ; len(a.released) > Retention; a.released = a.released[1:] {
		delete(a.receipts, a.released[0])
	}
	return released
}

func (a *Agenda) adopt(e *Adopt) (released []*Statement) {
	if e.Number <= a.Released || e.Number > a.Last()+1 && !e.Published {
		return nil
	}
	if e.Number > a.Last()+1 {
		a.release(a.Last())
		a.Released = e.Number - 1
	}
	if s := a.Statement(e.Number); s == nil || !bytes.Equal(s.Bytes, e.Bytes) {
		a.retract(e.Number)
		marked := map[[16]byte]bool{}
		for _, m := range e.Marks {
			marked[m.ID] = true
		}
		s = &Statement{Number: e.Number, Bytes: e.Bytes, Inline: a.take(func(c *Change) bool { return marked[c.ID] }, e.Number)}
		for _, m := range e.Marks {
			if _, known := a.receipts[m.ID]; !known {
				s.Inline, a.receipts[m.ID] = append(s.Inline, &Change{Mark: m}), receipt{m.Sum, e.Number}
			}
		}
		a.Open = append(a.Open, s)
	}
	if e.Published {
		return a.release(e.Number)
	}
	return nil
}

// retract drops the statements from number on, and returns their changes to the backlog.
func (a *Agenda) retract(number uint64) {
	kept := number - a.Released - 1
	for _, s := range a.Open[kept:] {
		for _, c := range slices.Concat(s.Batch, s.Inline) {
			if delete(a.receipts, c.ID); c.Seq != 0 {
				a.Backlog, a.receipts[c.ID] = append(a.Backlog, c), receipt{sum: c.Sum}
				a.count(c, 1)
			}
		}
	}
	a.Open = slices.Clip(a.Open[:kept])
	slices.SortFunc(a.Backlog, func(a, b *Change) int { return cmp.Compare(a.Seq, b.Seq) })
}

// Marks returns the marks of a list of encoded changes.
func Marks(data []byte) ([]Mark, error) {
	changes, err := snapshot.ParseChanges(data)
	marks := make([]Mark, len(changes))
	for i, c := range changes {
		marks[i] = MarkOf(snapshot.AppendChange(nil, c))
	}
	return marks, err
}
