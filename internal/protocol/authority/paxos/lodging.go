package paxos

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
)

// No stamp leaves until its statement is lodged: a threshold of witnesses keep it as a draft, with its payload, so any claim hears an honest one.
const (
	// The first three asks are askEvery apart, and together reach 99 in 100 on the worst able paths. Later gaps are up to four times that.
	askEvery = 60 * time.Millisecond
	// No ask is repeated while answers come at a pace that is enough within flowsWithin of those gaps. See [Term.isFlowing] for eagerFor.
	flowsWithin, eagerFor = 8, 8
	// After a lodging of slowLodging, over [smallRoster] witnesses are asked two or three times at first, and then left up to longestTrip to answer.
	slowLodging, longestTrip = 6 * askEvery, 900 * time.Millisecond
	// One more witness is asked early for every spareKeeper that are needed, since packets are lost and some are slow.
	spareKeeper = 12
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
	// watchEvery is how often a delivery is looked at.
	watchEvery = askEvery / 3
)

// A lodging is a leader's progress with one draft, or with a check.
type lodging struct {
	wire.Lodge
	number uint64    // of its statement; 0 for a check
	serial uint64    // of the first plan that has it
	askAt  time.Time // when the panel is next asked
	began  time.Time // when it first was; or zero

	delivery *tree.Delivery // nil unless the relays were given the first try
	told     bool           // [Term.Delivering] has been called for it
	resumed  resumed

	panel   []int         // those whose word counts, by index in the roster: for a draft, all
	unsent  []int         // whom the last ask has yet to reach, since the link was full
	asked   int           // how often
	chased  cosign.Set    // the witnesses that have had to be asked again
	keepers cosign.Set    // the witnesses that have said that they keep the draft
	counted int           // how many of those there were at the last look
	waited  bool          // a repeat has been put off
	news    bool          // one has, since they were last counted
	enough  bool          // enough of the panel have
	done    bool          // every later claim will find it
	took    time.Duration // from began until the last keeper that answered by itself. Only if that is long are the paths slow

	brought  int                  // how many of the keepers have answered only by a courier
	couriers int                  // how many have been sent
	carried  map[courierTask]bool // the answers that they have yet to bring
}

// A courierTask is one answer that a courier is to bring. Both are indices in the roster.
type courierTask struct{ courier, keeper int }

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

// NoteEarly says that the segments of the last draft may be on their way for so long.
func (t *Term) NoteEarly(early time.Duration) { t.lodgings[len(t.lodgings)-1].Early = early }

// Waive lets the next statement be stamped without a lodging. It is for one that every leader makes the same.
func (t *Term) Waive(number uint64) {
	if number != t.Lodged+1 || t.Lodging() {
		panic("paxos: a draft before the waived one is not lodged")
	}
	t.Lodged++
}

// ExpectSlow says that the paths have turned slow since the last lodging, as a round has shown.
func (t *Term) ExpectSlow() { t.lastTook = max(t.lastTook, slowLodging) }

// Lodging reports whether any draft is not lodged yet.
func (t *Term) Lodging() bool { return len(t.lodgings) > 0 }

// Takes returns how long the last lodging took, or longer if one has been under way for longer.
func (t *Term) Takes() time.Duration { return max(t.lastTook, t.Waited()) }

// Waited returns for how long the witnesses have been asked for something that they have yet to give.
func (t *Term) Waited() (longest time.Duration) {
	for _, o := range t.lodgings {
		if !o.done && !o.began.IsZero() && !o.enough {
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
func (t *Term) Tend(sign func([]byte) []byte, lodged func(number uint64, took time.Duration)) time.Time {
	now, next := t.env.Clock.Now(), core.Never
	for _, o := range append(slices.Clip(t.lodgings), t.check) {
		if o == nil || o.done {
			continue
		}
		if t.wasLodged(o) && t.Copied(o.serial) {
			o.done = true
			continue
		}
		if o.delivery != nil && !o.told && t.mayTell(o) && t.Delivering != nil {
			o.told = true
			t.Delivering(o.number, o.Nonce)
		}
		if !t.isLodged(o) {
			next = core.Earliest(next, t.ask(o, sign, now))
			continue
		}
		o.done = t.Copied(o.serial)
		if !o.done {
			continue // the witnesses have done their part
		}
		if o.began.After(t.witnessed) {
			t.witnessed = o.began
		}
		if o.number > 0 {
			t.lastTook, t.ByCouriers = now.Sub(o.began), o.keepers.Count()-o.brought < keepersNeeded(t.Roster)
		}
	}
	for ; len(t.lodgings) > 0 && t.lodgings[0].done; t.lodgings = t.lodgings[1:] {
		t.Lodged++
		lodged(t.Lodged, t.lodgings[0].took)
	}
	return next
}

// quorum returns how many witnesses are asked for o, and how many of those must answer.
func (t *Term) quorum(o *lodging) (panel, needed int) {
	if o.number == 0 {
		return CheckPanel(t.Roster)
	}
	return len(t.Roster.Witnesses), keepersNeeded(t.Roster)
}

// isLodged reports whether enough of o's panel have answered.
func (t *Term) isLodged(o *lodging) bool {
	if o.news && !o.enough {
		_, needed := t.quorum(o)
		o.enough = o.answers() >= needed
	}
	o.news = false
	return o.enough
}

// answers counts the keepers whose word counts.
func (o *lodging) answers() (count int) {
	if o.number > 0 {
		return o.keepers.Count()
	}
	for _, i := range o.panel {
		if o.keepers.Has(i) {
			count++
		}
	}
	return count
}

// ask sends o to those who have yet to keep it, if that is due.
func (t *Term) ask(o *lodging, sign func([]byte) []byte, now time.Time) time.Time {
	if len(o.unsent) > 0 {
		return t.send(o)
	}
	if now.Before(o.askAt) {
		return o.askAt
	}
	if o.delivery != nil && o.asked == 0 {
		if !o.delivery.IsBehind(o.keepers) {
			o.askAt = now.Add(watchEvery)
			return o.askAt
		}
	} else if t.isFlowing(o) {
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
		if o.number > 0 && t.MayDeliver() {
			return t.deliver(o)
		}
	}
	if o.asked == 0 && o.number > 0 {
		t.beginAsking(o)
	}
	if size, _ := t.quorum(o); o.asked%asksPerPanel == 0 {
		o.panel, o.news = t.env.Rand.Perm(len(t.Roster.Witnesses))[:size], true
		t.arrange(o)
	}
	if o.asked > 0 || o.delivery != nil {
		o.Early = 0
	}
	silent := slices.DeleteFunc(slices.Clone(o.panel), o.keepers.Has)
	o.unsent = silent
	if o.asked%asksPerPanel > 0 {
		for _, i := range silent {
			o.chased.Add(i)
		}
	}
	o.askAt, o.asked = now.Add(max(t.pause(o, len(silent)), t.pacer.RepeatGap())), o.asked+1
	next := t.send(o)
	if o.number > 0 && now.Sub(o.began)-o.took >= couriersAfter {
		t.sendCouriers(o, silent)
	}
	return next
}

// MayDeliver reports whether a draft would now go by the relays. After a slow lodging none does.
func (t *Term) MayDeliver() bool {
	return t.Relays != nil && t.Takes() < slowLodging && !t.ByCouriers && t.Relays.MayDeliver()
}

// deliver gives the relays their try.
func (t *Term) deliver(o *lodging) time.Time {
	o.delivery = t.Relays.Deliver(o.Lodge, o.number)
	o.unsent = o.delivery.Direct
	o.askAt = o.began.Add(watchEvery)
	return t.send(o)
}

// beginAsking readies a draft for the leader's own asks.
func (t *Term) beginAsking(o *lodging) {
	if o.delivery != nil {
		o.delivery.GiveUp()
	}
	if t.Shorten != nil {
		t.Shorten(o.number, &o.Draft)
	}
}

// arrange puts first those whose answers should just make up a threshold, then the nearer, and then the rest. To ask thousands takes tens of milliseconds.
func (t *Term) arrange(o *lodging) {
	if len(o.panel) <= panelSize || o.number == 0 || t.Quickest == nil {
		return
	}
	near, _ := t.Quickest(t.Roster.Threshold + t.Roster.Threshold/spareKeeper)
	place := make(map[int]int, len(near))
	for i, witness := range near {
		place[witness] = i + 1
	}
	slices.SortStableFunc(o.panel, func(a, b int) int { return place[b] - place[a] })
}

// send goes on with an ask as far as the link has room, and returns when there will be more to do.
func (t *Term) send(o *lodging) time.Time {
	var m wire.Message = new(o.Lodge)
	if o.number == 0 {
		m = &wire.AskAdmits{Ballot: t.Ballot, Nonce: o.Nonce}
	}
	priority := pacer.Draft
	if o.asked > 1 && len(o.panel) > panelSize {
		priority = pacer.Change // thousands of repeats would hold up the round before
		if o.asked == 2 && t.lastTook >= slowLodging && t.env.Clock.Now().Before(o.askAt) {
			priority = pacer.Batch // and these, which may not be needed, the small changes too
		}
	}
	for len(o.unsent) > 0 {
		if at, ready := t.pacer.AskAt(priority); !ready {
			return at
		}
		count := min(len(o.unsent), panelSize)
		var to []core.Peer
		for _, i := range o.unsent[:count] {
			if !o.keepers.Has(i) && !t.sendWithKey(o, i) {
				to = append(to, core.Witness(t.Roster, i))
			}
		}
		t.pacer.Ask(m, to...)
		o.unsent = o.unsent[count:]
	}
	return o.askAt
}

// sendWithKey sends a draft to one witness if that lacks its key, and reports whether it did.
func (t *Term) sendWithKey(o *lodging, witness int) bool {
	if o.number == 0 || t.Relays == nil {
		return false
	}
	m := o.Lodge
	m.Key = t.Relays.KeyToSend(witness)
	if m.Key == (wire.TagKey{}) {
		return false
	}
	t.pacer.Ask(&m, core.Witness(t.Roster, witness))
	return true
}

// pause returns the time from an ask of so many witnesses to the next. While hundreds of answers are on their way, repeats would only make work.
func (t *Term) pause(o *lodging, asked int) time.Duration {
	atOnce := 2
	if asked <= panelSize {
		atOnce++ // luck counts for more among fewer
	}
	switch slow := o.number > 0 && t.lastTook >= slowLodging; {
	case o.number > 0 && asked <= smallRoster:
		return askEvery << min(o.asked/2, 2)
	case slow && o.asked+1 < atOnce:
		return askEvery
	case slow && o.asked+1 == atOnce:
		return min(t.lastTook, longestTrip)
	}
	return 4 * askEvery
}

// isFlowing reports whether answers come so fast that a repeat would only make work. If such a lodging needs one
// after all, packets are being lost, and the next ones do not wait.
func (t *Term) isFlowing(o *lodging) bool {
	_, needed := t.quorum(o)
	have := o.keepers.Count()
	gained := have - o.counted
	o.counted = have
	mayBeLiars := t.lastTook >= slowLodging && have <= len(t.Roster.Witnesses)/4 // they would put off the ask that makes up for losses
	if o.number <= t.eagerTo || mayBeLiars && o.asked == 1 {
		return false
	}
	flowing := gained > 0 && gained*flowsWithin >= needed-have
	o.waited = o.waited || flowing
	if o.waited && gained == 0 {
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
		o.carried = map[courierTask]bool{}
	}
	for to := range slices.Chunk(silent, perCourier) {
		courier := couriers[o.couriers%len(couriers)]
		o.couriers++
		for _, i := range to {
			o.carried[courierTask{courier, i}] = true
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

// HearTags takes the answers that a relay has bundled.
func (t *Term) HearTags(relay core.Peer, m *wire.KeeperTags) {
	for _, o := range t.lodgings {
		if o.resumed.delivery != nil {
			o.resumed.delivery.Hear(relay, m, o.resumed.keepers)
		}
		if o.delivery != nil && !o.done && o.delivery.Hear(relay, m, o.keepers) > 0 {
			o.took, o.news = t.env.Clock.Now().Sub(o.began), true
		}
	}
}

// HearKept checks one signature for each answer that it has asked of that courier, and no other.
func (t *Term) HearKept(courier int, m *wire.Kept) {
	e, o := courierTask{courier, m.Keeper}, t.answered(&m.Lodged)
	if o == nil || !o.carried[e] {
		return
	}
	delete(o.carried, e)
	if !o.keepers.Has(m.Keeper) && t.env.Work.Verify(t.Roster.Witnesses[m.Keeper].TransportKey, m.Signed(t.Roster, &o.Draft), m.Signature[:]) {
		o.news, o.brought = true, o.brought+1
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
