package payload

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/rosterdiff"
	"halden.example/halden/internal/store/ledger"
)

// VetEvery is the time between the first steps of vetting a roster.
// All witnesses vet a roster at the same time, and many may share a processor. So each begins
// with half a percent of one, and takes more only while its steps stay quick.
const VetEvery = 2 * time.Second

// A rebuiltRoster is the last file that the witness has made from an offered difference.
type rebuiltRoster struct {
	difference, digest cosign.Digest
	file               []byte
}

// SetRoster is for a roster that has taken office.
func (g *Gatherer) SetRoster(roster *cosign.Roster) {
	g.roster = roster
	g.vetter = ledger.Vetter{}
	g.rebuilt = rebuiltRoster{}
}

// Wake returns when the vetting of an offered roster goes on.
func (g *Gatherer) Wake() time.Time { return g.vetter.Wake() }

// KeepOffered stores and applies a batch that the leader has offered: see
// [stream.ReceiverConfig]. A roster, which may come as its difference, must be vetted first. What is no valid roster is
// stored all the same, and judged with its statement.
func (g *Gatherer) KeepOffered(d cosign.Digest, leader core.Peer) (held, kept bool) {
	if d == g.rebuilt.difference {
		d = g.rebuilt.digest
	}
	if g.config.Batches.WasPrepared(d) {
		return true, true
	}
	if g.config.Batches.IsPrepared(d) {
		return true, g.config.Batches.KeepPrepared(d)
	}
	if preparing, busy := g.config.Batches.Preparing(); busy {
		return g.config.Batches.Has(d) || preparing == d, false
	}
	data := g.AtHand(d)
	if data == nil {
		if g.config.Stream.Stalled(d) && g.config.Downloads.Admit(d, leader) {
			g.Fetch(d, 0, leader)
		}
		return false, false
	}
	if file, digest, err := rosterdiff.Apply(g.roster.Bytes(), data); err == nil && d != g.rebuilt.digest {
		g.rebuilt = rebuiltRoster{d, digest, g.env.Work.Share(file)}
		return g.KeepOffered(digest, leader)
	}
	next, err := g.vetter.Vet(g.roster, data, VetEvery, g.env.Clock)
	if next != nil {
		g.config.Offered(next)
	} else if err != nil {
		g.config.Batches.Overtake()
	}
	if next != nil || err != nil {
		g.config.Batches.Prepare(d, data)
	}
	return true, g.config.Batches.IsPrepared(d) && g.config.Batches.Has(d)
}
