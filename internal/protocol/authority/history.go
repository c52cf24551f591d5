package authority

import (
	"fmt"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// soonFetched statements take about ten seconds to fetch. A client asks again for that long.
const soonFetched = 64

// leastBehindJump is the least that a replica fetches behind a jump: an hour at the usual interval.
const leastBehindJump = 3600

// statementsBehindJump returns how many statements a replica with limits fetches behind a jump. It wants those of an hour, which
// it serves the full certificates of, but takes none that are too old to keep.
func statementsBehindJump(interval time.Duration, limits ledger.Limits) uint64 {
	statements := max(leastBehindJump, uint64(full.Kept/interval))
	if limits.Age > 0 {
		return min(statements, uint64(limits.Age/interval))
	}
	return statements
}

// history says how much of the published log this replica lacks. It vouches for nothing
// that it has yet to read back since its start, or to sync since it fetched it.
func (r *Replica) history() wire.History {
	h := wire.History{
		Pruned: r.ledger.Floor() - 1, Missing: max(r.ledger.Holes(ledger.Statements), r.ledger.Holes(ledger.Certificates), r.ledger.Unread()),
		Limited: r.config.Ledger.Limits != ledger.Limits{},
	}
	h.Unhashed.AtLeast, h.Unhashed.AtMost = r.catchup.Unhashed()
	if r.ledger.Unsynced() {
		h.Missing = max(h.Missing, 1)
	}
	for lack := range h.Extents {
		h.Extents[lack].EmptyTo, h.Extents[lack].WholeAfter = r.ledger.Extent(ledger.Lack(lack))
	}
	return h
}

// histories returns what this replica, and each that is in touch, lacks of the log. leaving is one that is to leave, or "".
func (r *Replica) histories(leaving core.Peer) map[core.Peer]wire.History {
	all := map[core.Peer]wire.History{r.env.Self: r.history()}
	for _, n := range r.inTouch() {
		// One that is far behind, or has lost its disk, will jump, and only then has holes to report.
		if n.Peer != leaving && (n.Head+cosign.Window < r.head.Number || n.Head == 0) {
			n.History.Missing, n.History.Extents = n.History.Missing+r.head.Number-n.Head, [2]wire.Extent{}
		}
		all[n.Peer] = n.History
	}
	return all
}

// hasAllOf reports whether one replica has all that another has. Counts of holes cannot be compared, for
// they may be different ones. So it may have holes only below all that the other has.
func hasAllOf(h, other wire.History) bool {
	if h.Missing > 0 && h.Extents == [2]wire.Extent{} {
		return false // it does not say where they are
	}
	for i, e := range h.Extents {
		if max(h.Pruned, e.WholeAfter) > max(other.Pruned, other.Extents[i].EmptyTo) {
			return false
		}
	}
	return true
}

// checkHistoryStays refuses to let a replica leave unless one that stays has all that it has, or none
// of those is still fetching. One that keeps everything can be succeeded only by another that does. The witnesses may all have
// pruned it. Of one that is out of touch the worst is assumed: that it has all if it leaves, and that it is fetching if it stays.
func (r *Replica) checkHistoryStays(leaving core.Peer) error {
	all := r.histories(leaving)
	own := all[leaving]
	var missing uint64
	var unknown core.Peer
	for _, p := range r.replicas() {
		switch h, known := all[p]; {
		case p == leaving:
		case !known:
			unknown = p
		case own.KeepsAll() && !h.KeepsAll():
		case h.Unhashed.AtMost > own.Unhashed.AtLeast:
			missing = max(missing, h.Missing, (h.Unhashed.AtMost-own.Unhashed.AtLeast+1)/2) // a statement has two hashes
		case hasAllOf(h, own):
			return nil
		default:
			missing = max(missing, h.Missing)
		}
	}
	if unknown != "" {
		return fmt.Errorf("%w: it may have more of the log than any other replica, and %s, which may have yet to fetch that, is out of touch: bring that back, or use --force, which may lose old statements",
			ErrConflict, unknown[1:])
	}
	if missing == 0 && own.KeepsAll() {
		return fmt.Errorf("%w: it may be the last replica that keeps everything: first add one without [keep] in its configuration, or use --force, which may lose old statements",
			ErrConflict)
	} else if missing == 0 {
		return nil
	}
	why := ErrConflict
	if missing <= soonFetched {
		why = ErrUnavailable
	}
	return fmt.Errorf("%w: it may have more of the log than any other replica, and one has yet to fetch %d old statements or their hashes, or to read them back after its start: wait for that, or use --force, which may lose them",
		why, missing)
}
