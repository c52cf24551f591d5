package deputy

import (
	"context"
	"math/rand/v2"
	"time"

	"halden.example/halden/cosign"
)

// A proposal is all that a deputy knows of the one that the authority's orders name. It begins anew
// with each, so that a roster which was shown for a moment and then withdrawn has not been waited for.
type proposal struct {
	file     cosign.Digest  // zero if there is none
	from     *cosign.Roster // that was in office when the deputy heard of it
	fetchAt  time.Time
	isRead   bool           // the file has come, or is that of from
	next     *cosign.Roster // nil unless the file is a successor of from
	changes  string
	told     Proposal // what the log has last said of it
	standing          // how far standing consent has got with it
}

// fetchDelay spreads the downloads of a large roster, which would otherwise take the replicas' links from the log.
// With 2,000 witnesses that is one to eleven minutes, and 2 MB a second.
func fetchDelay(witnesses int) time.Duration {
	least := 15 * time.Microsecond * time.Duration(witnesses*witnesses)
	return least + rand.N(10*least)
}

// follow notes which file is proposed, and fetches that.
func (d *Deputy) follow(ctx context.Context, file cosign.Digest) {
	p, present := &d.proposal, d.inOffice()
	if p.from == nil || file != p.file || present.ID() != p.from.ID() {
		if p.next != nil {
			d.forgetWait()
		}
		*p = proposal{file: file, from: present, fetchAt: time.Now().Add(fetchDelay(len(present.Witnesses)))}
		p.isRead = file.Size == 0 || file == cosign.DigestOf(present.Bytes())
	}
	if p.isRead || time.Now().Before(p.fetchAt) {
		return
	}
	var data []byte
	err := d.Do(ctx, func() { data = d.Witness.FetchProposedRoster() })
	if err != nil || cosign.DigestOf(data) != file {
		return
	}
	p.isRead = true
	next, err := cosign.PeekRoster(data)
	if err == nil && next.Origin == present.Origin && next.Generation == present.Generation+1 {
		p.next, p.changes = next, Describe(present, next, 10)
		p.waited = d.recallWait(next)
	}
}

// tell logs each new state of the proposal.
func (d *Deputy) tell(now Proposal) {
	p := &d.proposal
	if now.State == p.told.State && (now.Why == "") == (p.told.Why == "") {
		return
	}
	p.told = now
	log := d.Log.With("generation", now.Generation, "id", now.ID, "changes", now.Changes)
	switch {
	case now.State == Wanted:
		log.Warn(`a roster is proposed, and your approval is wanted: read "halden roster proposal"`, "because", now.Why)
	case now.State == Waiting && now.Why != "":
		log.Warn("standing consent covers the proposed roster, but the witness cannot approve it", "because", now.Why)
	case now.State == Waiting:
		log.Warn(`a roster is proposed, and standing consent will approve it unless you run "halden roster object"`, "in", now.ApprovesIn)
	case now.State == ApprovedByConsent:
		log.Info("the witness has approved the proposed roster, by your standing consent")
	}
}
