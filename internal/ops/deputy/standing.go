package deputy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/consent"
	"halden.example/halden/internal/protocol/witness"
)

const (
	// saveWaitEvery is the most of a wait that a restart loses.
	saveWaitEvery = 10 * time.Minute
	// repeatEvery is how often an approval is sent again, in case the authority has lost it.
	repeatEvery = time.Hour
)

// standing is how far standing consent has got with one proposal.
type standing struct {
	judgedBy *cosign.Roster // the reviewed roster of verdict; nil until there is one
	verdict  error
	rejudge  time.Time // when a refusal is reconsidered, since an endorsement may have come

	// waited counts only the turns at which the witness ran, saw the log move, and told its operator. So neither a
	// clock that jumps nor a week without power shortens the wait.
	waited, saved time.Duration
	approvedAt    time.Time // when the authority last confirmed the approval, or zero
}

// consider applies the operator's decisions to the proposal.
func (d *Deputy) consider(ctx context.Context, status witness.Status, pause time.Duration) (r Report) {
	p := &d.proposal
	decisions, err := consent.Read(d.Settings)
	var reviewed *cosign.Roster
	if err == nil {
		reviewed, err = decisions.InForce(p.next, status.Evidence > 0, d.tookOffice)
	}
	if !errors.Is(err, consent.ErrNone) {
		r.Consent = new(Consent)
		if decisions.Reviewed != nil {
			r.Consent.Reviewed = decisions.Reviewed.Generation
		}
		if err != nil {
			r.Consent.Suspended = err.Error()
		}
	}
	if !p.isRead {
		r.Proposal = &Proposal{State: Unread}
	}
	if p.next == nil {
		return r
	}

	now := Proposal{ID: p.next.ID().String(), Generation: p.next.Generation, Changes: p.changes}
	key := config.ListedIn(p.from, d.Keys)
	if err == nil && key != nil {
		err = d.judge(ctx, reviewed, decisions.Servers, pause)
	}
	if err != nil && p.waited > 0 {
		d.forgetWait()
	}
	switch {
	case key == nil:
		now.State = NotAsked
	case decisions.ByHand.Is(p.next) && decisions.Delivered:
		now.State = ApprovedByHand
	case err != nil && !p.approvedAt.IsZero():
		now.State = ApprovedByConsent // which cannot be taken back
	case decisions.TurnedDown == now.ID:
		now.State = Objected
	case err != nil:
		now.State, now.Why = Wanted, err.Error()
	default:
		d.wait(status, pause)
		now.State, now.ApprovesIn = Waiting, max(0, decisions.Wait-p.waited)
		if now.ApprovesIn == 0 {
			now.State, now.Why = d.approve(ctx, key, decisions)
		}
	}
	d.tell(now)
	r.Proposal = &now
	return r
}

// tookOffice returns the roster of a generation, if the witness's log has it.
func (d *Deputy) tookOffice(generation uint64) *cosign.Roster {
	if r := d.rosters[generation]; r != nil {
		return r
	}
	file, err := d.Witness.Ledger().Roster(generation)
	if err != nil {
		return nil
	}
	if d.rosters == nil || len(d.rosters) >= 2 {
		d.rosters = map[uint64]*cosign.Roster{}
	}
	d.rosters[generation], _ = cosign.PeekRoster(file) // the ledger has checked it
	return d.rosters[generation]
}

// judge returns nil if standing consent covers the proposal.
func (d *Deputy) judge(ctx context.Context, reviewed *cosign.Roster, servers []string, pause time.Duration) error {
	p := &d.proposal
	if p.judgedBy != nil && p.judgedBy.ID() == reviewed.ID() && (p.verdict == nil || time.Now().Before(p.rejudge)) {
		return p.verdict
	}
	p.judgedBy, p.rejudge = reviewed, time.Now().Add(30*pause)
	if config.ListedIn(p.next, d.Keys) == nil {
		p.verdict = errors.New("it does not list this witness with its keys")
		return p.verdict
	}
	c := consent.Case{Reviewed: reviewed, InOffice: p.from, Next: p.next}
	p.verdict = c.Judge()
	if p.verdict == nil || c.Strangers() == 0 {
		return p.verdict
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	endorsements, _ := application.FetchEndorsements(ctx, &writeapi.Client{Servers: servers}) // without them, new keys are strangers
	c.Endorsed = func(old, next cosign.Listing) bool { return endorsements.Lead(reviewed.Origin, old, next) }
	p.verdict = c.Judge()
	return p.verdict
}

// approve sends the approval if that is due. It returns the state, and why that is still [Waiting].
func (d *Deputy) approve(ctx context.Context, key *config.WitnessKey, decisions consent.Decisions) (State, string) {
	p := &d.proposal
	if p.approvedAt.IsZero() || time.Since(p.approvedAt) >= repeatEvery {
		ctx, cancel := context.WithTimeout(ctx, requestLimit)
		defer cancel()
		sender := &http.Client{Transport: whileDecided{d.Settings, decisions, cancel}}
		err := (&writeapi.Client{Servers: decisions.Servers, HTTP: sender}).Approve(ctx, key.Name, key.Signing.Sign(cosign.ApprovalMessage(p.from.ID(), p.next.ID())))
		if err != nil && p.approvedAt.IsZero() {
			return Waiting, err.Error()
		}
		p.approvedAt = time.Now()
	}
	return ApprovedByConsent, ""
}

func (d *Deputy) waitFile() string { return filepath.Join(d.Settings.Data, "consent-wait") }

// wait counts a turn. The first one only tells the operator. A witness that is cut off may be missing a withdrawal, or evidence.
func (d *Deputy) wait(status witness.Status, pause time.Duration) {
	p := &d.proposal
	if p.told.State != Waiting || status.Stopped || status.CutOff {
		return
	}
	p.waited += pause
	if p.waited-p.saved >= saveWaitEvery {
		p.saved = p.waited
		_ = config.WritePublic(d.waitFile(), fmt.Appendln(nil, p.next.ID(), int64(p.waited))) // if that fails, a restart waits longer
	}
}

// recallWait returns how long an earlier run has waited for that roster.
func (d *Deputy) recallWait(next *cosign.Roster) time.Duration {
	var id string
	var waited time.Duration
	text, _ := os.ReadFile(d.waitFile())
	_, err := fmt.Sscanln(string(text), &id, &waited)
	if err != nil || id != next.ID().String() {
		return 0
	}
	return waited
}

func (d *Deputy) forgetWait() {
	d.proposal.waited, d.proposal.saved = 0, 0
	os.Remove(d.waitFile())
}
