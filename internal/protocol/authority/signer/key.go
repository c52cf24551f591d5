package signer

import (
	"bytes"
	"crypto"
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
)

var (
	errStalled = errors.New("it takes over " + Stall.String())
	errVaries  = errors.New("its signatures of one message differ, so no order could be read back from the witnesses: use a signer that follows RFC 8032")
)

// A Key is one of the authority's keys, and the requests to it.
type Key struct {
	signer   *Signer
	key      cosign.AuthoritySigner
	requests []*request    // oldest first; only the last can be under way
	endedAt  time.Time     // when one last ended; zero before the first
	signedAt time.Time     // when one last gave a signature, however late
	failure  error         // why the last one to end or stall was no good; nil after a good one
	takes    time.Duration // a moving mean of how long each has taken
	seed     seed
}

// A request is for one signature.
type request struct {
	message   []byte
	since     time.Time // when it was made or, once job is nil, when it ended
	job       *disk.Job // fills in signature and err; nil once that has been noted
	signature []byte
	err       error // why there is no signature
}

// A seed is the signature from which the escrow's key is made. Some signers draw a new nonce each time, and
// no other leader could then open the escrow. So it is used only once it has come out the same twice.
type seed struct {
	signature []byte // the last that was made
	sure      bool   // the one before was the same
	varies    bool   // it was not
	madeAt    time.Time
}

func (s *seed) note(signature []byte, now time.Time) {
	same := bytes.Equal(s.signature, signature)
	*s = seed{signature: signature, sure: same, varies: !same && s.signature != nil, madeAt: now}
}

// check stops the replica if a key is in a state that the code is not made for.
func (k *Key) check() {
	for i, q := range k.requests {
		core.Assert(q.job == nil || i == len(k.requests)-1, "a key signs one thing at a time")
	}
	core.Assert(len(k.requests) == 0 || !k.inProcess(), "a key in the process has no requests")
	core.Assert(!k.seed.sure || !k.seed.varies, "a seed that varies is not used")
	core.Assert(!k.seed.varies || k.failure != nil, "a key whose seed varies counts as failing")
	core.Assert(k.takes <= Stall, "a slow key is never reported as one that gives nothing")
}

// inProcess reports whether the key signs at once, and cannot fail.
func (k *Key) inProcess() bool {
	_, ok := k.key.(*cosign.AuthorityKey)
	return ok
}

func (k *Key) isBusy() bool { return len(k.requests) > 0 && k.requests[len(k.requests)-1].job != nil }

// TrySign returns the signature of a message if that is ready. Otherwise it asks the key, if that is free,
// and the caller tries again with the same message at a later step.
func (k *Key) TrySign(message []byte) (signature []byte, ready bool) {
	signature = k.finished(message)
	return signature, len(signature) > 0
}

// finished returns nil, and may ask the key, if the signature has not been made.
func (k *Key) finished(message []byte) []byte {
	if k.inProcess() {
		signature, _ := k.key.Sign(nil, message, crypto.Hash(0))
		return signature
	}
	if bytes.Equal(message, k.signer.seedMessage) {
		if k.seed.sure {
			return k.seed.signature
		}
		if !k.seed.varies { // or it is left to the probes
			k.ask(message)
		}
		return nil
	}
	q := k.requestFor(message)
	if q == nil {
		k.ask(message)
		return nil
	}
	if q.job != nil {
		return nil
	}
	return q.signature
}

// requestFor returns the request for a message if it is under way or has lately ended, and otherwise nil.
func (k *Key) requestFor(message []byte) *request {
	if i := slices.IndexFunc(k.requests, func(q *request) bool { return bytes.Equal(q.message, message) }); i >= 0 {
		return k.requests[i]
	}
	return nil
}

// ask does nothing while another request is under way.
func (k *Key) ask(message []byte) {
	if k.isBusy() {
		return
	}
	c := &k.signer.config
	q := &request{message: message, since: c.Now()}
	q.job = c.FS.Background(func() { q.signature, q.err = k.key.Sign(nil, message, crypto.Hash(0)) })
	k.requests = append(k.requests, q)
	if q.job.Done() {
		c.Wake()
	}
}

func (k *Key) tend() {
	c := &k.signer.config
	now := c.Now()
	wasFailing := k.failure != nil
	if k.isBusy() {
		k.follow(k.requests[len(k.requests)-1], now)
	}
	k.requests = slices.DeleteFunc(k.requests, func(q *request) bool {
		age := now.Sub(q.since)
		return q.job == nil && (age > c.SignatureLife || q.err != nil && age > c.RetryAfter)
	})
	switch failing := k.failure != nil; {
	case failing && !wasFailing:
		c.Log.Error("the authority's key does not sign, so this replica should not lead: look at its ssh-agent", "key", k.key.Verifier(), "error", k.failure)
	case wasFailing && !failing:
		c.Log.Info("the authority's key signs again", "key", k.key.Verifier())
	}
	switch idle := now.Sub(k.endedAt) >= probeEvery; {
	case idle && k.seed.sure:
		k.ask([]byte(ProbeMessage))
	case idle || k.seed.varies && now.Sub(k.seed.madeAt) >= retrySeedEvery:
		k.ask(k.signer.seedMessage)
	}
}

// follow notes what has become of the request that was under way.
func (k *Key) follow(q *request, now time.Time) {
	age := now.Sub(q.since)
	if !q.job.Done() {
		if age > Stall {
			k.failure = errStalled
		}
		return
	}
	q.job = nil
	q.since = now
	k.endedAt = now
	k.takes += (min(age, Stall) - k.takes) / 4
	if q.err == nil {
		k.signedAt = now
		if bytes.Equal(q.message, k.signer.seedMessage) {
			k.seed.note(q.signature, now)
		}
	}
	switch {
	case k.seed.varies:
		k.failure = errVaries
	case q.err == nil && age > Stall:
		k.failure = errStalled
	default:
		k.failure = q.err
	}
}
