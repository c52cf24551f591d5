package evidence

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
)

// NoteStampReport keeps a stamp that a peer has shown, if the witness has none at that number.
func (k *Collector) NoteStampReport(from core.Peer, s *cosign.Stamp) {
	if s.Number <= k.head.Number || s.Number > k.head.Number+2*cosign.Window || s.Roster != k.roster.ID() || len(k.stampsAt(s.Number, s.Roster)) > 0 {
		return
	}
	if k.env.Crypto.CheckStamp(k.roster, s) != nil {
		k.config.Budget.Fine(from, budget.Forgery)
		return
	}
	k.stampReports = append(k.stampReports, s)
}

// stampsAt returns a roster's stamps of a number past the head, whoever has shown them.
func (k *Collector) stampsAt(number uint64, roster cosign.Hash) []*cosign.Stamp {
	stamps := slices.Concat(k.stampReports, k.config.Candidates(number))
	return slices.DeleteFunc(stamps, func(s *cosign.Stamp) bool { return s.Number != number || s.Roster != roster })
}

// JudgeStampReports holds the stamps that the head has passed against the published log, and drops them.
func (k *Collector) JudgeStampReports() {
	k.stampReports = slices.DeleteFunc(k.stampReports, func(s *cosign.Stamp) bool {
		if s.Number > k.head.Number {
			return s.Roster != k.head.Roster.ID()
		}
		k.JudgePassed(s)
		return true
	})
}

// StampReports returns the stamps that the witness knows of only by gossip. The caller must not change them.
func (k *Collector) StampReports() []*cosign.Stamp { return k.stampReports }
