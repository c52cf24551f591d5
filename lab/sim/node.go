package sim

import (
	"cmp"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/liar"
	"halden.example/halden/lab/nat"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

// A server is what witnesses and replicas have in common.
type server interface {
	core.Machine
	Ledger() *ledger.Ledger
	Serving() bool
	Stranded() bool
	Evidence() []*cosign.Evidence
	Want(number uint64)
}

// A node is a machine with its disk and its end of the network. It is the
// machine's [core.Net] and [core.Clock], and drives it as package node would.
type node struct {
	world   *world
	id      int
	name    core.Peer
	replica bool
	disk    *disk.Memory
	mirror  *disk.Memory // of a witness's signing record; nil until it has started in this boot, and if the world has none
	router  *nat.Router  // or nil
	conditions
	comeback *comeback // its last, or nil
	past     past      // what the observer knows of a witness

	boot    int // counts starts and stops
	server  server
	liar    *liar.Liar
	machine core.Machine       // server, wrapped by liar
	offered uint64             // the head that clients have been told of
	watched *snapshot.Snapshot // the signed zone that a replica has last verified since it started

	inbox   []event // calls and the messages of replicas, and during a turn its burst from the backlog
	backlog backlog
	busy    time.Duration // until when its processor is taken
	wakeAt  time.Duration // when its machine wants to be woken
	alarmAt time.Duration // the earliest alarm on the timeline
	spins   int

	job       *job          // nil unless work in the background is running now
	jobs      []*job        // all that have not ended
	jobsEnd   time.Duration // until when such work takes a witness's processor
	displaced time.Duration // by how much the machine has held it up, in all
	unsynced  int           // bytes written since the last sync
	lost      int           // counts the writes that had no effect; every other drops pages

	links            map[core.Peer]*link
	upkeep           *budget.Share // nil until a peer has had to pay for a repeat
	late             *budget.Share // nil until part of a long answer has had to wait
	unpaced          int64         // the bytes that have been paid from it
	written          int64         // all the bytes that have been launched
	admitted         []*cosign.Roster
	admissions       int // counts the calls of Admit
	uplink, downlink queue

	meter
	used meter // from time 0 to the end of the scenario
}

// A meter counts what a node uses.
type meter struct {
	cpu                                       time.Duration
	sentBytes, sentMessages, receivedMessages int
}

const never = time.Duration(1 << 62)

func newNode(w *world, id int) *node {
	n := &node{world: w, id: id, disk: new(disk.Memory), replica: w.scenario.IsReplica(id)}
	n.uplink, n.downlink = newQueue(n), newQueue(n)
	if w.handedOut != nil && (!n.isReplica() || w.first != nil) {
		n.disk = w.handedOut.Clone()
	}
	if n.isReplica() {
		n.name = core.Replica(n.String())
		return n
	}
	n.name = core.Peer(w.witnesses()[id].Name)
	n.disk.Keep = n.keep
	if err := witness.CreateSettled(n.disk, string(n.name), w.observer.certified); err != nil {
		w.fail(Broken, "%s cannot make its first record: %v", n, err)
	}
	return n
}

func (n *node) String() string      { return string(n.label()) }
func (n *node) label() history.Node { return report.Node(n.world.scenario, n.id) }
func (n *node) address() string     { return string(n.name) }
func (n *node) isReplica() bool     { return n.replica }
func (n *node) down() bool          { return n.boot%2 == 0 }

// serving reports whether a client would get an answer.
func (n *node) serving() bool { return n.server != nil && !n.paused() && n.server.Serving() }

// serves reports whether a client would get an answer about that statement. A stranded node gives those that it has reached.
func (n *node) serves(number uint64) bool {
	if r, bounded := n.server.(interface{ Held() uint64 }); bounded && number > r.Held() {
		return n.serving()
	}
	return n.serving() || n.server != nil && !n.paused() && n.server.Stranded() && number <= n.server.Ledger().Head().Number
}

// current reports whether the node gives its head as the newest.
func (n *node) current() bool {
	r, isReplica := n.server.(*authority.Replica)
	return n.serving() && (!isReplica || r.Current())
}

// time runs ahead of the world's while the node works.
func (n *node) time() time.Duration { return max(n.world.now, n.busy) }

// Now implements [core.Clock].
func (n *node) Now() time.Time { return epoch.Add(n.time()) }

// Wall implements [core.Clock]. The liar adds any skew.
func (n *node) Wall() time.Time { return n.Now() }

func (n *node) start() {
	w := n.world
	if !n.down() || n.killed > 0 {
		return
	}
	w.note("%s starts", n)
	n.boot++
	n.inbox, n.backlog, n.wakeAt, n.alarmAt, n.offered = nil, backlog{}, 0, never, 0
	n.links, n.jobsEnd, n.disk.Keep = map[core.Peer]*link{}, 0, n.keep
	n.Admit()
	n.disk.OnWrite(n.onWrite)
	w.observer.starting(n)
	n.noteStart()
	n.guard(func() {
		err := n.assemble()
		switch {
		case err == nil:
			n.work()
		case n.diskFails == 0:
			w.fail(Broken, "%s does not start: %v", n, err)
		default:
			w.note("%s does not start: %v", n, err)
			n.stop(false)
			w.at(w.now+time.Second, n.start) // as its supervisor would
		}
	})
}

func (n *node) assemble() (err error) {
	w := n.world
	env := core.Env{
		Self: n.name, Clock: n, Net: n, Crypto: pricedCrypto{n}, Work: core.Work{Meter: n}, Log: w.logger(n),
		Rand: rand.New(rand.NewPCG(w.rand.Uint64(), w.rand.Uint64())),
	}
	var s server
	if n.isReplica() {
		n.liar = liar.NewAuthority(w.keys.Authority)
		n.liar.Forged = w.clients.forged
		n.instruct()
		s, err = authority.New(n.liar.WrapEnv(env, n), authority.Config{
			Roster: w.keys.Roster, FS: folder{n.disk, n}, Key: w.keys.Authority, Replicas: w.replicas,
			Interval: w.scenario.Interval.D(), Rebuild: w.mayRebuild(), Policy: gate.Policy{Off: !w.scenario.Signed()},
			Zone:   func() ([]byte, error) { return w.zone, nil },
			Ledger: n.ledgerConfig(), LogSize: w.tuning.logSize, Check: n.checker(),
		})
	} else {
		signer := pricedSigner{n, fakebls.SignerOf(w.witnesses()[n.id])}
		n.liar = liar.NewWitness(liar.Keys{Signer: signer, Transport: w.keys.TransportKeys[n.id]})
		n.instruct()
		config := n.witnessConfig(folder{n.disk, n}, signer)
		config.Audit = func(r witness.AuditEntry) error {
			w.observer.released(n, r)
			n.noteSignature()
			return nil
		}
		if w.mirrors {
			n.mirror = cmp.Or(n.mirror, new(disk.Memory))
			config.Mirror = n.mirror
		}
		env = n.liar.WrapEnv(env, n)
		env.Net = tap{env.Net, &n.past}
		s, err = witness.New(env, config)
	}
	if err == nil {
		n.server, n.machine = s, n.liar.WrapMachine(s)
	}
	return err
}

func (n *node) witnessConfig(fs disk.FS, signer core.Signer) witness.Config {
	w := n.world
	return witness.Config{
		Roster: w.keys.Roster, FS: fs, Signer: signer, TransportKey: w.keys.TransportKeys[n.id],
		Replicas: w.replicas, Address: n.address(), Ledger: n.ledgerConfig(), Far: w.tuning.far,
	}
}

func (n *node) ledgerConfig() ledger.Config {
	w := n.world
	c := ledger.Config{SaveEvery: w.tuning.saveEvery, Large: w.tuning.large}
	if w.paged {
		c.Keeper = &keeper{world: w, spend: n.spend}
	}
	return c
}

// stop ends the process. What it wrote stays, unless the power goes with it.
func (n *node) stop(power bool) {
	if !n.down() {
		n.boot++
	}
	n.abandonJobs()
	n.server, n.machine, n.liar, n.inbox, n.fuse, n.job = nil, nil, nil, nil, 0, nil
	n.disk.OnWrite(nil)
	n.disk.Keep, n.watched = nil, nil
	if power {
		n.disk.Crash(n.world.rand)
		n.mirror = nil
	}
}

// A blownFuse is the panic with which a machine is stopped inside a write.
type blownFuse struct{ op disk.Op }

// guard runs the machine's code, which may not come back.
func (n *node) guard(do func()) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case blownFuse:
			n.world.note("%s loses power before the %s of %q", n, cause.op.Kind, cause.op.Name)
			n.stop(true)
		case *snapshot.DamageError:
			if !slices.ContainsFunc(n.world.scenario.Faults, func(f scenario.Fault) bool { return f.How == corrupt || f.Do == scenario.DiskFull }) {
				n.world.fail(Broken, "%s has lost a page on a sound disk: %v\n%s", n, cause, debug.Stack())
			}
			n.world.note("%s exits: %v", n, cause)
			n.stop(false)
			n.world.at(n.world.now+time.Second, n.start) // as its supervisor would
		default:
			n.world.fail(Broken, "%s panicked: %v\n%s", n, cause, debug.Stack())
		}
	}()
	do()
}

// call runs do on the machine's thread, if the node is up.
func (n *node) call(do func()) {
	if n.server != nil {
		n.enqueue(event{do: do})
	}
}

const maxInbox = 4096

func (n *node) enqueue(e event) {
	if e.link != nil && !e.link.from.isReplica() {
		n.backlog.add(e)
		n.resume()
		return
	}
	if len(n.inbox) == maxInbox {
		n.inbox = slices.Delete(n.inbox, maxInbox/4, maxInbox/2)
	}
	n.inbox = append(n.inbox, e)
	n.resume()
}

func (n *node) alarm() {
	if n.world.now == n.alarmAt {
		n.alarmAt = never
		n.resume()
	}
}

// resume works if there is work and the processor is free, and sets the alarm.
func (n *node) resume() {
	if n.server == nil || n.paused() {
		return
	}
	if now := n.world.now; n.busy <= now && (n.hasMail() || n.wakeAt <= now) {
		n.guard(n.work)
	} else {
		n.setAlarm()
	}
}

func (n *node) hasMail() bool { return len(n.inbox) > 0 || len(n.backlog.queue) > 0 }

func (n *node) setAlarm() {
	at := n.time()
	if !n.hasMail() {
		at = max(at, n.wakeAt)
	}
	if at < n.alarmAt {
		n.alarmAt = at
		n.world.push(at, event{node: n, boot: n.boot})
	}
}

// maxSpins is how often in a row a machine may ask to be woken at once, with
// nothing new to work on.
const maxSpins = 20_000

func (n *node) work() {
	w := n.world
	w.steps++
	n.inbox = n.backlog.burst(n.inbox)
	for _, e := range n.inbox {
		if e.do != nil {
			e.do()
			continue
		}
		n.spend(receiveCost + time.Duration(e.parcel.needed-1)*packetCost)
		n.receivedMessages++
		w.observer.delivered(e.link.from, n, e.parcel.message)
		n.machine.Receive(e.link.from.name, e.parcel.message)
	}
	n.spend(wakeCost)
	n.wakeAt = min(n.machine.Wake().Sub(epoch), never)
	clear(n.inbox)
	n.inbox = n.inbox[:0]
	if n.spins++; n.wakeAt > n.time() {
		n.spins = 0
	} else if n.spins > maxSpins {
		w.fail(Broken, "%s spins: it keeps asking to be woken at once", n)
	}
	w.clients.look(n)
	n.setAlarm()
}
