package authority

import (
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// inviteAfter is longer than newcomers take for whom the replicas are enough.
	inviteAfter = 10 * time.Second
	// inviteEvery is how often each witness is told. It keeps its guests for [core.Retirement], and so through five losses.
	inviteEvery = 20 * time.Second
)

// An invitation asks the witnesses in office, in turn, to let the next roster's newcomers read the log.
// The leader makes one while an approved handover waits for those to catch up, or to fetch the history.
type invitation struct {
	message *wire.Approved // nil until it is first sent
	at      time.Time      // when the next witness is told; zero while none is to be
	told    int            // the index of the last
}

func (r *Replica) tendInvitation() {
	v, next, present := &r.leading.invitation, r.approvedNext(), r.head.Roster
	switch {
	case next == nil || v.message != nil && v.message.Roster != next.ID():
		*v = invitation{}
		return
	case v.at.IsZero():
		v.at = r.now.Add(inviteAfter)
	}
	if r.now.Before(v.at) {
		return
	}
	if r.directory.Ready(next) >= next.Threshold && len(r.directory.Fetching(next)) == 0 {
		v.at = r.now.Add(time.Second)
		return
	}
	if v.message == nil {
		h := r.approvals()
		if h == nil {
			v.at = r.now.Add(inviteEvery)
			return
		}
		v.message = &wire.Approved{File: r.state.Proposed.File, Roster: h.Roster, Signers: h.Approvals.Signers, Signature: h.Approvals.Signature}
	}
	if r.now.Sub(v.at) > time.Second {
		v.at = r.now // what a pause has missed is not made up in a burst
	}
	for n := len(present.Witnesses); !r.now.Before(v.at); v.at = v.at.Add(inviteEvery / time.Duration(n)) {
		v.told = (v.told + 1) % n
		r.env.Net.Send(v.message, core.Witness(present, v.told))
	}
}
