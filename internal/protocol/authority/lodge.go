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

// To be committed is not enough for a stamp. One old disk can make the replicas forget a committed
// statement, and if the few who saw its stamp are silent, they would stamp another at that number.
// So no stamp leaves until every later leader is sure to find its statement. Either of these will do:
//
//   - It is secured: on one replica more than a majority. A sole replica's never is. But see contest.go.
//   - It is lodged: so many witnesses keep it as a draft, with its payload, that any inquiry hears an honest
//     one. And no later leader has asked them already: they say so, or else a barrier shows that there is none.
const (
	// lodgePanel witnesses are drawn for each statement, or all of a smaller roster.
	lodgePanel = 400
	// lodgeAfter is how long a replica that is in touch is waited for, before the witnesses are asked as well.
	lodgeAfter = 50 * time.Millisecond
	// The first three asks are lodgeEvery apart, and together reach 99 in 100 on the worst able paths. Later gaps are up to four times that.
	lodgeEvery = 60 * time.Millisecond
)

// lodger is a leader's state for lodging statements.
type lodger struct {
	ballot     int64      // see [Replica.ballot]; 0 until it is needed
	contesting bool       // see [Replica.proposeContest]
	lodgings   []*lodging // of the statements that are not safe yet, oldest first
}

// A lodging is a leader's progress with one draft.
type lodging struct {
	wire.Draft
	number uint64    // of its statement
	askAt  time.Time // when the panel is next asked
	began  time.Time // when it first was; zero until the draft has been signed

	panel   []int        // those whose word counts, by index in the roster; nil before the first ask
	asked   int          // how often it has been asked
	keepers cosign.Set   // the witnesses that have said that they keep the draft
	inTime  cosign.Set   // those of them that had answered no inquiry of a later term
	barrier *fsm.Approve // proposed once enough keep it, if too few of those were in time; or nil
	done    bool         // every later leader's inquiry will find it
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

// lacksReplica reports whether too few replicas are in touch to secure a statement.
func (r *Replica) lacksReplica() bool {
	return len(r.log.Neighbours()) < min(len(r.others), (len(r.others)+1)/2+1)
}

// mayStamp reports whether l is secured or lodged, and otherwise sees to it.
func (r *Replica) mayStamp(l *pendingStatement) bool {
	if l.safe {
		return true
	}
	g, securing := r.leading, l.Number > r.contest.upTo && !r.log.Alone()
	i := slices.IndexFunc(g.lodgings, func(o *lodging) bool { return bytes.Equal(o.Statement, l.Bytes) })
	l.safe = securing && r.log.Secured() >= l.index || i >= 0 && g.lodgings[i].done
	switch {
	case l.safe && i >= 0:
		if began := g.lodgings[i].began; !began.IsZero() {
			l.lodgingTook = r.now.Sub(began)
		}
		g.lodgings = slices.Delete(g.lodgings, i, i+1)
	case !l.safe && i < 0 && securing && !r.lacksReplica():
		r.lodge(l.tip, l.Parts, l.since.Add(lodgeAfter))
	case !l.safe && i < 0:
		r.lodge(l.tip, l.Parts, r.now)
	}
	return l.safe
}

// lodgeEarly is for a statement that has just been proposed. While a replica is away, it is lodged as
// it is committed, so that a slow commit and slow witnesses do not add up. For that, the log must have its ballot, and contest its number.
//
// The statement before must be committed too. Then a later leader makes no refusal final until
// this number is published, and so none of a change that an inquiry could still find in this draft.
func (r *Replica) lodgeEarly(tip *ledger.Tip, parts []cosign.Digest) {
	g := r.leading
	if r.log.Alone() || !r.lacksReplica() {
		return
	}
	logged := r.contest.ballot >= r.ballot()
	if logged && tip.Number <= r.contest.upTo && tip.Number == r.state.Last()+1 {
		r.lodge(tip, parts, r.now)
	}
	if (!logged || tip.Number+cosign.Window/2 > r.contest.upTo) && !g.contesting {
		r.proposeContest(beforeLodging)
	}
}

func (r *Replica) lodge(tip *ledger.Tip, parts []cosign.Digest, at time.Time) {
	draft := wire.Draft{Statement: tip.Bytes, Ballot: r.ballot(), Parts: parts, Changes: riders(tip.Changes, parts)}
	r.leading.lodgings = append(r.leading.lodgings, &lodging{Draft: draft, number: tip.Number, askAt: at})
}

func (r *Replica) tendLodgings() {
	g := r.leading
	g.lodgings = slices.DeleteFunc(g.lodgings, func(o *lodging) bool { return o.number <= r.head.Number })
	for _, o := range g.lodgings {
		if o.done {
			continue
		}
		if o.done = r.countKeepers(o); o.done {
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
		// A witness of an earlier release cannot keep a draft, and must not hold up the log. So it counts, as a liar could.
		if e := r.directory.Entries()[i]; o.inTime.Has(i) || e.KeepsNothing() {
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
		o.began, o.keepers, o.inTime = r.now, cosign.NewSet(size), cosign.NewSet(size)
	}
	if !r.pacer.Ready(pacer.Ask) {
		r.due(r.pacer.ReadyAt(pacer.Ask))
		return
	}
	if o.asked%asksPerPanel == 0 {
		o.panel = r.env.Rand.Perm(size)[:min(size, lodgePanel)]
	}
	var ask []core.Peer
	for _, i := range o.panel {
		if !o.keepers.Has(i) {
			ask = append(ask, core.Witness(roster, i))
		}
	}
	r.pacer.Send(&wire.Lodge{Draft: o.Draft}, ask...)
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
			if o.keepers.Add(i); m.Inquired <= r.leading.term {
				o.inTime.Add(i)
			}
		}
	}
}

// noteBarrier takes an entry that has been committed. If it is a draft's barrier, this replica
// still led after enough kept that.
func (r *Replica) noteBarrier(e *fsm.Approve) {
	if r.leading != nil {
		for _, o := range r.leading.lodgings {
			o.done = o.done || o.barrier != nil && o.barrier.Roster == e.Roster
		}
	}
}
