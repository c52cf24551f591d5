package escrow

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// askEvery is for a witness that is needed, and has not answered. The others are asked after a time that doubles up to refreshEvery.
	askEvery, refreshEvery = 400 * time.Millisecond, time.Minute
	// askPerSecond spreads the witnesses' fetching and syncing, so that no tick waits for it.
	askPerSecond = 1500
	// whileBehind divides that while the leader is behind with its reading. A flood can bring that about, so the asks go on.
	whileBehind = 3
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
	Keys      *Keys
}

// A Writer has the witnesses keep the orders of one ballot. It is a deterministic part of a [core.Machine].
type Writer struct {
	env core.Env
	Config
	// Version is that of the protocol in use. Its owner keeps it up to date.
	Version int
	// LeastGap is the least time between two asks of one witness. Its owner raises it while the witnesses are slow.
	LeastGap time.Duration

	roster *cosign.Roster // in office

	unsigned  *wire.Label // waits for its signature; or nil
	label     *wire.Label // what the witnesses are asked to keep; nil at first
	parts     [][]byte    // of label's escrow, which go with it
	sealedAt  uint64      // the first serial that the next roster's key opens, or 0
	fileAt    uint64      // the first serial that names label's file
	witnesses []*witness  // of that roster, and of any that was proposed
	byPeer    map[core.Peer]*witness
	turn      int       // who of them is looked at next
	askedAt   time.Time // when any last was

	pages, former blobs // of the escrows since pagesSince, and of those before
	pagesSince    time.Time
}

// witness is what a writer knows of one.
type witness struct {
	peer     core.Peer
	serial   uint64 // of the newest that it says that it holds
	inPanel  bool   // it is asked to keep the proposed roster
	hasFile  bool   // it keeps the one that this escrow names
	readmits uint64 // see [wire.Escrow]; 0 once it has answered

	askedAt time.Time // when it was last asked; zero if it may be at once
	asks    int       // how often it has been asked the present question

	boot      uint64 // of its last hello, at the last look
	restarted bool   // it has not shown since that it still holds the escrow
}

// NewWriter returns a writer that has written nothing.
func NewWriter(env core.Env, c Config, roster *cosign.Roster) *Writer {
	d := &Writer{env: env, Config: c, roster: roster, byPeer: map[core.Peer]*witness{}}
	d.Enrol(roster)
	return d
}

// Enrol has the witnesses of a roster keep the orders too.
func (d *Writer) Enrol(roster *cosign.Roster) {
	for i := range roster.Witnesses {
		if p := core.Witness(roster, i); d.byPeer[p] == nil {
			d.byPeer[p] = &witness{peer: p}
			d.witnesses = append(d.witnesses, d.byPeer[p])
		}
	}
}

// Find returns a part of a recent escrow, or nil.
func (d *Writer) Find(digest cosign.Digest) []byte {
	if data := d.pages[digest]; data != nil {
		return data
	}
	return d.former[digest]
}

// Write makes the label of an edition, and reports whether it could yet. If not, it must be called again with the same.
// The key of next, unless that is nil, opens it too. A next key that is not proposed only vouches for it: see [Keys.NextVouches].
func (d *Writer) Write(e wire.Edition, entries func() [][]byte, file cosign.Digest, next *cosign.Roster) bool {
	k := d.Keys.of(d.roster)
	if k == nil {
		return false
	}
	if d.unsigned == nil {
		if now := d.env.Clock.Now(); now.Sub(d.pagesSince) > servedFor {
			d.former = d.pages
			d.pages = blobs{}
			d.pagesSince = now
		}
		l := &wire.Label{Edition: e, Contents: k.paginate(entries(), d.pages), File: file}
		l.Seals = [][]byte{k.seal(k[:], sealed(*l))}
		if next != nil && next.Authority != d.roster.Authority && d.Keys.Ready(next) {
			l.Seals = append(l.Seals, d.Keys.of(next).seal(k[:], sealed(*l)))
		} else if spare := d.Keys.next(d.roster.Origin); spare != nil {
			l.Seals = append(l.Seals, spare.seal(nil, sealed(*l)))
		}
		d.unsigned = l
	}
	l := d.unsigned
	if copy(l.Signature[:], d.Keys.Sign(d.roster, new(l.Warrant()).Signed(d.roster))) == 0 {
		return false
	}
	d.sealedAt = cmp.Or(d.sealedAt, l.Serial)
	if !opensTwice(l) {
		d.sealedAt = 0
	}
	if d.label == nil || l.File != d.label.File {
		d.fileAt = l.Serial
		d.drawPanel(l.File)
	}
	for _, w := range d.witnesses {
		w.asks = 0
		if d.label != nil && w.serial >= d.label.Serial {
			w.askedAt = time.Time{}
		}
	}
	d.parts = d.newParts(l)
	d.label = l
	d.unsigned = nil
	return true
}

// newParts returns l's table of contents, and as many of the pages that the last label lacks as fit in one packet with it.
// A witness that fetched those would cost the leader three times as many messages. Most orders change only the last pages.
func (d *Writer) newParts(l *wire.Label) (parts [][]byte) {
	var before contents
	if d.label != nil {
		before, _ = parseContents(d.Find(d.label.Contents)) // without it, all pages are new
	}
	table, _ := parseContents(d.Find(l.Contents))
	fits := func(part []byte) bool {
		m := &wire.Escrow{Label: *l, Readmits: math.MaxUint64, Parts: append(slices.Clip(parts), part)}
		return len(wire.Marshal(m)) < wire.OnePacket
	}
	if !fits(d.Find(l.Contents)) {
		return nil
	}
	parts = append(parts, d.Find(l.Contents))
	for _, page := range slices.Backward(table) {
		if !slices.Contains(before, page) && fits(d.Find(page)) {
			parts = append(parts, d.Find(page))
		}
	}
	return parts
}

// Subject returns that of the last label's warrant, or zero.
func (d *Writer) Subject() cosign.Hash {
	if d.label == nil {
		return cosign.Hash{}
	}
	return d.label.Warrant().Subject
}

// OpensFor reports whether the authority of a roster can open the last escrow.
func (d *Writer) OpensFor(roster *cosign.Roster) bool {
	return roster.Authority == d.roster.Authority || d.sealedAt > 0
}

// Panel returns those who keep a proposed roster. Every leader draws the same, and no witness can foresee it.
func (k *Keys) Panel(roster *cosign.Roster, file cosign.Digest) (panel []core.Peer) {
	if own := k.of(roster); own != nil && file.Size > 0 {
		order := rand.New(rand.NewChaCha8([32]byte(own.derive("panel\n", file.Root[:])))).Perm(len(roster.Witnesses))
		for _, i := range order[:min(len(order), panelSize)] {
			panel = append(panel, core.Witness(roster, i))
		}
	}
	return panel
}

func (d *Writer) drawPanel(file cosign.Digest) {
	for _, w := range d.witnesses {
		w.inPanel, w.hasFile = false, false
	}
	for _, p := range d.Keys.Panel(d.roster, file) {
		d.byPeer[p].inPanel = true
	}
}

// Readmit has a witness that has forgotten keep the orders again. A recall must be safe that was written after its [wire.Forgot] came.
func (d *Writer) Readmit(p core.Peer, nonce uint64) {
	if w := d.byPeer[p]; w != nil {
		w.readmits = nonce
		w.hasFile = false
		w.asks = 0
		w.askedAt = time.Time{}
	}
}

// Receive takes a witness's answer.
func (d *Writer) Receive(from core.Peer, m *wire.Escrowed) {
	w := d.byPeer[from]
	if w == nil || d.label == nil || m.Rank.Ballot != d.label.Ballot {
		return
	}
	serial := min(m.Rank.Serial, d.label.Serial)
	if serial == d.label.Serial {
		w.readmits, w.restarted = 0, false
	} else if serial > w.serial {
		w.askedAt = time.Time{} // it is ready for the next
	}
	w.serial, w.hasFile = max(w.serial, serial), w.hasFile || m.File && serial >= d.fileAt
}

// Kept returns the newest serial that a threshold of a roster's witnesses hold, or 0.
func (d *Writer) Kept(roster *cosign.Roster) uint64 {
	serials := make([]uint64, len(roster.Witnesses))
	for i := range serials {
		if w := d.byPeer[core.Witness(roster, i)]; w != nil {
			serials[i] = w.serial
		}
	}
	slices.Sort(serials)
	return serials[len(serials)-roster.Threshold]
}

// FileIsKept reports whether the last escrow names no roster, or enough of its panel keep that.
func (d *Writer) FileIsKept() bool {
	count := 0
	for _, w := range d.witnesses {
		if w.inPanel && w.hasFile {
			count++
		}
	}
	return d.label != nil && (d.label.File.Size == 0 || count >= min(panelSize/2, d.roster.Threshold))
}

// Send asks those whose turn has come, and reports whether any is left. While something waits, they are asked more often.
func (d *Writer) Send(awaited bool) (more bool) {
	if d.label == nil {
		return false
	}
	now := d.env.Clock.Now()
	room := 1 + int(min(now.Sub(d.askedAt), 100*time.Millisecond)*askPerSecond/time.Second)
	if d.Pacer.IsBehind() {
		room = 1 + room/whileBehind
	}
	d.askedAt = now
	ready := d.Pacer.Ready(pacer.Change)
	for range d.witnesses {
		if room == 0 || !ready {
			return true
		}
		w := d.witnesses[d.turn]
		d.turn = (d.turn + 1) % len(d.witnesses)
		if d.isDue(w, now, awaited) {
			w.askedAt = now
			w.asks = w.asks + 1
			room = room - 1
			m := &wire.Escrow{Label: *d.label, File: w.inPanel, Readmits: w.readmits}
			if w.serial < d.label.Serial && d.Version >= wire.FirstEscrowParts {
				m.Parts = d.parts
			}
			d.Pacer.Send(m, w.peer)
			ready = d.Pacer.Ready(pacer.Change)
		}
	}
	return false
}

func (d *Writer) isDue(w *witness, now time.Time, awaited bool) bool {
	e := d.Directory.Find(w.peer)
	if e != nil && e.Boot() != w.boot { // it may have moved, or had its sit-out ended
		w.restarted = w.boot != 0
		w.boot = e.Boot()
		w.asks = 0
	}
	wait := max(askEvery, d.LeastGap)
	if w.serial >= d.label.Serial && (w.hasFile || !w.inPanel) && w.readmits == 0 && !w.restarted {
		wait = refreshEvery // its loss may have gone unnoticed
	} else if !awaited {
		wait = min(wait<<min(w.asks, 10), refreshEvery)
	}
	if now.Sub(w.askedAt) < max(wait, d.Pacer.RepeatGap()) {
		return false
	}
	// One that has not said hello yet may still be within reach. One of neither roster is not.
	return e != nil && (e.Index >= 0 || e.Contact.Address != "")
}
