package paxos

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// No stamp leaves until its statement is lodged: so many witnesses keep it as a draft, with its payload, that any claim hears an honest one.
const (
	// The first three asks are askEvery apart, and together reach 99 in 100 on the worst able paths. Later gaps are up to four times that.
	askEvery = 60 * time.Millisecond
	// No ask is repeated while answers come at a pace that is enough within flowsWithin of those gaps. See [Term.isFlowing] for eagerFor.
	flowsWithin, eagerFor = 8, 8
	// A panel that has been asked this often in vain is drawn again.
	asksPerPanel = 12
	// overdue is when those who have yet to keep a draft are shown as absent.
	overdue = 2 * time.Second

	// A round needs no direct path from the leader to most witnesses, and so a lodging must not. If no new keeper has answered
	// for couriersAfter, keepers become couriers: each passes the draft on to a few who are silent, and brings back their signed answers.
	couriersAfter = 400 * time.Millisecond
	perCourier    = 8

	// checkRest, for each of a panel, parts two checks. Strangers can call for them.
	checkRest = time.Millisecond
)

// A lodging is a leader's progress with one draft, or with a check.
type lodging struct {
	wire.Lodge
	number uint64    // of its statement; 0 for a check
	serial uint64    // of the first plan that has it
	askAt  time.Time // when the panel is next asked
	began  time.Time // when it first was; or zero

	copiedAt time.Time // since when that plan is copied; or zero

	panel    []int         // those whose word counts, by index in the roster
	everyone bool          // the panel is not enough, so all are asked
	asked    int           // how often
	chased   cosign.Set    // the witnesses that have had to be asked again
	keepers  cosign.Set    // the witnesses that have said that they keep the draft
	counted  int           // how many of those there were at the last look
	waited   bool          // a repeat has been put off
	news     bool          // one has, since they were last counted
	enoughAt time.Time     // since when enough of the panel have; or zero
	done     bool          // every later claim will find it
	took     time.Duration // from began until the last keeper that answered by itself. Only if that is long are the paths slow

	couriers int             // how many have been sent
	carried  map[errand]bool // the answers that they have yet to bring
}

// An errand is one answer that a courier is to bring. Both are indices in the roster.
type errand struct{ courier, keeper int }

func (t *Term) newLodging(d wire.Draft, number, serial uint64) *lodging {
	size := len(t.Roster.Witnesses)
	d.Ballot = t.Ballot
	return &lodging{Lodge: wire.Lodge{Draft: d, Nonce: t.env.Rand.Uint64()}, number: number, serial: serial, chased: cosign.NewSet(size), keepers: cosign.NewSet(size)}
}

// Lodge begins on the next statement, which the plan with that serial is the first to have.
func (t *Term) Lodge(d wire.Draft, number, serial uint64) {
	if number != t.Lodged+uint64(len(t.lodgings))+1 {
		panic("paxos: drafts are lodged in order")
	}
	t.lodgings = append(t.lodgings, t.newLodging(d, number, serial))
}

// Waive lets the next statement be stamped without a lodging. It is for one that every leader makes the same.
func (t *Term) Waive(number uint64) {
	if number != t.Lodged+1 || t.Lodging() {
		panic("paxos: a draft before the waived one is not lodged")
	}
	t.Lodged++
}

// Lodging reports whether any draft is not lodged yet.
func (t *Term) Lodging() bool { return len(t.lodgings) > 0 }

// Takes returns how long the last lodging took, or longer if one has been under way for longer.
func (t *Term) Takes() time.Duration { return max(t.lastTook, t.Waited()) }

// MayTake returns how long the next lodging may well take. That is an eighth more if its panel is another sample of the roster.
func (t *Term) MayTake() time.Duration {
	if len(t.Roster.Witnesses) > panelSize {
		return t.Takes() * 9 / 8
	}
	return t.Takes()
}

// Waited returns for how long the witnesses have been asked for something that they have yet to give.
func (t *Term) Waited() (longest time.Duration) {
	for _, o := range t.lodgings {
		if !o.done && !o.began.IsZero() && (o.enoughAt.IsZero() || !o.copiedAt.IsZero()) {
			longest = max(longest, t.env.Clock.Now().Sub(o.began))
		}
	}
	return longest
}

// Check makes sure that a panel is asked, soon, whether it still admits the ballot. A draft that is asked for from then on will do.
func (t *Term) Check(since time.Time) {
	askedSince := func(o *lodging) bool { return o != nil && !o.done && !o.began.IsZero() && !o.began.Before(since) }
	if !t.witnessed.Before(since) || t.check != nil && !t.check.done || slices.ContainsFunc(t.lodgings, askedSince) {
		return
	}
	next := t.newLodging(wire.Draft{}, 0, 0)
	if last := t.check; last != nil {
		next.askAt = last.began.Add(time.Duration(len(last.panel)) * checkRest)
	}
	t.check = next
}

// Tend goes on with the lodgings, and returns when there will be more to do. It tells lodged how long each took that is now done.
// sign returns nil until a signature is ready.
func (t *Term) Tend(listed []core.Peer, sign func([]byte) []byte, lodged func(number uint64, took time.Duration)) time.Time {
	now, next := t.env.Clock.Now(), core.Never
	for _, o := range append(slices.Clip(t.lodgings), t.check) {
		if o == nil || o.done {
			continue
		}
		if o.copiedAt.IsZero() && t.Copied(o.serial) {
			o.copiedAt = now
		}
		if !t.isLodged(o, listed, now) && (o.enoughAt.IsZero() || !o.copiedAt.IsZero()) {
			next = core.Earliest(next, t.ask(o, listed, sign, now))
			continue
		}
		if o.done = !o.copiedAt.IsZero(); !o.done {
			continue // the witnesses have done their part
		}
		if o.began.After(t.witnessed) {
			t.witnessed = o.began
		}
		if o.number > 0 {
			t.lastTook = now.Sub(o.began)
		}
	}
	for ; len(t.lodgings) > 0 && t.lodgings[0].done; t.lodgings = t.lodgings[1:] {
		t.Lodged++
		lodged(t.Lodged, t.lodgings[0].took)
	}
	return next
}

// isLodged reports whether a threshold keep o's draft, or enough of its panel where that suffices.
func (t *Term) isLodged(o *lodging, listed []core.Peer, now time.Time) bool {
	if o.news && o.enoughAt.IsZero() {
		_, missing := KeepersNeeded(t.Roster)
		for _, i := range o.panel {
			if o.keepers.Has(i) {
				missing--
			}
		}
		if missing <= 0 {
			o.enoughAt = now
		}
	}
	o.news = false
	return !o.enoughAt.IsZero() && (o.number == 0 || t.panelSuffices(o.serial, listed)) || o.keepers.Count() >= t.Roster.Threshold
}

// ask sends o to those who have yet to keep it, if that is due.
func (t *Term) ask(o *lodging, listed []core.Peer, sign func([]byte) []byte, now time.Time) time.Time {
	if now.Before(o.askAt) {
		return o.askAt
	}
	if t.isFlowing(o) {
		o.askAt = now.Add(askEvery)
		return o.askAt
	}
	if o.began.IsZero() && o.number > 0 && copy(o.Signature[:], sign(o.Signed(t.Roster))) == 0 {
		return core.Never // the signer wakes the machine
	}
	if !t.pacer.Ready(pacer.Draft) {
		return t.pacer.ReadyAt(pacer.Draft)
	}
	if o.began.IsZero() {
		o.began = now
	}
	if size, _ := KeepersNeeded(t.Roster); o.asked%asksPerPanel == 0 {
		o.panel, o.news = t.env.Rand.Perm(len(t.Roster.Witnesses))[:size], true
	}
	hopeless := !IsMost(t.countListed(listed, func(*Copy) bool { return true }), len(listed))
	o.everyone = o.everyone || o.number > 0 && (hopeless || !o.enoughAt.IsZero() && min(now.Sub(o.enoughAt), now.Sub(o.copiedAt)) > askEvery)
	silent := slices.DeleteFunc(slices.Clone(o.panel), o.keepers.Has)
	if o.everyone {
		silent = slices.Collect(o.keepers.Complement(len(t.Roster.Witnesses)).All())
	}
	var peers []core.Peer
	for _, i := range silent {
		if peers = append(peers, core.Witness(t.Roster, i)); o.asked%asksPerPanel > 0 {
			o.chased.Add(i)
		}
	}
	if o.number == 0 {
		t.pacer.Send(&wire.AskAdmits{Ballot: t.Ballot, Nonce: o.Nonce}, peers...)
	} else if t.pacer.Send(new(o.Lodge), peers...); now.Sub(o.began)-o.took >= couriersAfter {
		t.sendCouriers(o, silent)
	}
	wait := askEvery << min(o.asked/2, 2)
	if len(peers) > panelSize || o.number == 0 {
		wait = 4 * askEvery // most answers are on their way, and the link has other work
	}
	o.askAt, o.asked = now.Add(wait), o.asked+1
	return o.askAt
}

// isFlowing reports whether answers come so fast that a repeat would only make work. If such a lodging needs one
// after all, packets are being lost, and the next ones do not wait.
func (t *Term) isFlowing(o *lodging) bool {
	_, needed := KeepersNeeded(t.Roster)
	have := o.keepers.Count()
	gained := have - o.counted
	if o.counted = have; o.number <= t.eagerTo || o.everyone || !o.enoughAt.IsZero() {
		return false
	}
	flowing := gained > 0 && gained*flowsWithin >= needed-have
	if o.waited = o.waited || flowing; o.waited && gained == 0 {
		t.eagerTo = o.number + eagerFor
	}
	return flowing
}

// sendCouriers takes other couriers each time, since any may lie.
func (t *Term) sendCouriers(o *lodging, silent []int) {
	couriers := slices.DeleteFunc(slices.Clone(o.panel), func(i int) bool { return !o.keepers.Has(i) })
	if len(couriers) == 0 {
		return
	}
	if o.carried == nil || o.asked%asksPerPanel == 0 {
		o.carried = map[errand]bool{}
	}
	for to := range slices.Chunk(silent, perCourier) {
		courier := couriers[o.couriers%len(couriers)]
		o.couriers++
		for _, i := range to {
			o.carried[errand{courier, i}] = true
		}
		t.pacer.Send(&wire.PassOn{Lodge: o.Lodge, To: to}, core.Witness(t.Roster, courier))
	}
}

func (t *Term) answered(m *wire.Lodged) *lodging {
	for _, o := range append(slices.Clip(t.lodgings), t.check) {
		if o != nil && !o.done && !o.began.IsZero() && o.Nonce == m.Nonce && o.number == m.Number && o.Tag() == m.Tag {
			return o
		}
	}
	return nil
}

// HearLodged takes a witness's own answer.
func (t *Term) HearLodged(witness int, m *wire.Lodged) {
	if o := t.answered(m); o != nil && !o.keepers.Has(witness) {
		o.took, o.news = t.env.Clock.Now().Sub(o.began), true
		o.keepers.Add(witness)
	}
}

// HearKept checks one signature for each answer that it has asked of that courier, and no other.
func (t *Term) HearKept(courier int, m *wire.Kept) {
	e, o := errand{courier, m.Keeper}, t.answered(&m.Lodged)
	if o == nil || !o.carried[e] {
		return
	}
	delete(o.carried, e)
	if !o.keepers.Has(m.Keeper) && t.env.Work.Verify(t.Roster.Witnesses[m.Keeper].TransportKey, m.Signed(t.Roster, &o.Draft), m.Signature[:]) {
		o.news = true
		o.keepers.Add(m.Keeper)
	}
}

// RollCall says whether a witness has been asked again for a draft that is overdue, and whether it keeps that.
func (t *Term) RollCall(witness int) (called, answered bool) {
	if len(t.lodgings) == 0 || t.Waited() < overdue {
		return false, false
	}
	return t.lodgings[0].chased.Has(witness), t.lodgings[0].keepers.Has(witness)
}
