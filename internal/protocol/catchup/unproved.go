package catchup

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// The hashes that would prove an anchor to extend what a node has verified may be gone from every node. The certificates
// still show it: any two of one roster share an honest signer, which has checked that the later extends the earlier.
// That rests on the roster, where a proof rests on nothing. So a node first asks for the proof for proofPatience.
const proofPatience = 5 * time.Minute

// refusals holds, by the size of the log, for how long peers have been saying that they have no proof from there.
type refusals map[uint64]refusal

type refusal struct {
	lasted time.Duration
	last   time.Time
}

// note takes a peer's answer to a question for an anchor. Time without answers does not count.
func (r refusals) note(now time.Time, from uint64, m *wire.Unavailable) {
	if old := r[from]; !m.Busy && m.Head > from {
		r[from] = refusal{old.lasted + min(now.Sub(old.last), callLasts), now}
	}
}

// provable returns what the next anchor of a jump must be proved to extend: what is verified, if possible. The
// next best is the last handover, since newcomers will ask for the proof from there. The last is the empty log.
func (c *Catchup) provable(j *jump) cosign.Checkpoint {
	if c.refusals[j.verified.Number].lasted < proofPatience {
		return j.verified
	}
	if n, err := c.ledger.Handover(j.roster.Generation); err == nil && c.refusals[n].lasted < proofPatience {
		if root, err := c.ledger.RootAt(n); err == nil {
			return cosign.Checkpoint{Origin: j.verified.Origin, Number: n, Root: root}
		}
	}
	return cosign.Checkpoint{}
}
