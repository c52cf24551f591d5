// Package sample has a starting witness ask random peers what they have signed, since its own disk may have forgotten that.
// The witness checks what is in each answer. A [Sampler] chooses whom to ask, and counts who has answered.
//
//   - sample.go draws the peers, and draws them again at a handover;
//   - cache.go remembers a few of them on disk, for a start without any replica;
//   - silence.go tells by them whether the witness is cut off.
package sample

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// clockTolerance is how far peers' clocks may be ahead before a witness that
// sits out asks them again, in the hope of a shorter wait.
const clockTolerance = 2 * time.Second

// Config is what a [Sampler] needs of its witness.
type Config struct {
	FS      disk.FS
	Rules   Rules
	Started time.Time                              // the witness's start, by the steady clock
	Ask     func(nonce uint64, peers ...core.Peer) // sends the question
}

// A Sampler is a deterministic part of a [core.Machine].
type Sampler struct {
	env       core.Env
	config    Config
	directory *directory.Client
	roster    *cosign.Roster // in office

	present   *Sample   // of the last roster that has listed the witness, or nil
	nextRound time.Time // when it is next asked
	peerCache peerCache // whom to ask if no replica answers
	silence   silence   // since when nothing has come
}

// Open reads the cached peers. The sampler then waits for [Sampler.SetDirectory] and [Sampler.SetRoster].
func Open(env core.Env, config Config) *Sampler {
	k := &Sampler{env: env, config: config, peerCache: readPeerCache(config.FS)}
	k.silence.movedAt = config.Started
	k.silence.peers = map[core.Peer]bool{}
	k.silence.heardAt.Store(&config.Started)
	return k
}

// SetDirectory takes the witness's, which was made with [Sampler.Overhear].
func (k *Sampler) SetDirectory(d *directory.Client) { k.directory = d }

// SetRoster is for a roster that has taken office.
func (k *Sampler) SetRoster(roster *cosign.Roster) {
	k.roster = roster
	if _, listed := roster.Index(string(k.env.Self)); !listed {
		return
	}
	if k.present == nil {
		k.present = Draw(k.env, roster, k.config.Rules)
	} else {
		k.present = k.present.Redrawn(k.env, roster)
	}
	k.nextRound = time.Time{}
}

// Present returns the sample of the last roster that has listed the witness, or nil.
func (k *Sampler) Present() *Sample { return k.present }

// AskAnew forgets the answers so far, and has the next [Sampler.Wake] ask the same peers.
func (k *Sampler) AskAnew() {
	k.present.askAnew(k.env)
	k.nextRound = time.Time{}
}

// Wake asks the sample until enough of it has answered.
func (k *Sampler) Wake(now time.Time) time.Time {
	s := k.present
	if s == nil || s.complete {
		return core.Never
	}
	core.Assert(s.answers <= len(s.members) && len(s.index) == len(s.members), "each member of a sample is drawn and counted once")
	var ask, unknown []core.Peer
	due := !now.Before(k.nextRound)
	if due {
		k.nextRound = now.Add(Retry)
		for _, m := range s.NextRound() {
			m.Asked = false
		}
	}
	// Addresses come in between rounds, and each peer is asked as soon as it can be.
	for i := range s.members {
		switch m := &s.members[i]; {
		case m.Asked || m.Answered:
		case k.directory.Known(m.Peer):
			m.Asked, ask = true, append(ask, m.Peer)
		case due:
			unknown = append(unknown, m.Peer)
		}
	}
	if len(unknown) > 0 {
		k.directory.Locate(unknown...)
	}
	if len(ask) > 0 {
		k.config.Ask(s.nonce, ask...)
	}
	return k.nextRound
}

// NoteQuestion is for a peer that asks, and so has just come up. If it is in the sample, it is asked back at once.
func (k *Sampler) NoteQuestion(from core.Peer) {
	s := k.present
	if m := s.Member(from); m != nil && !s.complete && !m.Answered {
		m.Asked = true
		k.config.Ask(s.nonce, from)
	}
}

// An Answer is what a peer has sent, while the witness checks it.
type Answer struct {
	from    core.Peer
	message *wire.Pending
	sample  *Sample // whose nonce it repeats, or nil
	member  *Member // of that, or nil
}

// Match finds the question to which m is the answer, if it is any of the sampler's.
func (k *Sampler) Match(from core.Peer, m *wire.Pending) Answer {
	s := k.present
	if s == nil || m.Nonce != s.nonce {
		return Answer{}
	}
	return Answer{from, m, s, s.Member(from)}
}

// IsFirst reports whether the answer is the first of a member of the sample.
func (a Answer) IsFirst() bool { return a.member != nil && !a.member.Answered }

// Accept counts an answer of which all was true, unless it has led to a handover. own is the incarnation of
// the witness's record. Accept reports whether the answer has completed the sample.
func (k *Sampler) Accept(a Answer, own wire.Incarnation) bool {
	s, m := a.sample, a.message
	if s == nil || s != k.present {
		return false
	}
	k.peerCache.count(a.from)
	if a.member == nil {
		return false
	}
	// The peer read its clock after the question left, and rounded it down. So
	// however slow the network, this errs only towards a longer sit-out.
	a.member.start = time.UnixMilli(m.Wall + 1).Add(-m.Uptime)
	a.member.keeps = m.Notice.Nonce != 0 && m.Notice.Incarnation == own
	wasComplete := s.complete
	if !a.member.Answered {
		s.Count(a.member)
	}
	return s.complete && !wasComplete
}

// AskCircle goes on asking the silent of a sample that is complete.
func (k *Sampler) AskCircle() {
	if !k.present.Complete() {
		return
	}
	for _, m := range k.present.Circle() {
		if m.Answered {
			continue
		}
		k.directory.Locate(m.Peer)
		if k.directory.Known(m.Peer) {
			k.config.Ask(k.present.nonce, m.Peer)
		}
	}
}

// RecheckClocks asks the sample for the time again while a witness sits out and their median
// is over 2 s ahead of its own clock. Otherwise peers whose clocks were fast for a moment, or
// who lied, could stretch the sit-out for ever.
func (k *Sampler) RecheckClocks() {
	if !k.present.Complete() {
		return
	}
	own := k.env.Clock.Wall().Add(-k.sinceStart())
	if k.present.StartByPeers().Sub(own) <= clockTolerance {
		return
	}
	k.present.grow(1)
	var ask, unknown []core.Peer
	for _, m := range k.present.members[max(0, len(k.present.members)-2*k.config.Rules.First):] {
		if !k.directory.Known(m.Peer) {
			unknown = append(unknown, m.Peer)
		} else if !m.Answered || m.start.Sub(own) > clockTolerance {
			ask = append(ask, m.Peer)
		}
	}
	k.directory.Locate(unknown...)
	k.config.Ask(k.present.nonce, ask...)
}

func (k *Sampler) sinceStart() time.Duration { return k.env.Clock.Now().Sub(k.config.Started) }
