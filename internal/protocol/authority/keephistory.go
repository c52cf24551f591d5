package authority

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
)

// The witnesses that retire may be the last with the log's history, and newcomers can fetch it only from nodes that stay.
// So a handover needs a replica that has all of it and no limits. The replicas' disks may all be lost, so it also waits while
// the next witnesses fetch it. No time-out ends either wait, but an operator's order does.

// historyAfter is the age at which a statement counts as history. It allows for 25 s between
// two hellos, and for the seconds in which a witness fills a fresh hole.
const historyAfter = time.Minute

// tendHistoryNeeded lets the history grow until the approval. After that, newcomers that fetch more slowly than it grows would never end.
func (r *Replica) tendHistoryNeeded() {
	if head := r.head.Number; r.approvedNext() == nil || !r.Serving() {
		r.historyNeeded = head - min(head, max(cosign.Window, uint64(historyAfter/r.config.Interval)))
	}
}

func (r *Replica) historyMayChangeHands() bool {
	have, needed := r.directory.HistoryHolders(r.succession.Next, r.historyNeeded)
	return r.orders().Proposal.Abandoned || r.someReplicaKeepsAll() && have >= needed
}

func (r *Replica) someReplicaKeepsAll() bool {
	all := r.histories("")
	return slices.ContainsFunc(r.replicas(), func(p core.Peer) bool {
		h, inTouch := all[p]
		return inTouch && h.KeepsAll() && h.Missing == 0
	})
}

// adviseOnHistory says why no replica counts as having the whole history, and how to go on.
func (r *Replica) adviseOnHistory() string {
	all, mend := r.histories(""), "Add a replica without [keep], or take that out of one that has deleted nothing yet"
	var states []string
	for _, p := range r.replicas() {
		state := "is out of touch"
		switch h, inTouch := all[p]; {
		case h.Pruned > 0:
			state = fmt.Sprint("has deleted the statements up to ", h.Pruned)
		case h.Limited:
			state = "has limits under [keep]"
		case inTouch:
			state = fmt.Sprintf("has up to %d statements to fetch, or to read back after its start", h.Missing)
			fallthrough
		default:
			mend = "Let a replica without [keep] run until it has it all"
		}
		states = append(states, string(p[1:])+" "+state)
	}
	return fmt.Sprintf(`No replica is known to keep the log's whole history: %s. %s. Or go on with "halden roster abandon-history %s", which may lose the old statements that only retiring witnesses have.`,
		strings.Join(states, "; "), mend, r.succession.Next.ID())
}

// AbandonHistory lets the proposed roster, which must have that id, take office though no replica has the
// whole history. It deletes nothing, and lapses with the proposal. It is an order.
func (r *Replica) AbandonHistory(roster cosign.Hash, done func(error)) {
	r.order(&orders.AbandonHistory{Roster: roster}, nil, done)
}
