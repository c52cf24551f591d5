package signer_test

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/lab/fakebls"
)

// An agent is a key outside the process, and the background in which it signs when the test lets it.
type agent struct {
	cosign.AuthoritySigner
	disk.FS
	*signer.Signer
	t       *testing.T
	roster  *cosign.Roster
	now     time.Time
	waiting func() // the request that it has, or nil
	err     error
	salt    byte // makes its signatures vary, if it is not 0
}

func newAgent(t *testing.T) *agent {
	keys := fakebls.NewNetwork(4, 3)
	a := &agent{AuthoritySigner: keys.Authority, t: t, roster: keys.Roster, now: time.Unix(1e9, 0)}
	a.Signer = signer.New(signer.Config{
		Key: a, Origin: a.roster.Origin, SignatureLife: 3 * time.Second, RetryAfter: 100 * time.Millisecond,
		FS: a, Log: slog.New(slog.DiscardHandler), Now: func() time.Time { return a.now }, Wake: func() {},
	})
	a.Tend()
	return a
}

func (a *agent) Sign(_ io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if a.err != nil {
		return nil, a.err
	}
	signature, err := a.AuthoritySigner.Sign(nil, message, opts)
	signature[0] ^= a.salt
	return signature, err
}

func (a *agent) Background(work func()) *disk.Job {
	if a.waiting != nil {
		a.t.Fatal("the agent was asked for two signatures at once")
	}
	job := new(disk.Job)
	a.waiting = func() {
		work()
		job.Finish()
	}
	return job
}

func (a *agent) pass(d time.Duration) {
	a.now = a.now.Add(d)
	a.Tend()
}

func (a *agent) answerAfter(d time.Duration) {
	a.waiting()
	a.waiting = nil
	a.pass(d)
}

func (a *agent) requireState(want signer.State) {
	a.t.Helper()
	if got := a.State(a.roster); got != want {
		a.t.Fatalf("the state is %d, and not %d", got, want)
	}
}

func TestASignatureIsReadyOnceTheAgentHasAnswered(t *testing.T) {
	a, message := newAgent(t), []byte("stamp")
	a.requireState(signer.Untried)
	a.TrySign(a.roster, message) // the agent is busy with the first probe
	a.answerAfter(time.Millisecond)
	a.requireState(signer.Sound)
	if _, ready := a.TrySign(a.roster, message); ready || !a.WasAsked(a.roster, message) {
		t.Fatal("the message should be with the agent")
	}
	a.answerAfter(time.Millisecond)
	signature, ready := a.TrySign(a.roster, message)
	if !ready || !ed25519.Verify(a.roster.AuthorityKey(), message, signature) {
		t.Errorf("it gives %x, and ready is %v", signature, ready)
	}
}

func TestAnAgentThatHangsOrFailsCountsAsFailingUntilItSignsInTime(t *testing.T) {
	a := newAgent(t)
	a.pass(signer.Stall + 1)
	a.requireState(signer.Failing)
	if signer.Signs(a.Reported(a.roster)) {
		t.Error("it is reported to sign, and never has")
	}
	a.answerAfter(0)
	a.requireState(signer.Failing)
	if !signer.Signs(a.Reported(a.roster)) {
		t.Error("it is slow, but reported to give nothing")
	}
	a.pass(time.Second)
	a.answerAfter(time.Millisecond)
	a.requireState(signer.Sound)

	a.err = errors.New("locked")
	a.pass(time.Second)
	a.answerAfter(time.Millisecond)
	a.requireState(signer.Failing)
}

func TestTheEscrowsSeedIsUsedOnlyOnceItHasComeOutTheSameTwice(t *testing.T) {
	a := newAgent(t)
	for i, step := range []struct {
		salt  byte
		state signer.State
		ready bool
	}{{1, signer.Sound, false}, {2, signer.Varies, false}, {2, signer.Sound, true}} {
		a.salt = step.salt
		a.answerAfter(time.Millisecond)
		a.requireState(step.state)
		if _, ready := a.TrySign(a.roster, escrow.KeyMessage(a.roster.Origin)); ready != step.ready {
			t.Fatalf("after %d signatures, ready is %v", i+1, ready)
		}
		if a.waiting == nil {
			a.pass(time.Second)
		}
	}
}
