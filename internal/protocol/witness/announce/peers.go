package announce

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/sample"
)

const (
	// An announcement asks so many peers in each round of [sample.Retry]. Each new peer costs a key, so it takes
	// its time unless the witness waits for nothing else.
	hurriedCalls, CalmCalls = 1000, 64
	// maxLookups is how many addresses it looks up in a round.
	maxLookups = 3 * wire.MaxWhere
)

// An announcement tells the roster in office of the record's incarnation.
type announcement struct {
	roster *cosign.Roster
	ask    *wire.AskPending // with the notice

	silent   []int32            // the indexes of those who have yet to keep the notice, in the order of asking
	cursor   int                // in silent
	laps     int                // how often the cursor has begun anew
	next     time.Time          // of the next round
	informed map[core.Peer]bool // those that have answered with the notice
}

// mayAnnounce reports whether the witness may begin to tell its peers itself. The end of any sit-out must
// be in sight, so that a mistaken start from an empty folder does not cost the true folder a sit-out.
func (x *Announcer) mayAnnounce(record Standing) bool {
	return record.InTouch && x.config.RollCalls.Present().Complete() && !record.SittingOut
}

// Wake asks the next peers, and returns when it will ask more. It tells each new roster too, but signs meanwhile.
func (x *Announcer) Wake(now time.Time) time.Time {
	if a := x.announcement; a == nil || a.roster != x.roster {
		record := x.config.Standing()
		if !x.owesNotice(record) || !x.mayAnnounce(record) || x.seat.givenAt != 0 && !x.seat.isUnkept {
			return core.Never
		}
		ask := x.config.Notice()
		if ask == nil {
			return core.Never
		}
		x.announcement = &announcement{roster: x.roster, ask: ask, silent: core.ShuffledPeers(x.env, x.roster), informed: map[core.Peer]bool{}}
	}
	a, record := x.announcement, x.config.Standing()
	core.Assert(a.cursor <= len(a.silent), "an announcement goes through its silent peers")
	if !now.Before(a.next) {
		a.next = now.Add(sample.Retry)
		if !x.logCarriesNotice(record) {
			x.callSilent(a, record)
		}
	}
	if !x.config.Suffices(a.roster, len(a.informed)) && (record.Unannounced || a.laps < 3) {
		return a.next
	}
	x.announcement, x.announcedTo = nil, a.roster.Generation
	if record.Unannounced {
		x.config.Announced()
	}
	return core.Never
}

// callSilent is one round of an announcement.
func (x *Announcer) callSilent(a *announcement, record Standing) {
	if a.cursor == len(a.silent) {
		a.silent = slices.DeleteFunc(a.silent, func(i int32) bool { return a.informed[core.Witness(a.roster, int(i))] })
		a.cursor, a.laps = 0, a.laps+1
	}
	waits, calls := record.Unannounced, CalmCalls
	if waits && record.Head >= record.Barred && a.laps < 3 {
		calls = hurriedCalls
	}
	var ask, unheard []core.Peer
	for _, i := range a.silent[a.cursor:min(len(a.silent), a.cursor+calls)] {
		peer := core.Witness(a.roster, int(i))
		located := x.config.Directory.Known(peer)
		if address := x.config.RollCalls.Present().AddressOf(i); !located && address != "" {
			x.env.Net.Locate(peer, address)
			located = true
		}
		a.cursor++
		if located {
			ask = append(ask, peer)
		}
		if waits && (!located || a.laps > 1) {
			unheard = append(unheard, peer)
		}
	}
	x.env.Rand.Shuffle(len(unheard), func(i, j int) { unheard[i], unheard[j] = unheard[j], unheard[i] })
	x.config.Directory.Locate(unheard[:min(len(unheard), maxLookups)]...)
	x.env.Net.Send(a.ask, ask...)
}

// NoteAnswer counts a peer's answer to the announcement, and reports whether it is one.
func (x *Announcer) NoteAnswer(from core.Peer, m *wire.Pending) bool {
	a := x.announcement
	if a == nil || m.Nonce != a.ask.Nonce {
		return false
	}
	_, listed := a.roster.Index(string(from))
	if listed && m.Notice.Incarnation == a.ask.Notice.Incarnation {
		a.informed[from] = true
	}
	return true
}
