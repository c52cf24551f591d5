package authority

import (
	"bytes"
	"crypto"
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/store/disk"
)

// A key that is kept outside the process may be slow, hang or fail. So it signs in the
// background, and a replica whose signer is in trouble is unfit to lead: see fitness.go.
// An agent signs one thing at a time, so it is asked for one at a time. No queue can then form
// in it, and whatever is most needed when it is free goes next.
const (
	// signerStall is the longest that a signature may take. With a chore, an election and
	// a round after it, the tick is then served in about a second.
	signerStall = 500 * time.Millisecond
	// probeEvery is how often a signer that has had nothing to do is tried.
	probeEvery = time.Second
	// muteAfter is that, and the longest that an agent is waited for.
	muteAfter = probeEvery + 2*time.Second
	// retrySeedEvery is how often one whose signatures vary is, even while it has work.
	retrySeedEvery = 3 * time.Second
	// signatureLife is how long a signature waits to be used. A round takes no longer.
	signatureLife = restampEvery
)

// ProbeMessage is what a key signs to show that it can, alone or before a challenge. Nothing else that it signs begins so.
const ProbeMessage = "halden-probe/v1\n"

var (
	errSignerStalled = errors.New("it takes over " + signerStall.String())
	errSignerVaries  = errors.New("its signatures of one message differ, so no order could be read back from the witnesses: use a signer that follows RFC 8032")
)

// A signer is one of the authority's keys, and the requests to it.
type signer struct {
	cosign.AuthoritySigner
	requests []*signature  // oldest first; only the last can be under way
	endedAt  time.Time     // when one last ended; zero before the first
	signedAt time.Time     // when one last gave a signature, however late
	failure  error         // why the last one to end or stall was no good; nil after a good one
	takes    time.Duration // a moving mean of how long each has taken
	seed     seed
}

// A seed is the signature from which the escrow's key is made. Some signers draw a new nonce each time, and
// no other leader could then open the escrow. So it is used only once it has come out the same twice.
type seed struct {
	bytes  []byte // the last that was made
	sure   bool   // the one before was the same
	varies bool   // it was not
	madeAt time.Time
}

func (s *seed) note(signature []byte, now time.Time) {
	same := bytes.Equal(s.bytes, signature)
	*s = seed{signature, same, !same && s.bytes != nil, now}
}

type signature struct {
	message []byte    // what the key was asked to sign
	since   time.Time // when it was asked or, once job is nil, when it ended
	job     *disk.Job // fills in bytes and err; nil once that has been noted
	bytes   []byte    // the signature, once the job is done
	err     error     // or why there is none
}

// inProcess reports whether the key signs at once, and cannot fail.
func (s *signer) inProcess() bool {
	_, ok := s.AuthoritySigner.(*cosign.AuthorityKey)
	return ok
}

// signs reports whether the key has been tried, and was sound the last time.
func (s *signer) signs() bool { return s.inProcess() || !s.endedAt.IsZero() && s.failure == nil }

func (s *signer) busy() bool { return len(s.requests) > 0 && s.requests[len(s.requests)-1].job != nil }

// request returns the one for a message, if it is under way or has lately ended.
func (s *signer) request(message []byte) *signature {
	if i := slices.IndexFunc(s.requests, func(q *signature) bool { return bytes.Equal(q.message, message) }); i >= 0 {
		return s.requests[i]
	}
	return nil
}

func (r *Replica) keyFor(roster *cosign.Roster) *signer {
	for _, s := range r.keys {
		if s.Verifier() == roster.Authority {
			return s
		}
	}
	return nil
}

// sign returns the signature of a message by a roster's authority, or nil if that is not
// ready. The caller then asks again, for the same message, at a later step.
func (r *Replica) sign(roster *cosign.Roster, message []byte) []byte {
	if s := r.keyFor(roster); s != nil {
		return r.signWith(s, message)
	}
	return nil
}

// signNext is the same with the next key.
func (r *Replica) signNext(message []byte) []byte {
	if !r.hasNextKey() {
		return nil
	}
	return r.signWith(r.keys[1], message)
}

// hasNextKey reports whether the replica has a key that is not in office yet.
func (r *Replica) hasNextKey() bool {
	return len(r.keys) > 1 && r.keys[1].Verifier() != r.head.Roster.Authority
}

func (r *Replica) signWith(s *signer, message []byte) []byte {
	if s.inProcess() {
		signed, _ := s.Sign(nil, message, crypto.Hash(0))
		return signed
	}
	if r.makesSeed(message) {
		if s.seed.sure {
			return s.seed.bytes
		} else if !s.seed.varies { // or it is left to the probes
			r.askSigner(s, message)
		}
	} else if q := s.request(message); q == nil {
		r.askSigner(s, message)
	} else if q.job == nil {
		return q.bytes
	}
	return nil
}

func (r *Replica) makesSeed(message []byte) bool {
	return bytes.Equal(message, escrow.KeyMessage(r.head.Roster.Origin))
}

// presign has a signature made that [Replica.sign] will soon be asked for.
func (r *Replica) presign(roster *cosign.Roster, message []byte) {
	if s := r.keyFor(roster); s != nil && !s.inProcess() {
		r.sign(roster, message)
	}
}

func (r *Replica) askSigner(s *signer, message []byte) {
	if s.busy() {
		return
	}
	q := &signature{message: message, since: r.now}
	q.job = r.config.FS.Background(func() { q.bytes, q.err = s.Sign(nil, message, crypto.Hash(0)) })
	if s.requests = append(s.requests, q); q.job.Done() {
		r.again()
	}
}

// slowestSigning is what the ticks leave for each signature: a statement takes three.
func (r *Replica) slowestSigning() time.Duration { return max(r.config.Interval, time.Second) / 3 }

// signingTakes returns how long a signature of the key in office takes.
func (r *Replica) signingTakes() time.Duration {
	if s := r.keyFor(r.head.Roster); s != nil {
		return s.takes
	}
	return 0
}

// signingTold is that for a keepalive. It is over [signerStall] only for a signer that gives no signature at all.
func (r *Replica) signingTold() time.Duration {
	if s := r.keyFor(r.head.Roster); s == nil || s.failure != nil && r.now.Sub(s.signedAt) > muteAfter {
		return 2 * signerStall
	}
	return r.signingTakes()
}

func signs(told time.Duration) bool { return told <= signerStall }

func (r *Replica) signsSlowly() bool { return r.signingTakes() > r.slowestSigning() }

// tendSigners notes the requests that have ended or stalled, and tries idle signers.
func (r *Replica) tendSigners() {
	for _, s := range r.keys {
		if s.inProcess() {
			continue
		}
		was := s.failure
		s.requests = slices.DeleteFunc(s.requests, func(q *signature) bool {
			age := r.now.Sub(q.since)
			if q.job != nil && q.job.Done() {
				s.takes += (min(age, signerStall) - s.takes) / 4
				if q.job, s.failure = nil, q.err; q.err == nil && age > signerStall {
					s.failure = errSignerStalled
				}
				if q.err == nil {
					s.signedAt = r.now
				}
				if q.err == nil && r.makesSeed(q.message) {
					s.seed.note(q.bytes, r.now)
				}
				if s.seed.varies {
					s.failure = errSignerVaries
				}
				q.since, s.endedAt, age = r.now, r.now, 0
			} else if q.job != nil && age > signerStall {
				s.failure = errSignerStalled
			}
			return q.job == nil && (age > signatureLife || q.err != nil && age > choresEvery)
		})
		if was == nil && s.failure != nil {
			r.env.Log.Error("the authority's key does not sign, so this replica should not lead: look at its ssh-agent", "key", s.Verifier(), "error", s.failure)
		} else if was != nil && s.failure == nil {
			r.env.Log.Info("the authority's key signs again", "key", s.Verifier())
		}
		if idle := r.now.Sub(s.endedAt) >= probeEvery; idle && s.seed.sure {
			r.askSigner(s, []byte(ProbeMessage))
		} else if idle || s.seed.varies && r.now.Sub(s.seed.madeAt) >= retrySeedEvery {
			r.askSigner(s, escrow.KeyMessage(r.head.Roster.Origin))
		}
	}
}
