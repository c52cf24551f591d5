// Package liar makes a node dishonest, its clock wrong or its disk slow, at run time.
//
// A [Liar] stands between an honest machine and the world, with the node's own
// keys. It sees all that the machine sends and receives, and withholds, alters
// or invents messages as its [Orders] say. The machines know nothing of it, so
// the same liars serve the simulator and the lab's build of the node, and none
// of this is linked into halden.
//
// Most lies are short scripts (witness.go, authority.go). The schemer is none: it
// plays whatever package strategy can describe, as one of a [Gang] (schemer.go).
package liar

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/lab/strategy"
)

// The lies of a witness. Scenario files have all but the last three.
const (
	BadSignature = "bad_signature" // well-formed wrong pieces and aggregates
	Garbage      = "garbage"       // malformed messages in place of its own
	Swallow      = "swallow"       // answers for itself, and forwards nothing
	FalseSigners = "false_signers" // claims signers that are not in the aggregate
	Stall        = "stall"         // answers at the last moment
	Flood        = "flood"         // repeats old and oversized messages
	SignAnything = "sign_anything" // signs whatever it is shown, and covers for the authority
	Misreport    = "misreport"     // plays [strategy.Misreporting]
	Pester       = "pester"        // plays [strategy.Pestering]
	Scheme       = "scheme"        // plays any strategy
	Cancel       = "cancel"        // wrong pieces whose errors cancel an accomplice's
	Forge        = "forge"         // passes on statements and certificates of its own making
	Misdeliver   = "misdeliver"    // as a relay it withholds, delays, replays and forges drafts and tags
)

// The lies of the authority. Scenario files have all but the last three.
const (
	Equivocate   = "equivocate"    // two statements at one number
	Fork         = "fork"          // a statement that does not extend the last
	Backdate     = "backdate"      // a stale stamp
	HiddenChange = "hidden_change" // a snapshot that the changes do not produce
	Restamp      = "restamp"       // a fresh stamp on a statement that is long published
	Overrun      = "overrun"       // statements far past the newest certificate
	Bury         = "bury"          // rival drafts of a statement that is signed
)

// Orders say how a node behaves from now on. The zero Orders are honesty.
type Orders struct {
	How  string        `json:"how,omitempty"`
	Skew time.Duration `json:"skew_ns,omitempty"` // added to the date
	// SlowDisk is added to each sync, by [Liar.WrapDisk]. The simulator has disks of its own.
	SlowDisk time.Duration `json:"slow_disk_ns,omitempty"`
	// Accomplices are the indexes of the witnesses that lie with it: for the
	// authority, those that sign anything.
	Accomplices []int `json:"accomplices,omitempty"`
	// Reveal has an equivocating authority publish the first certificate that it
	// gets, instead of holding it back in the hope of the second.
	Reveal bool `json:"reveal,omitempty"`
	// Reckless has it equivocate even on a statement that another leader may have shown to all.
	Reckless bool

	// A schemer plays Tactics, or if there are none, what it draws from Strategy.
	Strategy int64  `json:"strategy,omitempty"`
	Tactics  string `json:"tactics,omitempty"`
	// It shares what it knows through Gang in one process, or else through the file Logbook.
	Gang    *Gang  `json:"-"`
	Logbook string `json:"logbook,omitempty"`
}

// A RawSender sends bytes as if they were an encoded message.
type RawSender interface {
	SendRaw(lane wire.Lane, data []byte, to ...core.Peer)
}

// A Liar wraps one run of one machine: first its Env, and then the machine that
// was made with that Env.
type Liar struct {
	// Forged, if set, is told of each certificate that a lying authority gets
	// behind its machine's back, with the statement and its changes.
	Forged func(certificate []byte, p *wire.Proposal)

	keys   Keys // of a witness
	key    *cosign.AuthorityKey
	orders atomic.Pointer[Orders]

	env     core.Env // the real one
	raw     RawSender
	machine core.Machine
	obeyed  *Orders
	conduct conduct
	shown   uint64 // the highest number that the machine has proposed in the open

	// A liar that turns schemer begins with what its machine has said so far.
	lastSent map[*strategy.Kind]wire.Message // to a replica
	replicas []core.Peer
	located  map[core.Peer]string
}

// A conduct is one way to behave.
type conduct interface {
	// send is given what the machine means to send.
	send(m wire.Message, to []core.Peer)
	// receive sees a message first, and reports whether the machine may have it.
	receive(from core.Peer, m wire.Message) bool
	wake() time.Time
}

// NewWitness returns a liar for the witness with those keys.
func NewWitness(keys Keys) *Liar {
	l := &Liar{keys: keys, lastSent: map[*strategy.Kind]wire.Message{}, located: map[core.Peer]string{}}
	l.Set(Orders{})
	return l
}

// NewAuthority returns a liar for a replica.
func NewAuthority(key *cosign.AuthorityKey) *Liar {
	l := &Liar{key: key}
	l.Set(Orders{})
	return l
}

// Set replaces the orders. It may be called at any time, from any goroutine.
func (l *Liar) Set(o Orders) { l.orders.Store(&o) }

// WrapEnv returns the Env with which to make the machine.
func (l *Liar) WrapEnv(env core.Env, raw RawSender) core.Env {
	l.env, l.raw = env, raw
	env.Clock, env.Net = clock{env.Clock, l}, network{env.Net, l}
	return env
}

// WrapDisk returns the folder with which to make the machine. While it is slow, its syncs take turns.
func (l *Liar) WrapDisk(fs disk.FS) disk.FS {
	var turn sync.Mutex
	return disk.AroundSyncs(fs, func(sync func() error) error {
		if delay := l.orders.Load().SlowDisk; delay > 0 {
			turn.Lock()
			time.Sleep(delay)
			turn.Unlock()
		}
		return sync()
	})
}

// WrapMachine returns the machine to drive in place of m.
func (l *Liar) WrapMachine(m core.Machine) core.Machine {
	l.machine = m
	return machine{l}
}

// current returns the conduct that the newest orders call for.
func (l *Liar) current() conduct {
	if l.machine == nil {
		return honest{l} // still being made
	}
	if o := l.orders.Load(); o != l.obeyed {
		if l.obeyed == nil || o.How != l.obeyed.How || o.Strategy != l.obeyed.Strategy || o.Tactics != l.obeyed.Tactics {
			if l.key != nil {
				l.conduct = l.authorityConduct(o)
			} else {
				l.conduct = l.witnessConduct(o)
			}
		}
		l.obeyed = o
	}
	return l.conduct
}

func (l *Liar) ledger() *ledger.Ledger {
	return l.machine.(interface{ Ledger() *ledger.Ledger }).Ledger()
}

func (l *Liar) wall() time.Time { return clock{l.env.Clock, l}.Wall() }

type clock struct {
	core.Clock
	liar *Liar
}

func (c clock) Wall() time.Time { return c.Clock.Wall().Add(c.liar.orders.Load().Skew) }

type network struct {
	core.Net
	liar *Liar
}

func (n network) Send(m wire.Message, to ...core.Peer) {
	if l := n.liar; l.key == nil && len(to) > 0 && to[0].IsReplica() {
		l.lastSent[strategy.KindOf(m)] = m
		if !slices.Contains(l.replicas, to[0]) {
			l.replicas = append(l.replicas, to[0])
		}
	}
	n.liar.current().send(m, to)
}

func (n network) Locate(p core.Peer, address string) {
	if n.liar.key == nil {
		n.liar.located[p] = address
	}
	n.Net.Locate(p, address)
}

type machine struct{ liar *Liar }

func (m machine) Receive(from core.Peer, message wire.Message) {
	if m.liar.current().receive(from, message) {
		m.liar.machine.Receive(from, message)
	}
}

func (m machine) Wake() time.Time {
	next := m.liar.machine.Wake()
	return core.Earliest(next, m.liar.current().wake())
}

// honest changes nothing. Every other conduct embeds it.
type honest struct{ *Liar }

func (h honest) send(m wire.Message, to []core.Peer) {
	if p, ok := m.(*wire.Proposal); ok {
		h.shown = max(h.shown, p.Stamp.Number)
	}
	h.env.Net.Send(m, to...)
}

func (honest) receive(core.Peer, wire.Message) bool { return true }
func (honest) wake() time.Time                      { return core.Never }
