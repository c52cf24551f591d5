// Package signer has the authority's keys sign for a replica.
//
// A key in the process signs at once. A key outside it, as in an ssh-agent, may be slow, hang or fail. So that one signs
// in the background, and the caller asks again for the same message at a later step. An agent signs one thing at a time,
// so it is asked for one at a time. No queue can then form in it, and whatever is most needed when it is free goes next.
//
// The door is [Signer.TrySign], [Signer.Tend] and [Signer.State]. A replica whose key is in trouble is unfit to lead.
package signer

import (
	"log/slog"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/store/disk"
)

const (
	// Stall is the longest that a signature may take. With a chore, an election and
	// a round after it, the tick is then served in about a second.
	Stall = 500 * time.Millisecond
	// probeEvery is how often a key that has had nothing to do is tried.
	probeEvery = time.Second
	// muteAfter is that, and the longest that an agent is waited for.
	muteAfter = probeEvery + 2*time.Second
	// retrySeedEvery is how often a key whose signatures vary is tried, even while it has work.
	retrySeedEvery = 3 * time.Second
)

// ProbeMessage is what a key signs to show that it can, alone or before a challenge. Nothing else that it signs begins so.
const ProbeMessage = "halden-probe/v1\n"

// Config is what a [Signer] needs of its replica.
type Config struct {
	Key     cosign.AuthoritySigner
	NextKey cosign.AuthoritySigner // or nil
	Origin  string                 // of the log

	SignatureLife time.Duration // how long a signature waits to be used
	RetryAfter    time.Duration // how long a message that a key has failed to sign is not asked for again

	FS   disk.FS // runs work in the background
	Log  *slog.Logger
	Now  func() time.Time // the time of the replica's present step
	Wake func()           // asks for another step at once
}

// A Signer is the authority's keys at one replica. It is a deterministic part of a [core.Machine].
type Signer struct {
	config      Config
	keys        []*Key // that of Config.Key, and then that of any Config.NextKey
	seedMessage []byte // the escrow's key is made from its signature
}

// New returns a signer whose keys are untried.
func New(c Config) *Signer {
	core.Assert(c.Key != nil, "a replica has a key")
	s := &Signer{config: c, seedMessage: escrow.KeyMessage(c.Origin)}
	for _, key := range []cosign.AuthoritySigner{c.Key, c.NextKey} {
		if key != nil {
			s.keys = append(s.keys, &Key{signer: s, key: key})
		}
	}
	return s
}

// Keys returns the configured key, and then the next one if there is any. The caller must not change the list.
func (s *Signer) Keys() []*Key { return s.keys }

// keyOf returns the key of a roster's authority, or nil.
func (s *Signer) keyOf(roster *cosign.Roster) *Key {
	for _, k := range s.keys {
		if k.key.Verifier() == roster.Authority {
			return k
		}
	}
	return nil
}

// Has reports whether one of the keys is a roster's authority.
func (s *Signer) Has(roster *cosign.Roster) bool { return s.keyOf(roster) != nil }

// Next returns the next key, or nil if there is none or it is already that of the roster in office.
func (s *Signer) Next(inOffice *cosign.Roster) *Key {
	if len(s.keys) < 2 || s.keys[1].key.Verifier() == inOffice.Authority {
		return nil
	}
	return s.keys[1]
}

// TrySign is [Key.TrySign] with the key of a roster's authority. Without that key, no signature is ever ready.
func (s *Signer) TrySign(roster *cosign.Roster, message []byte) (signature []byte, ready bool) {
	k := s.keyOf(roster)
	if k == nil {
		return nil, false
	}
	return k.TrySign(message)
}

// Prepare has a slow key begin on a signature that [Signer.TrySign] will soon be asked for.
func (s *Signer) Prepare(roster *cosign.Roster, message []byte) {
	if k := s.keyOf(roster); k != nil && !k.inProcess() {
		k.TrySign(message)
	}
}

// WasAsked reports whether a slow key is signing a message, or has lately done so or failed to.
func (s *Signer) WasAsked(roster *cosign.Roster, message []byte) bool {
	k := s.keyOf(roster)
	return k != nil && k.requestFor(message) != nil
}

// Tend notes the requests that have ended or stalled, and tries idle keys. The replica calls it in each step.
func (s *Signer) Tend() {
	for _, k := range s.keys {
		if !k.inProcess() {
			k.tend()
		}
		k.check()
	}
}

// A State says whether a key can be relied on.
type State int

// The states of a key.
const (
	Missing State = iota // the replica has no such key
	Untried              // its first request has not ended
	Sound                // its last signature came in time
	Failing              // its last request failed, or took longer than [Stall]
	Varies               // its signatures of one message differ
)

// State returns that of the key of a roster's authority.
func (s *Signer) State(roster *cosign.Roster) State {
	switch k := s.keyOf(roster); {
	case k == nil:
		return Missing
	case k.seed.varies:
		return Varies
	case k.failure != nil:
		return Failing
	case k.endedAt.IsZero() && !k.inProcess():
		return Untried
	}
	return Sound
}

// Takes returns how long a signature for a roster takes, which is at most [Stall]. It is 0 without the key.
func (s *Signer) Takes(roster *cosign.Roster) time.Duration {
	if k := s.keyOf(roster); k != nil {
		return k.takes
	}
	return 0
}

// Reported is [Signer.Takes] for a keepalive. It is over [Stall] only if no signature comes at all.
func (s *Signer) Reported(roster *cosign.Roster) time.Duration {
	k := s.keyOf(roster)
	if k == nil || k.failure != nil && s.config.Now().Sub(k.signedAt) > muteAfter {
		return 2 * Stall
	}
	return k.takes
}

// Signs reports whether a replica that has [Signer.Reported] such a time gets signatures, however slowly.
func Signs(reported time.Duration) bool { return reported <= Stall }
