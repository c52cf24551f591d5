package witness

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/snapshot"
)

var (
	replica = core.Replica("authority")
	must    = testnet.Must[*ledger.Tip]
)

// A network is real witnesses around an authority that does what the test says.
type network struct {
	*testworld.World
	t     testing.TB
	keys  *testnet.Network
	nodes []*node

	genesis     *ledger.Tip
	env         core.Env // the authority's
	contacts    map[string]wire.Contact
	addressBook []*wire.BookPage // its answer to AskBook
	pieces      map[wire.Round]map[core.Peer]cosign.Signature
	inbox       []letter
	// leftOut is how many witnesses, from w0 on, certificates do not list. A witness that is
	// listed for what its record lacks sits out.
	leftOut int
	// lose, if not nil, says which messages never arrive.
	lose func(from, to core.Peer, m wire.Message) bool
}

type letter struct {
	from core.Peer
	wire.Message
}

type node struct {
	*Witness
	name     core.Peer
	disk     *disk.Memory
	mirror   *disk.Memory // or nil
	skew     time.Duration
	config   Config
	released []AuditEntry
	crypto   *countingCrypto // of its present run
	slow     bool            // work in the background waits,
	waiting  []func()        // here
	log      *slog.Logger    // if not nil, takes what it logs from its next start
}

// A slowDisk is a node's disk, with work in the background that the test can hold up.
type slowDisk struct {
	*disk.Memory
	node *node
}

func (d slowDisk) Background(work func()) *disk.Job {
	if !d.node.slow {
		return d.Memory.Background(work)
	}
	job := new(disk.Job)
	d.node.waiting = append(d.node.waiting, func() { work(); job.Finish() })
	return job
}

// newNetwork returns a network whose witnesses have all finished starting.
func newNetwork(t testing.TB, witnesses, threshold int) *network {
	n := &network{
		World: testworld.New(1), t: t, keys: testnet.New(witnesses, threshold),
		contacts: map[string]wire.Contact{}, pieces: map[wire.Round]map[core.Peer]cosign.Signature{},
	}
	n.genesis = ledger.Genesis(n.keys.Roster)
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if n.lose != nil && n.lose(from, to, m) {
			return nil, 0
		}
		return m, 10 * time.Millisecond
	}
	n.startAuthority()
	var addresses []string
	for _, w := range n.keys.Roster.Witnesses {
		addresses = append(addresses, w.Name+":1")
	}
	n.addressBook = directory.Paginate(n.keys.Roster, addresses)
	for i := range witnesses {
		n.add(core.Witness(n.keys.Roster, i), Config{Signer: n.keys.Keys[i], TransportKey: n.keys.TransportKeys[i]})
	}
	n.Run(2 * time.Second)
	for _, w := range n.nodes {
		n.wantObstacle(w, "")
	}
	return n
}

func (n *network) startAuthority() {
	n.Start(replica, new(core.BLS), func(env core.Env) core.Machine { n.env = env; return n })
}

func (n *network) add(name core.Peer, config Config) *node {
	w := &node{name: name, disk: new(disk.Memory), config: config}
	n.check(Create(w.disk, string(name)))
	n.nodes = append(n.nodes, w)
	n.start(w)
	return w
}

type skewed struct {
	core.Clock
	by *time.Duration
}

func (c skewed) Wall() time.Time { return c.Clock.Wall().Add(*c.by) }

// start runs w on its disk as it is now, in place of any earlier run.
func (n *network) start(w *node) {
	n.t.Helper()
	n.Start(w.name, new(core.BLS), func(env core.Env) core.Machine {
		env.Clock = skewed{env.Clock, &w.skew}
		env.Log = cmp.Or(w.log, env.Log)
		w.crypto = &countingCrypto{Crypto: env.Crypto}
		env.Crypto = w.crypto
		config := w.config
		config.Roster, config.Replicas, config.Address = n.genesis.Roster, []core.Peer{replica}, string(w.name)+":1"
		if config.FS == nil {
			config.FS = slowDisk{w.disk, w}
		}
		if w.mirror != nil {
			config.Mirror = w.mirror
		}
		config.Audit = func(r AuditEntry) error {
			for _, earlier := range w.released {
				if earlier.Number == r.Number && earlier.Statement != r.Statement {
					n.t.Errorf("%s signs a second statement as number %d", w.name, r.Number)
				}
			}
			w.released = append(w.released, r)
			return nil
		}
		var err error
		w.Witness, err = New(env, config)
		n.check(err)
		return w.Witness
	})
}

// restart cuts w's power, and gives it time to start again on that disk.
func (n *network) restart(w *node, on *disk.Memory) {
	w.disk = on.Clone()
	w.disk.Crash(nil)
	if w.mirror != nil {
		w.mirror = new(disk.Memory)
	}
	n.start(w)
	n.Run(time.Second)
}

func (n *network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// Receive is the authority's side: an address book, and a tray for the rest.
func (n *network) Receive(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		n.contacts[m.Contact.Name] = m.Contact
		n.env.Net.Send(&wire.Welcome{}, from)
	case *wire.Where:
		n.env.Net.Send(n.lookUp(m), from)
	case *wire.AskListed:
		n.env.Net.Send(&wire.Listed{Addresses: *n.lookUp(&m.Where)}, from)
	case *wire.AskBook:
		for _, page := range n.addressBook {
			n.env.Net.Send(page, from)
		}
	case *wire.Piece:
		if n.pieces[m.Round] == nil {
			n.pieces[m.Round] = map[core.Peer]cosign.Signature{}
		}
		n.pieces[m.Round][from] = m.Signature
	default:
		n.inbox = append(n.inbox, letter{from, m})
	}
}

func (n *network) lookUp(m *wire.Where) *wire.Addresses {
	found := new(wire.Addresses)
	for _, name := range m.Names {
		if c, ok := n.contacts[name]; ok {
			found.Contacts = append(found.Contacts, c)
		}
	}
	return found
}

func (*network) Wake() time.Time { return core.Never }

// received returns the messages of one type that the authority has had from w.
func received[M wire.Message](n *network, w *node) (messages []M) {
	for _, l := range n.inbox {
		if m, ok := l.Message.(M); ok && l.from == w.name {
			messages = append(messages, m)
		}
	}
	return messages
}

// changes returns a change that adds one name.
func changes(label string) []byte {
	return snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(label), Edits: []snapshot.Edit{{
		Op: snapshot.Add, Name: testnet.Must(snapshot.ParseName(label + ".")), Type: 1,
		Records: []snapshot.Record{{Type: 1, TTL: 60, Data: []byte{192, 0, 2, 1}}},
	}}})
}

// after returns a statement that follows tip. Those with other labels conflict.
func after(tip *ledger.Tip, label string) *ledger.Tip {
	return must(tip.Next(nil, changes(fmt.Sprintf("%s%d", label, tip.Number+1)), nil))
}

// altered returns tip with a statement that has been changed, and is not valid.
func altered(parent, tip *ledger.Tip, change func(*cosign.Statement)) *ledger.Tip {
	bad, statement := *tip, *tip.Statement
	change(&statement)
	bad.Statement, bad.Bytes = &statement, statement.Bytes()
	bad.Root = parent.Frontier.Append(cosign.LeafHash(bad.Bytes)).Root()
	return &bad
}

// proposal returns tip's statement with a stamp of that age.
func (n *network) proposal(tip *ledger.Tip, age time.Duration) *wire.Proposal {
	stamp := n.keys.Authority.Stamp(tip.Checkpoint, cosign.LeafHash(tip.Bytes), tip.Statement.Roster, n.Wall().Add(-age).UnixMilli())
	return &wire.Proposal{Stamp: stamp, Statement: tip.Bytes, Changes: tip.Changes}
}

// send gives a message from the authority to witnesses, and lets them answer.
func (n *network) send(m wire.Message, to ...*node) {
	for _, w := range to {
		n.env.Net.Send(m, w.name)
	}
	n.Run(100 * time.Millisecond)
}

// propose sends tip's statement with a fresh stamp.
func (n *network) propose(tip *ledger.Tip, to ...*node) *wire.Proposal {
	p := n.proposal(tip, 0)
	n.send(p, to...)
	return p
}

func (n *network) certificate(tip *ledger.Tip) *wire.Published {
	c := n.keys.CertifyBy(tip.Checkpoint, n.Wall().UnixMilli(), n.leftOut, n.leftOut+n.keys.Roster.Threshold)
	return &wire.Published{Certificate: c.Bytes()}
}

// advance publishes count statements after tip, and returns the last.
func (n *network) advance(tip *ledger.Tip, count int, to ...*node) *ledger.Tip {
	for range count {
		tip = after(tip, "a")
		n.propose(tip, to...)
		n.send(n.certificate(tip), to...)
	}
	return tip
}

func (n *network) signed(w *node, p *wire.Proposal) bool {
	_, ok := n.pieces[wire.RoundOf(&p.Stamp)][w.name]
	return ok
}

// wantPiece checks that the authority has a valid piece of w's for p.
func (n *network) wantPiece(w *node, p *wire.Proposal) {
	n.t.Helper()
	if !n.signed(w, p) {
		n.t.Fatalf("%s has not signed statement %d: %+v", w.name, p.Stamp.Number, w.Status())
	}
	i, _ := n.keys.Roster.Index(string(w.name))
	piece := cosign.Aggregate{Signers: cosign.NewSet(len(n.keys.Roster.Witnesses)), Signature: n.pieces[wire.RoundOf(&p.Stamp)][w.name]}
	piece.Signers.Add(i)
	n.check(n.keys.Roster.Verify(p.Stamp.Message(), piece))
}

// wantRefusal sends p to w, and checks that it is not signed, for that reason.
func (n *network) wantRefusal(w *node, p *wire.Proposal, reason Refusal) {
	n.t.Helper()
	before := w.Status().Refusals[reason]
	n.send(p, w)
	if reason.passes() {
		n.Run(cosign.Freshness + time.Second)
	}
	if n.signed(w, p) || w.Status().Refusals[reason] == before {
		n.t.Fatalf("%s should refuse statement %d as %s; signed = %v, %+v", w.name, p.Stamp.Number, reason, n.signed(w, p), w.Status())
	}
}

func (n *network) wantObstacle(w *node, want Refusal) {
	n.t.Helper()
	if s := w.Status(); s.Obstacle != want {
		n.t.Fatalf("%s: want obstacle %q, have %+v", w.name, want, s)
	}
}

// holdsEvidence reports whether w has evidence of that kind that holds offline.
func (n *network) holdsEvidence(w *node, kind cosign.EvidenceKind) bool {
	for _, e := range w.Evidence() {
		if e.Kind == kind {
			parsed, err := cosign.ParseEvidence(e.Bytes())
			n.check(errors.Join(err, n.keys.Roster.CheckEvidence(parsed)))
			return true
		}
	}
	return false
}

func (n *network) wantEvidence(kind cosign.EvidenceKind, at ...*node) {
	n.t.Helper()
	for _, w := range at {
		if !n.holdsEvidence(w, kind) {
			n.t.Fatalf("%s has no evidence of kind %s, only %v", w.name, kind, w.Evidence())
		}
	}
}

// isolate loses all messages between w and other witnesses.
func (n *network) isolate(w *node) {
	n.lose = func(from, to core.Peer, _ wire.Message) bool {
		return (from == w.name || to == w.name) && !from.IsReplica() && !to.IsReplica()
	}
}

// isolateButForItsSample is [network.isolate], but w hears what its peers have signed.
func (n *network) isolateButForItsSample(w *node) {
	n.isolate(w)
	isolated := n.lose
	n.lose = func(from, to core.Peer, m wire.Message) bool {
		_, asks := m.(*wire.AskPending)
		_, answers := m.(*wire.Pending)
		return isolated(from, to, m) && !(asks && from == w.name) && !(answers && to == w.name)
	}
}
