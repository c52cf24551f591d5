package sim

import (
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/authority"
	"halden.example/halden/internal/disk"
	"halden.example/halden/internal/testnet"
	"halden.example/halden/internal/tree"
	"halden.example/halden/lab/liar"
	"halden.example/halden/lab/scenario"
)

// Faults that only a simulator can cause, as the how of a scenario's action.
const (
	powerLoss  = "power_loss"  // of kill: unsynced writes are lost or torn
	midWrite   = "mid_write"   // of kill: the same, between two of the node's next calls to its disk
	ledgerLost = "ledger_lost" // of kill: a witness keeps its signing record, and nothing else of the log
	flaky      = "flaky"       // of disk_full: some calls fail, and some of those have taken effect
)

// conditions are the sum of the strikes that hit a node.
type conditions struct {
	strikes []*scenario.Strike

	killed, pauses int
	cut            *scenario.Strike
	extraDelay     time.Duration
	extraLoss      float64
	diskFails      float64 // the share of calls
	orders         liar.Orders

	fuse    int  // calls to the disk until the power goes; 0 if it will not
	rebuild bool // its operator has allowed it to start again from the witnesses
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
	for _, id := range s.Victims {
		n := w.nodes[id]
		n.strikes = append(n.strikes, s)
		n.reckon()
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
			n.disk, n.past.memory = new(disk.Memory), memory{wiped: true}
			n.rebuild = n.isReplica() && 2*len(s.Victims) > len(w.replicas)
		case scenario.Rollback:
			b := w.backups[s][id]
			n.disk, n.past.memory, n.past.rolledBack = b.disk, b.memory, true
		}
	}
	delete(w.backups, s)
	if f.Do == scenario.Lie {
		w.brief()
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

func (n *node) loseLedger() {
	for _, name := range testnet.Must(n.disk.List()) {
		if strings.HasPrefix(name, "ledger.") {
			n.disk.Remove(name)
		}
	}
	n.disk.Sync()
}

// startsWithin is how long a process may take to start.
const startsWithin = 100 * time.Millisecond

// reckon works out the conditions from the strikes.
func (n *node) reckon() {
	c := conditions{strikes: n.strikes, fuse: n.fuse, rebuild: n.rebuild}
	c.orders.Accomplices = n.orders.Accomplices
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
		case scenario.Skew:
			c.orders.Skew = f.Offset.D()
		case scenario.DiskFull:
			if c.diskFails = 1; f.How == flaky {
				c.diskFails = 0.25
			}
		case scenario.Lie:
			c.orders.How = f.How
			if n.world.storm != nil {
				n.world.storm.twist(&c.orders)
			}
		}
	}
	n.conditions = c
	n.past.unreliable = n.past.unreliable || c.lying() || c.orders.Skew != 0
	n.instruct()
}

func (n *node) instruct() {
	if n.liar != nil {
		n.liar.Set(n.orders)
	}
}

// brief tells each liar who its accomplices are.
func (w *world) brief() {
	gangs := map[string][]int{}
	for _, n := range w.nodes[:w.scenario.Witnesses] {
		if n.lying() {
			gangs[n.orders.How] = append(gangs[n.orders.How], n.id)
		}
	}
	for _, n := range w.nodes {
		if n.orders.Accomplices = gangs[n.orders.How]; n.isReplica() {
			n.orders.Accomplices = gangs[liar.SignAnything]
		}
		n.instruct()
	}
}

// onWrite decides the fate of each call that changes the node's disk.
func (n *node) onWrite(op disk.Op) disk.Fault {
	if n.fuse > 0 {
		if n.fuse--; n.fuse == 0 {
			panic(blownFuse{op})
		}
	}
	if op.Kind == "sync" {
		n.busy = n.time() + syncWait
	}
	if !n.world.chance(n.diskFails) {
		return disk.Works
	}
	n.world.note("%s fails to %s %q", n, op.Kind, op.Name)
	if n.diskFails < 1 && n.world.chance(0.5) {
		return disk.Hidden
	}
	return disk.Lost
}

// reaches reports whether n's packets get to peer.
func (n *node) reaches(peer *node) bool {
	return n.cut == peer.cut || n.cut == nil && peer.cut.Fault.OneWay
}

func (w *world) delay(from, to *node) time.Duration {
	return w.places.Delay(from.id, to.id) + from.extraDelay + to.extraDelay
}

func (w *world) loss(from, to *node) float64 {
	return 1 - (1-w.scenario.Network.LossPercent/100)*max(1-from.extraLoss, 0)*max(1-to.extraLoss, 0)
}

func (w *world) lost(from, to *node) bool { return w.chance(w.loss(from, to)) }

// resends returns how long one packet is held up by being lost, with a timeout
// that doubles each time.
func (w *world) resends(from, to *node, timeout time.Duration) (held time.Duration) {
	for ; held < staleAfter*2 && w.lost(from, to); timeout *= 2 {
		held += timeout
	}
	return held
}

// A leadership says who has led since when.
type leadership struct {
	since time.Duration
	node  int
}

// Leader implements [scenario.Stage].
func (w *world) Leader() int {
	leader := w.scenario.Witnesses
	if len(w.leaders) > 0 {
		leader = w.leaders[len(w.leaders)-1].node
	}
	for _, n := range w.nodes[w.scenario.Witnesses:] {
		// One that is cut off or paused may think that it still leads.
		if r, ok := n.server.(*authority.Replica); ok && !n.paused() && r.Status().Leading && (n.cut == nil || n.id == leader) {
			leader = n.id
		}
	}
	if len(w.leaders) == 0 || w.leaders[len(w.leaders)-1].node != leader {
		w.leaders = append(w.leaders, leadership{w.now - w.zero, leader})
	}
	return leader
}

func (w *world) leaderAt(at time.Duration) int {
	leader := w.scenario.Witnesses
	for _, l := range w.leaders {
		if l.since <= at {
			leader = l.node
		}
	}
	return leader
}

// view returns the leader's view of the tree, which is empty while it is down.
func (w *world) view() (*node, tree.View) {
	n := w.nodes[w.Leader()]
	if r, ok := n.server.(*authority.Replica); ok {
		return n, r.View()
	}
	return n, tree.View{}
}

// Relays implements [scenario.Stage].
func (w *world) Relays() (relays []int) {
	_, view := w.view()
	slices.SortStableFunc(view.Groups, func(a, b tree.GroupView) int { return b.Signers - a.Signers })
	var standIns []int
	for _, g := range view.Groups {
		relays, standIns = append(relays, g.Relays...), append(standIns, g.StandIns...)
	}
	return append(relays, standIns...)
}
