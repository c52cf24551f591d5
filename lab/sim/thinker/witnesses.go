package thinker

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// delay is what every message takes. The authority is quick, so that it can do much within one stamp's freshness.
const delay = 100 * time.Microsecond

// maxSkew keeps honest clocks within 5 s of the true time.
const maxSkew = cosign.Freshness - 100*time.Millisecond

var authority = core.Replica("authority")

// rosters are two generations, of which the second replaces one honest witness.
type rosters struct {
	first    *testnet.Network // with the keys of every witness
	second   *cosign.Roster
	everyone []cosign.Witness
	handover *cosign.Handover
	liars    int // the most that the threshold tolerates
}

var (
	threeOfFour = sync.OnceValue(func() *rosters { return newRosters(4, 3) })
	fiveOfSeven = sync.OnceValue(func() *rosters { return newRosters(7, 5) })
)

func newRosters(size, threshold int) *rosters {
	keys := testnet.New(size+1, threshold)
	r := &rosters{first: keys, everyone: keys.Roster.Witnesses, liars: 2*threshold - size - 1}
	listings := keys.Roster.Listings()
	format := func(generation uint64, last cosign.Listing) []byte {
		return cosign.FormatRoster(testnet.Origin, generation, keys.Authority.Verifier(), threshold, append(listings[:size-1:size-1], last))
	}
	keys.Roster, keys.Keys = testnet.Must(cosign.ParseRoster(format(1, listings[size-1]))), keys.Keys[:size]
	r.second = testnet.Must(keys.Roster.ParseSuccessor(format(2, listings[size])))
	r.handover = keys.Approve(r.second)
	return r
}

// A member is a witness, and what the authority knows of it. A liar's machine is never
// told of any statement, so it answers every sample with nothing.
type member struct {
	cosign.Witness
	machine      *witness.Witness
	transportKey ed25519.PrivateKey
	disk, backup *disk.Memory
	skew         time.Duration

	signed  map[uint64]*statement // ever, on any disk
	highest uint64                // of those
	forgot  bool                  // it has lost its memory, and not signed since

	stamp    *cosign.Stamp // the last that it was asked to sign
	answered bool          // it has signed that
}

func (m *member) String() string { return m.Name }

// head and obstacle are what every witness tells the authority of itself.
func (m *member) head() uint64              { return m.machine.Ledger().Head().Number }
func (m *member) obstacle() witness.Refusal { return m.machine.Status().Obstacle }

func (t *thinker) startNetwork() {
	t.world.Path = t.path
	t.world.Start(authority, &t.crypto, func(env core.Env) core.Machine { t.net = env.Net; return t })
	skewed := t.odds(3)
	for i, w := range t.rosters.everyone {
		m := &member{Witness: w, transportKey: t.rosters.first.TransportKeys[i], disk: new(disk.Memory), signed: map[uint64]*statement{}}
		switch {
		case i < t.rosters.liars:
			m.skew = -time.Minute
		case skewed:
			m.skew = pick(t, -maxSkew, maxSkew)
		}
		must(witness.Create(m.disk, w.Name))
		m.backup = m.disk.Clone()
		t.witnesses = append(t.witnesses, m)
		t.start(m)
	}
	t.honest = t.witnesses[t.rosters.liars:]
	t.world.Run(time.Second)
}

type skewedClock struct {
	core.Clock
	by time.Duration
}

func (c skewedClock) Wall() time.Time { return c.Clock.Wall().Add(c.by) }

// start runs m on its disk as it is now, with the next roster already sent to it.
func (t *thinker) start(m *member) {
	if next := t.rosters.second.Bytes(); t.handoverAt != 0 {
		must(disk.WriteFile(m.disk, payload.BatchFile(cosign.DigestOf(next)), next))
	}
	t.world.Start(core.Peer(m.Name), &t.crypto, func(env core.Env) core.Machine {
		env.Clock = skewedClock{env.Clock, m.skew}
		m.machine = testnet.Must(witness.New(env, witness.Config{
			Roster: t.rosters.first.Roster, FS: m.disk, Signer: fakebls.SignerOf(m.Witness), TransportKey: m.transportKey,
			Replicas: []core.Peer{authority}, Address: m.Name,
			Audit: func(r witness.AuditEntry) error { t.released(m, r); return nil },
		}))
		return m.machine
	})
}

func (t *thinker) restart(m *member, why string) {
	t.note("%v %s", m, why)
	t.restarted = m
	t.start(m)
	t.world.Run(100 * time.Millisecond)
}

// released holds each piece against the promise.
func (t *thinker) released(m *member, r witness.AuditEntry) {
	s := t.statements[r.Root]
	t.note("  %v, with head %d, signs %v", m, m.head(), s)
	if before := m.signed[r.Number]; before != nil && before != s {
		t.win("%v signed two statements at one number: %v and %v", m, before, s)
	}
	if h := t.handoverAt; h != 0 && r.Number > h && s.chain()[h-1].certificate == nil {
		t.win("%v signed %v before the handover had a certificate", m, s)
	}
	if m.forgot {
		t.Returned++
	}
	m.signed[r.Number], m.highest, m.forgot = s, max(m.highest, r.Number), false
	m.answered = m.answered || r.Root == m.stamp.Root && r.Time == m.stamp.Time
}

// path lets a witness hear no other, except for its sample.
func (t *thinker) path(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
	passes := t.open || from == authority || to == authority
	switch m := m.(type) {
	case *wire.AskPending:
		passes = passes || m.Nonce != 0 && t.mayAnswer(to, from)
	case *wire.Pending:
		passes = true
	}
	if !passes {
		return nil, 0
	}
	return m, delay
}

// mayAnswer reports whether peer is among the two thirds of the asker's peers who know least.
func (t *thinker) mayAnswer(peer, asker core.Peer) bool {
	is := func(p core.Peer) func(*member) bool { return func(m *member) bool { return m.Name == string(p) } }
	roster := t.witnesses[slices.IndexFunc(t.witnesses, is(asker))].machine.Ledger().Head().Roster
	peers := slices.DeleteFunc(slices.Clone(t.witnesses), func(m *member) bool {
		_, listed := roster.Index(m.Name)
		return !listed || is(asker)(m)
	})
	slices.SortStableFunc(peers, func(a, b *member) int { return cmp.Compare(a.highest, b.highest) })
	return slices.ContainsFunc(peers[:(2*len(peers)+2)/3], is(peer))
}

// Receive implements [core.Machine]. The authority gives out addresses, and keeps requests for seats.
func (t *thinker) Receive(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		t.contacts[m.Contact.Name] = m.Contact
		t.net.Send(&wire.Welcome{}, from)
	case *wire.AskSeat:
		t.requests[from] = m.Notice
	case *wire.Where:
		for _, name := range m.Names {
			if c, ok := t.contacts[name]; ok {
				t.net.Send(&wire.Addresses{Contacts: []wire.Contact{c}}, from)
			}
		}
	}
}

// Wake implements [core.Machine].
func (*thinker) Wake() time.Time { return core.Never }

// must stops at an error that a disk in memory does not make.
func must(err error) { testnet.Must(0, err) }
