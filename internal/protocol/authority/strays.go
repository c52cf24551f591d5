package authority

import (
	"slices"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// Standbys that are cut off hand the lead down, and take changes. If the leader renews its claim meanwhile, it keeps its feed, so theirs
// has the higher ballot though the log has gone on without it. A change of such a stray feed may undo one that the leader has confirmed since.
// The newest plan's own feed is stray too if the log has outrun that plan, as when no disk has taken the later ones.

// A new leader reads so much of the log to find out. If there is more, it drops every stray change.
const missedStatements, missedBytes = 600, 16 << 20

// strays is what a new leader knows of such feeds.
type strays struct {
	after, before wire.Ballot // their ballots lie between these
	outrun        bool        // or the only one is the newest plan's
	fork          *wire.Plan  // the oldest that any of their holders has; nil if there is none
	// missed has the changes in the statements that fork lacks, each until its turn in a stray feed, and the rivals that the leader has taken. It is nil if they are not known.
	// It belongs to [desk.reading] at first.
	missed map[[16]byte]*intake.Survey
}

func (s *strays) isStray(feed wire.Ballot) bool {
	return s.outrun || feed.Above(s.after) && s.before.Above(feed)
}

// keptItsLeader reports whether nothing shows another leader since the newest plan, up to a statement. That of the plan had
// judged all that it inherited, so it has dropped nothing since, and told nobody that a waiting change is gone.
func keptItsLeader(f *paxos.Findings, stamped uint64) bool {
	p := &f.Newest.Plan
	return !p.Ballot.IsOld() && !p.Unranked && p.Settled != 0 && p.Since == p.Feed && stamped <= p.Head+missedStatements &&
		!f.Edition.Ballot.Above(p.Ballot) && !slices.ContainsFunc(f.Standings, func(s paxos.Standing) bool { return s.Feed.Ballot.Above(p.Feed) })
}

func (d *desk) findStrays(newest *wire.Plan) {
	d.after, d.before = newest.Feed, newest.Ballot
	if d.outrun {
		d.fork = newest
		return
	}
	for _, s := range d.backlogs {
		if d.isStray(s.Feed.Ballot) && (d.fork == nil || d.fork.Above(s.Plan.Rank)) {
			d.fork = &s.Plan
		}
	}
}

// findRivals marks the changes of the leader's own side that a stray backlog does not have ahead of all that only it has.
func (r *Replica) findRivals(stray []heirloom) {
	all, listed, ahead := r.leading.desk.heirloom, map[[16]byte]bool{}, map[[16]byte]bool{}
	for _, h := range all {
		listed[h.ID] = !h.stray
	}
	for _, s := range stray {
		if ahead[s.ID] = listed[s.ID] || r.hasTaken(s.ID); !ahead[s.ID] {
			for i, h := range all {
				all[i].rival = h.rival || !h.stray && !ahead[h.ID]
			}
			return
		}
	}
}

// readMissed is for the background.
func (s *strays) readMissed(log *ledger.Ledger, head uint64, adopted []*pendingStatement) {
	if s.fork == nil || head > s.fork.Head+missedStatements {
		return
	}
	var lists [][]byte
	for number, size := s.fork.Head+1, 0; number <= head; number++ {
		statement, err := log.Parsed(number)
		if err != nil {
			return
		}
		if size += statement.PayloadSize(); size > missedBytes {
			return
		}
		if statement.PayloadSize() == 0 || plans(s.fork, number, statement.Bytes()) {
			continue
		}
		payload, err := log.Payload(number)
		if err != nil {
			return
		}
		lists = append(lists, intake.ChangesIn(statement, payload[:statement.Batch.Size], payload[statement.Batch.Size:])...)
	}
	for _, l := range adopted {
		if !isPlanned(l.tip, s.fork) {
			lists = append(lists, intake.ChangesIn(l.tip.Statement, l.batch(), l.changes())...)
		}
	}
	s.missed = intake.SurveysOf(lists)
}
