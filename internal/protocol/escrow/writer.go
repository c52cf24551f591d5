package escrow

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// askEvery is for a witness that is needed, and has not answered. The others are asked after
	// a time that doubles up to refreshEvery. So are those that have answered, in case they have lost their disks.
	askEvery, refreshEvery = 400 * time.Millisecond, time.Minute
	// askPerSecond spreads the witnesses' fetching and syncing, so that no tick waits for it.
	askPerSecond = 1500

	// restPerWitness parts escrows that only add approvals, which come by the thousand. Each costs
	// every witness a fetch and a sync, so with 2,000 of them there is one in 4 s.
	restPerWitness = 2 * time.Millisecond

	// A proposed roster is too large to send to all. It is kept by a panel, and is safe with half
	// of that. A quarter of liars are half of the panel less than once in a million.
	panelSize = 96

	// servedFor is how long the pages of an escrow can be fetched at least, after the next is made.
	servedFor = 10 * time.Second
)

// Config is what a [Writer] needs of its replica.
type Config struct {
	Directory *directory.Server
	Pacer     *pacer.Pacer
	Fetcher   *fetch.Fetcher
	// Sign returns a signature by a roster's authority, or nil if that is not ready.
	Sign func(*cosign.Roster, []byte) []byte
	// SignNext, unless nil, is the same for the next key, which need not be proposed yet.
	SignNext func([]byte) []byte
}

// A Writer is a leader's side of the escrow, for one ballot. It is a deterministic part of a [core.Machine].
type Writer struct {
	env core.Env
	Config
	roster, next *cosign.Roster  // the one in office; the proposed one, or nil
	keys         map[string]*key // by the authority's key that they come from
	ballot       uint64          // 0 before the claim
	outbid       uint64          // the highest that is known of another leader
	spoilt       bool            // see [Writer.Spoilt]

	question  *wire.Escrow // what the witnesses are asked; nil at first
	witnesses []*witness   // of both rosters
	byPeer    map[core.Peer]*witness
	turn      int       // who of them is looked at next
	askedAt   time.Time // when any last was

	reports  []*report // what the claim has found, each rank once, highest first
	unopened Rank      // see [Writer.Misses]
	found    Rank      // of the best that the claim has read
	readsTo  time.Time // see [Writer.Commonest]

	draft         *wire.Label // waits for its signature; or nil
	restsTo       time.Time   // before this, only a new revision or seal makes another
	revisedAt     uint64      // the first serial with the question's revision and seals
	sealedAt      uint64      // the first with its seals
	proposedAt    uint64      // the first with its file
	pages, former blobs       // of the escrows since pagesSince, and of those before
	pagesSince    time.Time
}

// witness is what a writer knows of one.
type witness struct {
	peer     core.Peer
	answered bool   // it has promised the ballot
	reported Rank   // of the escrow that it had then
	serial   uint64 // of the newest that it says that it holds
	inPanel  bool   // it is asked to keep the proposed roster
	hasFile  bool   // it keeps the one that this escrow names
	accused  bool   // it has shown a label as a thief's. Only one is checked, since that costs a signature

	askedAt time.Time // when it was last asked; zero if it may be at once
	asks    int       // how often it has been asked the present question

	boot      uint64 // of its last hello, at the last look
	restarted bool   // it has not shown since that it still holds the escrow
}

// NewWriter begins with no ballot. Its claim will be higher than outbid.
func NewWriter(env core.Env, c Config, roster *cosign.Roster, outbid uint64) *Writer {
	d := &Writer{env: env, Config: c, roster: roster, outbid: outbid, keys: map[string]*key{}, byPeer: map[core.Peer]*witness{}}
	d.enrol(roster)
	return d
}

func (d *Writer) enrol(roster *cosign.Roster) {
	for i := range roster.Witnesses {
		if p := core.Witness(roster, i); d.byPeer[p] == nil {
			d.byPeer[p] = &witness{peer: p}
			d.witnesses = append(d.witnesses, d.byPeer[p])
		}
	}
}

// Roster returns the roster whose witnesses keep the escrow.
func (d *Writer) Roster() *cosign.Roster { return d.roster }

// Find returns a part of a recent escrow, or nil.
func (d *Writer) Find(digest cosign.Digest) []byte {
	if data := d.pages[digest]; data != nil {
		return data
	}
	return d.former[digest]
}

// keyOf returns nil until the roster's authority has signed for it.
func (d *Writer) keyOf(roster *cosign.Roster) *key {
	if d.keys[roster.Authority] == nil {
		d.keys[roster.Authority] = keyFrom(d.Sign(roster, KeyMessage(roster.Origin)))
	}
	return d.keys[roster.Authority]
}

func (d *Writer) spareKey() *key {
	if d.SignNext == nil {
		return nil
	}
	return keyFrom(d.SignNext(KeyMessage(d.roster.Origin)))
}

// sign completes a label, and reports whether it could yet. next, unless nil, gets a seal too. A next key that
// is not proposed gets an empty one: that opens nothing, and tells this leader from a thief. See [Writer.Foreign].
func (d *Writer) sign(l *wire.Label, next *key) bool {
	k := d.keyOf(d.roster)
	if k == nil {
		return false
	}
	if l.Seals == nil {
		l.Generation, l.Ballot = d.roster.Generation, d.ballot
		if l.Seals = [][]byte{k.seal(k[:], sealed(*l))}; next != nil {
			l.Seals = append(l.Seals, next.seal(k[:], sealed(*l)))
		} else if spare := d.spareKey(); spare != nil {
			l.Seals = append(l.Seals, spare.seal(nil, sealed(*l)))
		}
	}
	return copy(l.Signature[:], d.Sign(d.roster, signed(d.roster.Origin, *l))) > 0
}

// Orders are the state of a leader's log, for [Writer.Offer].
type Orders struct {
	Revision, Approvals uint64
	File                cosign.Digest   // of the proposed roster, or zero
	Next                *cosign.Roster  // that roster, once it has been checked
	HandingOver         bool            // the handover to it has been issued
	Entries             func() [][]byte // returns all of it, in at most half of [MaxBytes]
	Applied             uint64          // the index at which the log has this state
	Wanted              uint64          // an order waits for an escrow that was made at this index, or later
}

// Offer makes a new escrow, if the last is out of date. It is for after the claim.
// A handover rests on an escrow that the next key opens, so from then on no other takes its place.
func (d *Writer) Offer(o Orders) {
	var next *key
	if o.Next != nil && o.Next.Authority != d.roster.Authority {
		next = d.keyOf(o.Next)
	}
	if o.HandingOver && (o.Next == nil || d.keyOf(o.Next) == nil) {
		return
	}
	if o.Next != d.next {
		if d.next = o.Next; o.Next != nil {
			d.enrol(o.Next)
		}
	}
	last := &d.question.Label
	changed := last.Serial == 0 || last.Revision != o.Revision || last.Approvals != o.Approvals
	due := last.Serial == 0 || last.Revision != o.Revision || next != nil && !opensTwice(last) ||
		(changed || o.Wanted > last.Serial) && d.rested()
	if d.draft == nil && o.Applied > last.Serial && due {
		if d.draft = (&wire.Label{Serial: o.Applied, Revision: o.Revision, Approvals: o.Approvals, Contents: last.Contents, File: o.File}); changed {
			d.draft.Contents = d.paginate(o.Entries())
		}
	}
	if d.draft == nil || !d.sign(d.draft, next) {
		return
	}
	l := *d.draft
	if last.Serial == 0 || opensTwice(&l) != opensTwice(last) {
		d.sealedAt, d.revisedAt = l.Serial, l.Serial
	} else if l.Revision != last.Revision {
		d.revisedAt = l.Serial
	}
	if l.File != last.File {
		d.proposedAt = l.Serial
		d.drawPanel(l.File)
	}
	d.draft, d.reports = nil, nil
	d.restsTo = d.env.Clock.Now().Add(time.Duration(len(d.roster.Witnesses)) * restPerWitness)
	d.ask(&wire.Escrow{Label: l})
}

// rested also waits until the last escrow is safe. On a full link another would only take from it.
func (d *Writer) rested() bool {
	return !d.env.Clock.Now().Before(d.restsTo) && d.Safe(d.roster) == d.question.Label.Serial
}

func (d *Writer) paginate(entries [][]byte) cosign.Digest {
	if now := d.env.Clock.Now(); now.Sub(d.pagesSince) > servedFor {
		d.pages, d.former, d.pagesSince = blobs{}, d.pages, now
	}
	return d.keyOf(d.roster).paginate(entries, d.pages)
}

// FetchFile asks for a proposed roster that the replica lacks.
func (d *Writer) FetchFile(file cosign.Digest) { d.Fetcher.Fetch(file, 0, d.draw(d.panel(file))) }

// panel returns those who keep a proposed roster. Every leader draws the same, and no witness can foresee it.
func (d *Writer) panel(file cosign.Digest) (panel []core.Peer) {
	if k := d.keys[d.roster.Authority]; k != nil && file.Size > 0 {
		order := rand.New(rand.NewChaCha8([32]byte(k.derive("panel\n", file.Root[:])))).Perm(len(d.roster.Witnesses))
		for _, i := range order[:min(len(order), panelSize)] {
			panel = append(panel, core.Witness(d.roster, i))
		}
	}
	return panel
}

func (d *Writer) drawPanel(file cosign.Digest) {
	for _, w := range d.witnesses {
		w.inPanel, w.hasFile = false, false
	}
	for _, p := range d.panel(file) {
		d.byPeer[p].inPanel = true
	}
}

func (d *Writer) ask(m *wire.Escrow) {
	for _, w := range d.witnesses {
		if w.answered && w.serial >= d.question.Label.Serial {
			w.askedAt = time.Time{}
		}
		w.asks = 0
	}
	d.question = m
}

// Receive takes a witness's answer.
func (d *Writer) Receive(from core.Peer, m *wire.Escrowed) {
	w := d.byPeer[from]
	if w == nil || d.question == nil || m.Ballot != d.question.Label.Ballot || len(m.Other) > 0 && !d.hear(w, &m.Other[0]) {
		return
	}
	serial := min(m.Serial, d.question.Label.Serial)
	if (serial > w.serial || !w.answered) && serial < d.question.Label.Serial {
		w.askedAt = time.Time{} // it is ready for the next
	}
	w.answered, w.serial, w.restarted = true, max(w.serial, serial), w.restarted && serial < d.question.Label.Serial
	w.hasFile = w.hasFile || m.File && serial >= d.proposedAt
}

// has reports whether w has answered the present question in full.
func (d *Writer) has(w *witness) bool {
	return w.answered && w.serial >= d.question.Label.Serial && (w.hasFile || !w.inPanel)
}

// enough reports whether something holds of a threshold of a roster's witnesses.
func (d *Writer) enough(roster *cosign.Roster, holds func(*witness) bool) bool {
	count := 0
	for i := range roster.Witnesses {
		if w := d.byPeer[core.Witness(roster, i)]; w != nil && holds(w) {
			count++
		}
	}
	return count >= roster.Threshold
}

// Safe returns the newest serial that a threshold of a roster's witnesses hold, or 0.
// The roster is the one in office, or the proposed one.
func (d *Writer) Safe(roster *cosign.Roster) uint64 {
	if d.question == nil || roster == nil || roster.Authority != d.roster.Authority && !opensTwice(&d.question.Label) {
		return 0
	}
	serials := make([]uint64, len(roster.Witnesses))
	for i := range serials {
		if w := d.byPeer[core.Witness(roster, i)]; w != nil {
			serials[i] = w.serial
		}
	}
	slices.Sort(serials)
	return serials[len(serials)-roster.Threshold]
}

// Inherited reports whether the witnesses of the roster in that file hold, for its authority's key, that revision of the
// orders, or else all that are confirmed, up to that index. While orders keep coming, they never hold the newest.
// Refusals raise no revision, so with recent ones only the index will do.
func (d *Writer) Inherited(file cosign.Digest, revision, confirmed uint64, refusals bool) bool {
	if d.revisedAt == 0 || d.question.Label.File != file {
		return false
	}
	held := d.Safe(d.next)
	return !refusals && d.question.Label.Revision == revision && held >= d.revisedAt || held >= max(d.sealedAt, d.proposedAt, confirmed)
}

// SafeFile returns the digest of the proposed roster if enough of its panel keep it, or else zero.
func (d *Writer) SafeFile() cosign.Digest {
	count := 0
	for _, w := range d.witnesses {
		if w.inPanel && w.hasFile {
			count++
		}
	}
	if count < min(panelSize/2, d.roster.Threshold) {
		return cosign.Digest{}
	}
	return d.question.Label.File
}

// Send asks those whose turn has come, and reports whether it should be called again soon. A leader
// that is in doubt is in a hurry, and with handingOver it needs the proposed roster's witnesses too.
func (d *Writer) Send(hurry, handingOver bool) (busy bool) {
	if d.question == nil {
		return d.ballot != 0 // it waits for a signature
	}
	now, l := d.env.Clock.Now(), &d.question.Label
	busy = l.Serial == 0 || d.draft != nil || d.Safe(d.roster) < l.Serial || d.SafeFile() != l.File || handingOver && d.Safe(d.next) < l.Serial
	room := 1 + int(min(now.Sub(d.askedAt), 100*time.Millisecond)*askPerSecond/time.Second)
	if d.askedAt = now; hurry {
		room = math.MaxInt
	}
	for range d.witnesses {
		if room == 0 || !d.Pacer.Ready(pacer.Change) {
			break
		}
		w := d.witnesses[d.turn]
		d.turn = (d.turn + 1) % len(d.witnesses)
		if d.isDue(w, now, busy) {
			m := *d.question
			m.File, w.askedAt, w.asks, room = w.inPanel, now, w.asks+1, room-1
			d.Pacer.Send(&m, w.peer)
		}
	}
	return busy
}

func (d *Writer) isDue(w *witness, now time.Time, busy bool) bool {
	e := d.Directory.Find(w.peer)
	if e != nil && e.Boot() != w.boot {
		if w.boot != 0 && d.has(w) { // it may have moved, or lost its disk
			w.restarted, w.asks = true, 0
		}
		w.boot = e.Boot()
	}
	wait := askEvery
	if d.has(w) && !w.restarted {
		wait = refreshEvery
	} else if !busy || d.has(w) {
		wait = min(askEvery<<min(w.asks, 10), refreshEvery)
	}
	if now.Sub(w.askedAt) < wait {
		return false
	}
	// One that has not said hello yet may still be within reach. One of neither roster is not.
	return e != nil && (e.Index >= 0 || e.Contact.Address != "")
}
