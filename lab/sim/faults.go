package sim

import (
	"slices"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/liar"
	"halden.example/halden/lab/scenario"
)

// Faults that only a simulator can cause, as the how of a scenario's action.
const (
	powerLoss  = "power_loss"  // of kill: unsynced writes are lost or torn
	midWrite   = "mid_write"   // of kill: the same, between two of the node's next calls to its disk
	ledgerLost = "ledger_lost" // of kill: a witness keeps its signing record, and nothing else of the log
	corrupt    = "corrupt"     // of rollback: the disk is not an old one, but a few of its bytes have changed
	flaky      = "flaky"       // of disk_full: some calls fail, and some of those have taken effect
)

// conditions are the sum of the strikes that hit a node.
type conditions struct {
	strikes []*scenario.Strike

	killed, pauses int
	cut            *scenario.Strike
	extraDelay     time.Duration
	extraLoss      float64
	extraSync      time.Duration
	diskFails      float64 // the share of calls
	orders         liar.Orders

	fuse int // calls to the disk until the power goes; 0 if it will not
}

func (c *conditions) paused() bool { return c.pauses > 0 }
func (c *conditions) lying() bool  { return c.orders.How != "" }

// A backup is a node's folder at some moment, and what it had signed by then.
type backup struct {
	disk   *disk.Memory
	memory memory
}

func (w *world) scheduleFaults() {
	for _, e := range w.scenario.Timeline() {
		if e.Undo {
			w.at(w.zero+e.At, func() { w.undo(e.Strike) })
			continue
		}
		if e.Strike.Fault.Do == scenario.Rollback {
			// The victims are not known yet. An age that reaches back past time 0 stops there.
			w.at(w.zero+e.At-e.Strike.Fault.Age.D(), func() {
				for _, n := range w.nodes {
					var b backup
					if n.isReplica() == e.Strike.Fault.Who.Pick.Replicas() {
						b = backup{n.disk.Clone(), n.past.memory.clone()}
					}
					w.backups[e.Strike] = append(w.backups[e.Strike], b)
				}
			})
		}
		w.at(w.zero+e.At, func() { w.begin(e.Strike) })
	}
	if w.storm != nil {
		w.storm.schedule(w)
	}
}

func (w *world) begin(s *scenario.Strike) {
	w.director.Begin(s, w)
	f := &s.Fault
	if w.storm != nil && w.storm.overlays(f) {
		w.director.Undo(s)
	}
	w.note("FAULT %s %s hits %v", f.Do, f.How, w.labels(s.Victims))
	if f.How == liar.Equivocate {
		w.clients.noteWaiting()
	}
	for _, id := range s.Victims {
		n := w.nodes[id]
		n.strikes = append(n.strikes, s)
		n.reckon()
		n.past.damaged = n.past.damaged || f.How == ledgerLost || f.Do == scenario.Wipe || f.Do == scenario.Rollback || f.Do == scenario.DiskFull
		switch {
		case !f.Do.Kills():
		case f.How == midWrite && !n.down():
			n.fuse = 1 + w.rand.IntN(6)
		default:
			n.stop(f.How == powerLoss)
		}
		if f.How == ledgerLost {
			n.loseLedger()
		}
		switch f.Do {
		case scenario.Wipe:
			n.disk, n.mirror, n.past.memory = new(disk.Memory), nil, memory{wiped: true}
			if w.storm != nil && w.storm.rebuilds {
				w.clients.resend++ // as the operator of a rebuilt authority asks them to
			}
		case scenario.Rollback:
			n.rollBack(w.backups[s][id], f)
		}
	}
	delete(w.backups, s)
	if f.Do == scenario.Lie {
		w.brief()
	}
}

// rollBack gives the node an old disk. A witness that keeps its mirror is still held to all that it has signed.
func (n *node) rollBack(b backup, f *scenario.Fault) {
	n.disk = b.disk
	if f.Reboot || n.mirror == nil || len(testnet.Must(n.mirror.List())) == 0 {
		n.mirror, n.past.memory, n.past.rolledBack = nil, b.memory, true
	}
	if f.How == corrupt {
		n.corrupt()
	}
}

func (w *world) undo(s *scenario.Strike) {
	if w.storm == nil || !w.storm.overlays(&s.Fault) {
		w.director.Undo(s)
	}
	w.note("UNDONE %s %s of %v", s.Fault.Do, s.Fault.How, w.labels(s.Victims))
	for _, id := range s.Victims {
		n := w.nodes[id]
		n.strikes = slices.DeleteFunc(n.strikes, func(other *scenario.Strike) bool { return other == s })
		n.reckon()
		if n.fuse > 0 && s.Fault.Do.Kills() {
			n.stop(true)
		}
		if n.down() {
			w.at(w.now+w.jitter(startsWithin), n.start)
		} else {
			n.resume()
		}
	}
	if s.Fault.Do == scenario.Lie {
		w.brief()
	}
}

// mayRebuild stands for an operator who lets the authority go on from its
// witnesses, in a scenario that can wipe a majority of its replicas.
func (w *world) mayRebuild() bool {
	if w.storm == nil {
		return w.scenario.MayRebuild() // as in a real run
	}
	return slices.ContainsFunc(w.scenario.Faults, func(f scenario.Fault) bool {
		return f.Do == scenario.Wipe && f.Who.Pick == scenario.Authorities && (f.Who.Count == nil || 2**f.Who.Count > len(w.replicas))
	})
}

// startsWithin is how long a process may take to start.
const startsWithin = 100 * time.Millisecond

// reckon works out the conditions from the strikes.
func (n *node) reckon() {
	c := conditions{strikes: n.strikes, fuse: n.fuse}
	c.orders.Accomplices, c.orders.Gang = n.orders.Accomplices, n.orders.Gang
	for _, s := range n.strikes {
		switch f := &s.Fault; f.Do {
		case scenario.Kill, scenario.Wipe, scenario.Rollback:
			c.killed++
		case scenario.Pause:
			c.pauses++
		case scenario.Cut:
			c.cut = s
		case scenario.Degrade:
			c.extraDelay, c.extraLoss = c.extraDelay+f.Delay.D(), c.extraLoss+f.LossPercent/100
		case scenario.SlowDisk:
			c.extraSync += f.Delay.D()
		case scenario.Skew:
			c.orders.Skew = f.Offset.D()
		case scenario.DiskFull:
			if c.diskFails = 1; f.How == flaky {
				c.diskFails = 0.25
			}
		case scenario.Lie:
			c.orders.How, c.orders.Strategy, c.orders.Tactics = f.How, f.Strategy, f.Tactics
			if n.world.storm != nil {
				c.orders.Reckless = true
				n.world.storm.twist(&c.orders)
			}
		}
	}
	n.conditions = c
	n.past.unreliable = n.past.unreliable || c.lying() || c.orders.Skew != 0
	n.past.slowest = max(n.past.slowest, -c.orders.Skew)
	n.instruct()
}

func (n *node) instruct() {
	if n.liar != nil {
		n.liar.Set(n.orders)
	}
}

// A lie is what makes liars one gang.
type lie struct {
	how, tactics string
	strategy     int64
}

func (c *conditions) lie() lie { return lie{c.orders.How, c.orders.Tactics, c.orders.Strategy} }

// brief tells each liar who its accomplices are, and what they know.
func (w *world) brief() {
	members := map[lie][]int{}
	for _, n := range w.nodes[:w.scenario.Witnesses] {
		if n.lying() {
			members[n.lie()] = append(members[n.lie()], n.id)
			if w.gangs[n.lie()] == nil {
				w.gangs[n.lie()] = liar.NewGang()
			}
		}
	}
	for _, n := range w.nodes {
		if n.orders.Accomplices, n.orders.Gang = members[n.lie()], w.gangs[n.lie()]; n.isReplica() {
			n.orders.Accomplices = members[lie{how: liar.SignAnything}]
		}
		n.instruct()
	}
}
