package authority_test

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/migrate"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

const firstZone = `
test. 3600 SOA ns.test. admin.test. 1 1800 900 604800 86400
test. 3600 NS ns.test.
`

// A network is real replicas and real witnesses on virtual time. Whatever a test
// does to it, it fails the test if two statements are ever stamped at one number,
// and at the end checks the log against every acknowledgement.
type network struct {
	*testworld.World
	t        *testing.T
	keys     *testnet.Network
	crypto   func() core.Crypto
	config   authority.Config
	replicas []*replica

	witnesses    map[core.Peer]*witness.Witness // the latest run of each
	witnessDisks []*disk.Memory                 // of all that were started
	far          int                            // as in [witness.Config]
	ledgers      ledger.Config                  // of the witnesses

	trip        time.Duration // between replicas
	loss        float64
	steady      bool // no path has jitter, so each lodging takes as long as the last
	drop        func(from, to core.Peer, m wire.Message) bool
	meddle      func()     // runs just after the first start
	meter       core.Meter // of every replica, or nil
	stamped     map[uint64]cosign.Hash
	acked       []snapshot.Change // in order
	sent        int
	unconfirmed []*unconfirmed // those of acked that have no receipt yet, in order

	unaudited bool // a replica has lied, so nothing is promised
}

type replica struct {
	log *strings.Builder // if not nil, takes what it logs from its next start on

	*authority.Replica // nil while it is dead
	peer               core.Peer
	disk               *disk.Memory
	skew               time.Duration
	suspended          time.Duration // for so long its steady clock has stood still
	delay              time.Duration
	paused             bool
	inbox              []func()
	syncTime           time.Duration // of the journal
	syncs              []pendingSync
	gateTime           time.Duration // of each examination in the background
	signTime           time.Duration // if not 0, its key is an outsideKey
	signsUntil         time.Time     // it is busy with earlier requests until then
	signerDead         bool
	signerVaries       bool // as one does that draws a new nonce each time
	signerSalted       bool // it repeats itself, but not what another says
	world              *testworld.World
}

func (r *replica) Now() time.Time  { return r.world.Now().Add(-r.suspended) }
func (r *replica) Wall() time.Time { return r.world.Now().Add(r.skew) }

func (r *replica) Receive(from core.Peer, m wire.Message) {
	if r.paused {
		r.inbox = append(r.inbox, func() { r.Replica.Receive(from, m) })
	} else {
		r.Replica.Receive(from, m)
	}
}

func (r *replica) Wake() time.Time {
	if r.paused {
		return core.Never
	}
	for len(r.syncs) > 0 && !r.Now().Before(r.syncs[0].at) {
		r.syncs[0].work()
		r.syncs = r.syncs[1:]
	}
	next := r.Replica.Wake()
	if len(r.syncs) > 0 {
		next = core.Earliest(next, r.syncs[0].at)
	}
	return next.Add(r.suspended)
}

func (r *replica) head() uint64 { return r.Ledger().Head().Number }

// newNetwork returns a network of seven witnesses that has published its first statements.
func newNetwork(t *testing.T, replicas int, options ...func(*network)) *network {
	t.Parallel()
	return newSeeded(t, 1, replicas, options...)
}

func newSeeded(t *testing.T, seed uint64, replicas int, options ...func(*network)) *network {
	shared := new(fakebls.Crypto)
	n := &network{
		World: testworld.New(seed), t: t, keys: fakebls.NewNetwork(7, 5), crypto: func() core.Crypto { return shared },
		trip: 10 * time.Millisecond, loss: 0.01, stamped: map[uint64]cosign.Hash{}, witnesses: map[core.Peer]*witness.Witness{},
		config: authority.Config{
			Interval: time.Second, LogSize: 32 << 10, Converter: migrate.Undecided,
			Zone: func() ([]byte, error) {
				return zone.FirstChanges(testnet.Must(zone.Load(strings.NewReader(firstZone), "test"))), nil
			},
		},
	}
	hashTrace(t, n.World)
	for range replicas {
		n.config.Replicas = append(n.config.Replicas, n.newReplica().peer)
	}
	for _, option := range options {
		option(n)
	}
	n.config.Roster, n.config.Key, n.Path = n.keys.Roster, n.keys.Authority, n.path
	for i := range n.keys.Roster.Witnesses {
		n.startWitness(n.keys, i)
	}
	n.start(n.replicas...)
	if n.meddle != nil {
		n.meddle()
	}
	n.await(15*time.Second, "the first statements", func() bool { return n.head() >= 3 && n.allServe() })
	t.Cleanup(n.audit)
	return n
}

func (n *network) newReplica() *replica {
	r := &replica{peer: core.Replica(fmt.Sprint("r", len(n.replicas))), disk: new(disk.Memory), world: n.World}
	n.replicas = append(n.replicas, r)
	return r
}

func (n *network) startWitness(keys *testnet.Network, i int) {
	w, fs := keys.Roster.Witnesses[i], new(disk.Memory)
	n.witnessDisks = append(n.witnessDisks, fs)
	if n.witnesses[core.Peer(w.Name)] == nil {
		n.must(witness.Create(fs, w.Name))
	} else { // it has lost its disk, and its operator spares it the sit-out
		n.must(witness.EndSitOut(fs))
	}
	n.runWitness(keys, i, fs)
}

func (n *network) runWitness(keys *testnet.Network, i int, fs *disk.Memory) {
	w := keys.Roster.Witnesses[i]
	c := witness.Config{Roster: n.keys.Roster, FS: fs, Signer: fakebls.SignerOf(w), TransportKey: keys.TransportKeys[i], Replicas: n.config.Replicas, Address: w.Name, Far: n.far, Ledger: n.ledgers}
	if len(keys.Keys) > 0 {
		c.Signer = keys.Keys[i]
	}
	n.Start(core.Peer(w.Name), n.crypto(), func(env core.Env) core.Machine {
		n.witnesses[env.Self] = testnet.Must(witness.New(env, c))
		return n.witnesses[env.Self]
	})
}

func (n *network) path(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
	if p, ok := m.(*wire.Proposal); ok && from.IsReplica() {
		if old, seen := n.stamped[p.Stamp.Number]; seen && old != p.Stamp.Statement {
			n.t.Fatalf("%s equivocated at number %d", from, p.Stamp.Number)
		}
		n.stamped[p.Stamp.Number] = p.Stamp.Statement
	}
	if n.Rand.Float64() < n.loss && isDatagram(m) || n.drop != nil && n.drop(from, to, m) {
		return nil, 0
	}
	delay := 40 * time.Millisecond
	if from.IsReplica() && to.IsReplica() {
		delay = n.trip / 2
	}
	for _, r := range n.replicas {
		if r.peer == from || r.peer == to {
			delay += r.delay
		}
	}
	if n.steady {
		return m, delay
	}
	return m, delay + time.Duration(n.Rand.Int64N(int64(10*time.Millisecond)))
}

// replicates reports whether m is how a leader keeps a standby in step, or that standby's answer.
func replicates(m wire.Message) bool {
	switch m.(type) {
	case *wire.Beat, *wire.Plan, *wire.Taken, *wire.Copied:
		return true
	}
	return false
}

func isDatagram(m wire.Message) bool {
	_, echo := m.(*wire.Echo)
	return echo || !wire.LaneOf(m).Resent()
}

func (n *network) start(replicas ...*replica) {
	for _, r := range replicas {
		n.Start(r.peer, n.crypto(), func(env core.Env) core.Machine {
			if env.Clock = r; testing.Verbose() {
				env.Log = slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
					if a.Key == slog.TimeKey {
						return slog.String(string(r.peer), n.Now().Format("04:05.000"))
					}
					return a
				}}))
			}
			if r.log != nil {
				env.Log = slog.New(slog.NewTextHandler(r.log, nil))
			}
			if n.meter != nil {
				env.Work.Meter = n.meter
			}
			c := n.config
			c.FS = laggingDisk{r.disk, r}
			if r.signTime > 0 {
				c.Key = outsideKey{c.Key, r}
			}
			r.syncs = nil
			n.must(migrate.Replica(r.disk, r.Wall(), c.Interval, env.Rand.Uint64))
			r.Replica, r.paused, r.inbox = testnet.Must(authority.New(env, c)), false, nil
			return r
		})
	}
}

// kill cuts the power.
func (n *network) kill(replicas ...*replica) {
	n.noteReceipts()
	for _, r := range replicas {
		n.Kill(r.peer)
		r.Replica = nil
		r.disk.Crash(n.Rand)
	}
}

func (n *network) wipe(replicas ...*replica) {
	for _, r := range replicas {
		n.kill(r)
		r.disk = new(disk.Memory)
	}
}

func (n *network) resume(r *replica) {
	r.paused = false
	n.Wake(r.peer) // its timers fire before it reads any news
	for _, deliver := range r.inbox {
		deliver()
		n.Wake(r.peer)
	}
	r.inbox = nil
}

// cut cuts off each of the replicas from everyone.
func (n *network) cut(replicas ...*replica) {
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return slices.ContainsFunc(replicas, func(r *replica) bool { return r.peer == from || r.peer == to })
	}
}

// silenceWitnesses makes an outage.
func (n *network) silenceWitnesses() {
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() || !to.IsReplica() }
}

func (n *network) running() []*replica {
	return slices.DeleteFunc(slices.Clone(n.replicas), func(r *replica) bool { return r.Replica == nil || r.paused })
}

func (n *network) allServe() bool {
	return !slices.ContainsFunc(n.running(), func(r *replica) bool { return !r.Serving() })
}

func (n *network) head() (head uint64) {
	for _, r := range n.running() {
		head = max(head, r.head())
	}
	return head
}

func (n *network) leader() (leader *replica) {
	n.t.Helper()
	n.await(5*time.Second, "a leader", func() bool {
		for _, r := range n.running() {
			if s := r.Status(); s.Leading && (leader == nil || s.Term > leader.Status().Term) {
				leader = r
			}
		}
		return leader != nil
	})
	return leader
}

func (n *network) followers() []*replica {
	leader := n.leader()
	return slices.DeleteFunc(n.running(), func(r *replica) bool { return r == leader })
}

func (n *network) await(limit time.Duration, what string, done func() bool) {
	n.t.Helper()
	for end := n.Now().Add(limit); !done(); n.Run(5 * time.Millisecond) {
		if n.Now().After(end) {
			n.logStatus()
			n.t.Fatalf("waited %v for %s", limit, what)
		}
	}
}

func (n *network) logStatus() {
	for _, r := range n.running() {
		s := r.Status()
		s.Counters.Recent = nil
		n.t.Logf("%s: %+v", r.peer, s)
	}
}

// publishes waits for count more statements.
func (n *network) publishes(count int, limit time.Duration) {
	n.t.Helper()
	want := n.head() + uint64(count)
	n.await(limit, fmt.Sprint("statement ", want), func() bool { return n.head() >= want })
}

// recovers waits until every running replica serves new statements, and is of the set.
func (n *network) recovers() {
	n.t.Helper()
	want := n.head() + 2
	n.await(10*time.Second, "every replica to take part", func() bool {
		return !slices.ContainsFunc(n.running(), func(r *replica) bool {
			return !r.Serving() || r.head() < want || slices.ContainsFunc(r.Replicas(), func(s authority.ReplicaInfo) bool { return s.InTouch && !s.Voter })
		})
	})
}

// untilPhase runs to the next moment that is so far past a tick.
func (n *network) untilPhase(phase time.Duration) {
	n.Run(n.Now().Truncate(time.Second).Add(time.Second + phase).Sub(n.Now()))
}

// long is [prereq.Long]. It also leaves a test out with -short, and so under the race detector, which has nothing to find in one thread.
func long(t *testing.T) {
	prereq.Long(t)
	if testing.Short() {
		t.Skip("it is long")
	}
}
