package authority

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/store/ledger"
)

// issuer is a leader's state for making statements.
type issuer struct {
	ahead
	drafts []draft // proposed, and not yet on the chain
	tick   int64   // of the last draft
	seen   uint64  // the changes that had been taken by then
	begun  bool    // the first zone is on its way
}

type draft struct {
	tip     *ledger.Tip     // the log with this statement, which is proposed to Raft and not yet committed
	changes []*fsm.Change   // those that it takes, the batch first
	parts   []cosign.Digest // the segments that it names
}

// built returns the tip after s if this leader made s, so that it need not be
// worked out again.
func (g *leaderState) built(s *fsm.Statement) *ledger.Tip {
	if g == nil || len(g.drafts) == 0 || !bytes.Equal(g.drafts[0].tip.Bytes, s.Bytes) {
		return nil
	}
	tip := g.drafts[0].tip
	g.drafts = slices.Delete(g.drafts, 0, 1)
	return tip
}

// applied notes an entry that was committed in this term.
func (g *leaderState) applied(entry fsm.Entry) {
	switch e := entry.(type) {
	case *fsm.Change:
		g.proposed, g.proposedBytes = g.proposed[min(1, len(g.proposed)):], max(0, g.proposedBytes-len(e.Data))
	case *fsm.Abandon:
		g.ahead = ahead{}
		delete(g.dropping, e.Seq)
	case *fsm.Adopt:
		g.given = max(g.given, e.Number)
		if g.issuer = (issuer{}); e.Number == g.adopting {
			g.adopting = 0
		}
	}
}

// keepTime issues a statement if one is due, and sends ahead the changes of the next.
// A tick that has passed is due until the next: so a new leader makes up for it at once,
// and ticks merge while it must wait.
func (r *Replica) keepTime() {
	g, interval := r.leading, int64(r.config.Interval)
	wall := r.env.Clock.Wall().UnixNano()
	tick := wall - wall%interval
	r.due(r.env.Clock.Now().Add(time.Duration(tick + interval - wall)))
	if g.tick == 0 {
		g.tick = r.state.Tick
	}
	// Not "later than", or a leader whose clock was ahead would stop all that follow it.
	switch next := tick + interval; {
	case g.tick == tick:
		r.issueEarly(next, time.Duration(next-wall))
	case g.tick != next || len(g.drafts) == 0 && r.state.Last() <= r.head.Number:
		r.issue(tick)
	}
	r.cut(wall, tick+interval)
}

// issue proposes the statement of that tick, unless it has to wait.
func (r *Replica) issue(tick int64) {
	g, interval := r.leading, int64(r.config.Interval)
	top := r.top()
	g.drafts = slices.DeleteFunc(g.drafts, func(d draft) bool { return d.tip.Number <= top.Number })
	if top.Number < r.state.Last() || !g.foresees() {
		return
	}
	if len(g.drafts) > 0 {
		top = g.drafts[len(g.drafts)-1].tip
	}
	// The new roster signs nothing before it has seen the handover's certificate.
	if top.Number >= r.head.Number+cosign.Window || top.Roster.ID() != r.head.Roster.ID() {
		return
	}

	// Behind a statement that is overdue, or behind the first, which is a whole zone,
	// others would only queue. Each would lengthen the way back to being on time.
	if r.stalledFor() > restampEvery || top.Number > 0 && r.head.Number == 0 {
		return
	}

	handover, batchData := r.readyHandover()
	queue := r.queue()
	p := r.choose(queue, handover)
	if p.batch != nil {
		batchData = g.batchData
	} else if top.Number == 0 && len(r.zone) > 0 {
		r.begin()
		return
	} else if top.Number == 0 && r.noZone != nil {
		r.complain("the log has not begun after all: put back the first zone, and restart this replica", "error", r.noZone)
		return
	}
	batch, inline := p.batch, append(changesOf(p.segments), p.piggybacked...)
	inlineData, _ := queue.Join(inline)
	var tip *ledger.Tip
	var err error
	if prepared, ok := r.blobs.prepared(g.batchDigest); ok && batch != nil {
		tip, err = top.NextWith(prepared, inlineData, nil)
	} else {
		r.expectWork(len(batchData) + len(inlineData))
		tip, err = top.Next(batchData, inlineData, handover)
	}
	if err == nil {
		err = r.checkDraft(top, tip, slices.Concat(batch, inline))
	}
	if err != nil {
		r.complain("cannot make a statement", "error", err)
		g.tick = tick
		return
	}
	if !r.propose(&fsm.Issue{
		Number: tip.Number, Tick: tick, Bytes: tip.Bytes, Batch: fsm.Seqs(batch), Inline: fsm.Seqs(inline),
		Parts: p.parts(), Released: r.releasable(),
	}) {
		return
	}
	if g.tick != 0 && tick > g.tick {
		r.counters.MergedTicks += uint64(max(1, (tick-g.tick)/interval) - 1)
	}
	r.counters.Issued++
	g.drafts = append(g.drafts, draft{tip, slices.Concat(batch, inline), p.parts()})
	g.tick, g.seen = tick, r.state.Taken
	g.named(p)
}

// releasable returns the number up to which the replicated state may forget the statements. One that
// is forgotten can never be certified again, and a power cut takes what a ledger has not synced. So
// a certificate that came from a peer goes into the replicated log first. Where the ledger
// has only a later one, it is synced instead.
func (r *Replica) releasable() uint64 {
	for n := r.state.Released + 1; n <= r.matched; n++ {
		if r.state.Statement(n).Certificate != nil {
			continue
		}
		certificate, err := r.ledger.CertificateAt(n)
		if err == nil && !r.propose(&fsm.Certify{Number: n, Certificate: certificate}) || err != nil && r.syncLedger() != nil {
			return n - 1
		}
	}
	return r.matched
}

// queue returns the changes that no statement has taken. It includes those that are not
// committed yet: if a statement is ever committed, so are the entries before it.
func (r *Replica) queue() fsm.Queue {
	var taken [][]*fsm.Change
	top := r.top()
	for _, d := range r.leading.drafts {
		taken, top = append(taken, d.changes), d.tip
	}
	q := fsm.Queue{Changes: r.state.Foresee(r.leading.proposed), Load: r.blobs.get}.Without(taken...)
	// The gate has verified the zone after each change, and no other that their order could give.
	q.InOrder = !r.config.Policy.Off && (top.Number < r.state.Last() || zone.SealsOf(top.Snapshot).Any() || q.Signs())
	return q
}

// loadZone reads the first zone, if the log may still have to begin.
func (r *Replica) loadZone() (err error) {
	if r.config.Zone == nil || r.ledger.Head().Number > 0 {
		return nil
	}
	if r.zone, err = r.config.Zone(); errors.Is(err, fs.ErrNotExist) && (r.config.Rebuild || r.config.Later != nil) {
		r.noZone = err // its operator says that the log has begun
		return nil
	} else if err != nil {
		return fmt.Errorf("loading the zone: %w", err)
	}
	if err := r.config.Policy.CheckZone(r.env.Work, r.zone, r.env.Clock.Wall()); err != nil {
		return fmt.Errorf("the first zone: %w", err)
	}
	if len(r.zone) > cosign.MaxBatch {
		return fmt.Errorf("the first zone takes %d bytes, and the limit is %d", len(r.zone), cosign.MaxBatch)
	}
	return nil
}

// begin makes the first zone the first change.
func (r *Replica) begin() {
	if g := r.leading; !g.begun && len(r.state.Backlog) == 0 {
		g.begun = true
		r.submit(newSubmission(r.env.Work, r.zone, true, true), func(error) { g.begun = false })
	}
}
