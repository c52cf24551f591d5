package authority

import (
	"fmt"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// soonFetched statements take about ten seconds to fetch. A client asks again for that long.
const soonFetched = 64

// history says how much of the published log this replica lacks.
func (r *Replica) history() wire.History {
	return wire.History{Pruned: r.ledger.Floor() - 1, Missing: max(r.ledger.Holes(ledger.Statements), r.ledger.Holes(ledger.Certificates))}
}

// checkHistoryStays refuses to let a replica leave while it has more of the log than any
// other, and one of those is still fetching that. The witnesses may all have pruned it.
// One that is out of touch may have all of it.
func (r *Replica) checkHistoryStays(leaving core.Peer) error {
	all := map[core.Peer]wire.History{r.env.Self: r.history()}
	for _, n := range r.log.Neighbours() {
		all[n.Peer] = n.History
	}
	own, inTouch := all[leaving]
	delete(all, leaving)
	var missing uint64
	for _, h := range all {
		if h.Pruned+h.Missing <= own.Pruned+own.Missing {
			return nil
		}
		missing = max(missing, h.Missing)
	}
	if missing == 0 || !inTouch && missing <= soonFetched {
		return nil
	}
	why := ErrConflict
	if missing <= soonFetched {
		why = ErrUnavailable
	}
	return fmt.Errorf("%w: it may have more of the log than any other replica, and one has yet to fetch %d old statements: wait for that, or use --force, which may lose them",
		why, missing)
}
