package authority

import (
	"bytes"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// To be committed is not enough for a stamp. Lost or old disks can make the replicas forget a committed
// statement, and if the few who saw its stamp are silent, they would stamp another at that number.
//
// So no stamp leaves until its statement is lodged: so many witnesses keep it as a draft, with its payload, that any
// inquiry hears an honest one. And no later leader has asked them already: they say so, or else a barrier shows that there is none.
const (
	// lodgePanel witnesses are drawn for each statement, or all of a smaller roster.
	lodgePanel = 400
	// The first three asks are lodgeEvery apart, and together reach 99 in 100 on the worst able paths. Later gaps are up to four times that.
	lodgeEvery = 60 * time.Millisecond
	// lodgeOverdue is when those who have yet to keep a draft are shown as absent.
	lodgeOverdue = 2 * time.Second
)

// lodger is a leader's state for lodging statements.
type lodger struct {
	ballot     int64         // see [Replica.ballot]; 0 until it is needed
	contesting bool          // see [Replica.proposeContest]
	lodgings   []*lodging    // of the statements that are not safe yet, oldest first
	lastTook   time.Duration // by the last lodging that was done
}

// A lodging is a leader's progress with one draft.
type lodging struct {
	wire.Draft
	number uint64    // of its statement
	askAt  time.Time // when the panel is next asked
	began  time.Time // when it first was; zero until the draft has been signed

	panel   []int         // those whose word counts, by index in the roster; nil before the first ask
	asked   int           // how often it has been asked
	chased  cosign.Set    // the witnesses that have had to be asked again
	keepers cosign.Set    // the witnesses that have said that they keep the draft
	inTime  cosign.Set    // those of them that had answered no inquiry of a later term
	barrier *fsm.Approve  // proposed once enough keep it, if too few of those were in time; or nil
	done    bool          // every later leader's inquiry will find it
	took    time.Duration // from began until the last keeper that answered by itself. Only if that is long are the paths slow

	couriers int             // how many have been sent: see couriers.go
	carried  map[errand]bool // the answers that they have yet to bring
}

// keepersNeeded returns how many of a panel must keep a draft. A quarter of the roster may lie, and an
// inquiry may miss all beyond a threshold. It takes more than those: 12 of 20, with a threshold of 14. Where the panel is
// drawn from more, it takes 4.75 standard deviations more: 263 of 400, which 1,100 of 2,000 are one time in a million.
func keepersNeeded(roster *cosign.Roster, panel int) int {
	n := len(roster.Witnesses)
	lost := n/4 + n - roster.Threshold
	share := float64(lost) / float64(n)
	luck := 4.75 * math.Sqrt(float64(panel)*share*(1-share)*float64(n-panel)/float64(n))
	return min(panel*lost/n+int(math.Ceil(luck))+1, panel*roster.Threshold/n)
}

// mayStamp reports whether l is lodged, and otherwise sees to it. A stamp names the whole log,
// so its lodging counts only if the statements before are safe.
func (r *Replica) mayStamp(l *pendingStatement, earlierAreSafe bool) bool {
	if l.safe {
		return true
	}
	g := r.leading
	switch i := g.lodgingOf(l.Bytes); {
	case i < 0 && slices.Contains(r.contest.lodged, tagOf(l.Bytes)):
		l.safe = true
	case i < 0:
		r.lodge(l.tip, l.Parts)
	case g.lodgings[i].done && earlierAreSafe:
		l.safe, l.lodgingTook = true, g.lodgings[i].took
		g.lodgings = slices.Delete(g.lodgings, i, i+1)
		if !r.log.Alone() {
			r.propose(contestEntry(afterLodging, r.ballot(), tagOf(l.Bytes)))
		}
	}
	return l.safe
}

// lodgeEarly is for the statements that have been proposed. Each is lodged as it is committed,
// so that a slow commit and slow witnesses do not add up. The leader's ballot must be in the log for that.
//
// It waits until the statement before is committed. Then a later leader makes no refusal final until
// this number is published, and so none of a change that an inquiry could still find in this draft.
func (r *Replica) lodgeEarly() {
	g := r.leading
	if len(g.drafts) == 0 || r.log.Alone() || g.contesting {
		return
	}
	switch next := g.drafts[0]; {
	case r.contest.ballot < r.ballot():
		r.proposeContest(beforeLodging)
	case next.tip.Number == r.state.Last()+1 && g.lodgingOf(next.tip.Bytes) < 0:
		r.lodge(next.tip, next.parts)
		r.again()
	}
}

// lodgingOf returns the index of that statement's lodging, or -1.
func (g *lodger) lodgingOf(statement []byte) int {
	return slices.IndexFunc(g.lodgings, func(o *lodging) bool { return bytes.Equal(o.Statement, statement) })
}

func (r *Replica) lodge(tip *ledger.Tip, parts []cosign.Digest) {
	draft := wire.Draft{Statement: tip.Bytes, Ballot: r.ballot(), Parts: parts, Changes: riders(tip.Changes, parts)}
	r.leading.lodgings = append(r.leading.lodgings, &lodging{Draft: draft, number: tip.Number, askAt: r.now})
}

func (g *lodger) finish(o *lodging, now time.Time) {
	o.done, g.lastTook = true, now.Sub(o.began)
}

func (r *Replica) tendLodgings() {
	g := r.leading
	g.lodgings = slices.DeleteFunc(g.lodgings, func(o *lodging) bool { return o.number <= r.head.Number })
	for _, o := range g.lodgings {
		if o.done {
			continue
		}
		if r.countKeepers(o) {
			g.finish(o, r.now)
			r.again()
		} else if r.now.Before(o.askAt) {
			r.due(o.askAt)
		} else {
			r.askToKeep(o)
		}
	}
}

// countKeepers reports whether enough of the panel had o's draft in time.
func (r *Replica) countKeepers(o *lodging) bool {
	if o.panel == nil {
		return false
	}
	inTime, late, needed := 0, 0, keepersNeeded(r.head.Roster, len(o.panel))
	for _, i := range o.panel {
		if o.inTime.Has(i) {
			inTime++
		} else if o.keepers.Has(i) {
			late++
		}
	}
	// Either this leader is deposed, or terms have begun anew, as they do in a rebuild. Only in the second case can it commit.
	if inTime < needed && inTime+late >= needed && o.barrier == nil {
		if barrier := fsm.Barrier(r.env.Rand.Uint64(), r.env.Rand.Uint64()); r.propose(barrier) {
			o.barrier = barrier.(*fsm.Approve)
		}
	}
	return inTime >= needed
}

// askToKeep sends o's draft to the members of the panel that have yet to keep it.
func (r *Replica) askToKeep(o *lodging) {
	roster, size := r.head.Roster, len(r.head.Roster.Witnesses)
	if o.began.IsZero() {
		if copy(o.Signature[:], r.sign(roster, o.Signed())) == 0 {
			return
		}
		o.began, o.chased, o.keepers, o.inTime = r.now, cosign.NewSet(size), cosign.NewSet(size), cosign.NewSet(size)
	}
	if !r.pacer.Ready(pacer.Draft) {
		r.due(r.pacer.ReadyAt(pacer.Draft))
		return
	}
	if o.asked%asksPerPanel == 0 {
		o.panel = r.env.Rand.Perm(size)[:min(size, lodgePanel)]
	}
	var ask []core.Peer
	for _, i := range o.panel {
		if !o.keepers.Has(i) {
			ask = append(ask, core.Witness(roster, i))
			if o.asked%asksPerPanel > 0 {
				o.chased.Add(i)
			}
		}
	}
	if r.pacer.Send(&wire.Lodge{Draft: o.Draft}, ask...); r.now.Sub(o.began)-o.took >= couriersAfter {
		r.sendCouriers(o)
	}
	o.askAt = r.now.Add(lodgeEvery << min(o.asked/2, 2))
	o.asked++
	r.again()
}

func (r *Replica) onLodged(from core.Peer, m *wire.Lodged) {
	i, listed := r.head.Roster.Index(string(from))
	if r.leading == nil || !listed {
		return
	}
	for _, o := range r.leading.lodgings {
		if o.number == m.Number && o.number > r.head.Number && o.panel != nil && o.Tag() == m.Tag {
			if !o.done && !o.keepers.Has(i) {
				o.took = r.now.Sub(o.began)
			}
			o.hear(i, m, r.leading.term)
		}
	}
}

func (o *lodging) hear(keeper int, m *wire.Lodged, term uint64) {
	if o.keepers.Add(keeper); m.Inquired <= term {
		o.inTime.Add(keeper)
	}
}

// rollCall is [tree.Root.RollCall]. No round runs while a draft waits for its keepers, so only that shows who is there.
func (r *Replica) rollCall(witness int) (called, answered bool) {
	if r.leading == nil {
		return false, false
	}
	for _, o := range r.leading.lodgings {
		if o.number == r.head.Number+1 && !o.done && !o.began.IsZero() && r.env.Clock.Now().Sub(o.began) >= lodgeOverdue {
			return o.chased.Has(witness), o.keepers.Has(witness)
		}
	}
	return false, false
}

// noteBarrier takes an entry that has been committed. If it is a draft's barrier, this replica
// still led after enough kept that.
func (r *Replica) noteBarrier(e *fsm.Approve) {
	if r.leading != nil {
		for _, o := range r.leading.lodgings {
			if !o.done && o.barrier != nil && o.barrier.Roster == e.Roster {
				r.leading.finish(o, r.now)
			}
		}
	}
}
