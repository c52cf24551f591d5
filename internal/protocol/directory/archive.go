package directory

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// What a replica believes of a witness's history is no older than that witness's last hello. A hello may come
// alone because the witness is in office and has it all, because its build is an earlier one, or because the
// [wire.Archive] was lost. So silence is believed only after quietHellos in a row. With a tenth
// of the datagrams lost, that is wrong one time in a million.
const quietHellos = 6

func (e *Entry) hearArchive(a *wire.Archive, now time.Time) {
	if a.Boot == e.archive.Boot && a.Serial < e.archive.Serial {
		return // it was overtaken
	}
	if e.Contact.Address != "" && max(a.Missing, e.archive.Missing)-min(a.Missing, e.archive.Missing) > cosign.Window {
		e.recounted = now
	}
	if e.archive = *a; a.Limited || a.Missing > 0 {
		e.quiet = 0
	}
}

// countQuiet is called after each new hello.
func (e *Entry) countQuiet(restarted bool) {
	if restarted {
		e.quiet = 0
	}
	switch a := e.archive; {
	case !e.current, a.Boot == e.boot && a.Serial >= e.serial && (a.Limited || a.Missing > 0):
		e.quiet = 0 // one that is behind may jump, which leaves holes
	case e.head == 0:
		e.quiet = quietHellos // the log has only just begun
	default:
		e.quiet = min(e.quiet+1, quietHellos)
	}
}

// history returns what the witness had at its last hello. It is zero if the witness does not say, or if that is in doubt.
func (e *Entry) history() (a wire.Archive, sure bool) {
	says := e.archive.Boot == e.boot && (e.archive.Limited || e.archive.KeepsAll)
	if says && (e.archive.Serial >= e.serial || e.archive.Limited) { // limits last until a restart
		return e.archive, true
	}
	return wire.Archive{}, e.quiet >= quietHellos && (e.Index >= 0 || !says)
}

// callDoubtful asks for a hello from those that stay and whose history is in doubt. Unasked, six take two minutes.
func (s *Server) callDoubtful(next *cosign.Roster) {
	var to []core.Peer
	for _, e := range s.entries {
		_, stays := next.Index(string(e.Peer))
		if _, sure := e.history(); stays && !sure && e.current && e.heardLately(s.env.Clock.Now()) {
			to = append(to, e.Peer)
		}
	}
	if len(to) > 0 && len(s.Fetching(next)) > 0 {
		s.pacer.Send(&wire.Rally{Replica: string(s.env.Self)}, to...)
	}
}
