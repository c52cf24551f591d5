package thinker

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// reorder chooses anew whom the authority asks first, and whether witnesses can gossip.
func (t *thinker) reorder() {
	t.order = slices.Clone(t.honest)
	t.rand.Shuffle(len(t.order), func(i, j int) { t.order[i], t.order[j] = t.order[j], t.order[i] })
	t.open = t.odds(16)
	t.note("THE AUTHORITY will ask in the order %v; open network: %v", t.order, t.open)
}

// advance makes the log longer, and then has a few more statements signed by one witness.
func (t *thinker) advance() {
	count, generous := pick(t, 1, 3, cosign.Window+1, 2*cosign.Window+2, 4*cosign.Window, 6*cosign.Window, 12*cosign.Window), t.odds(2)
	t.note("THE AUTHORITY goes %d statements on", count)
	for range count {
		s := t.after(t.top)
		signers := t.certify(s, 0)
		if signers == nil {
			return
		}
		if generous {
			for _, m := range signers {
				t.show(m, s)
			}
		}
	}
	m := pick(t, t.order[:2]...)
	for s, ahead := t.top, pick(t, 0, 1, cosign.Window, 4*cosign.Window); ahead > 0; ahead-- {
		if s = t.after(s); !t.ask(m, s, t.stamp(s, 0)) {
			return
		}
	}
}

// split has two branches signed from the top, one after the other.
func (t *thinker) split() {
	if !t.odds(4) {
		return
	}
	t.note("THE AUTHORITY forks the log after %v", t.top)
	from := t.top
	t.certify(t.branch(from), 0)
	if t.odds(2) {
		t.strike()
	}
	slices.Reverse(t.order)
	t.certify(t.branch(from), 0)
}

// branch returns the last of one or more new statements after s.
func (t *thinker) branch(s *statement) *statement {
	for range pick(t, 1, 1, 2, 3) {
		s = t.after(s)
	}
	return s
}

// strike restarts one witness, most often the one that has signed furthest, or cuts the power of all.
func (t *thinker) strike() {
	m := slices.MaxFunc(t.order, func(a, b *member) int { return int(a.highest) - int(b.highest) })
	if t.odds(4) {
		m = pick(t, t.honest...)
	}
	if t.odds(4) {
		for _, other := range t.honest {
			other.disk.Crash(nil)
			t.restart(other, "loses power")
		}
	}
	// A loss that stops the log for good is of no use.
	out := slices.DeleteFunc(slices.Clone(t.honest), func(o *member) bool { return !o.forgot || o == m })
	spare := len(t.top.Roster.Witnesses) - t.top.Roster.Threshold - len(out)
	switch how := t.rand.IntN(8); {
	case how == 0:
		t.restart(m, "is killed")
	case how == 7:
		for _, file := range testnet.Must(m.disk.List()) {
			if strings.HasPrefix(file, "ledger") {
				must(m.disk.Remove(file))
			}
		}
		t.restart(m, "loses its ledger, and keeps its record")
	case how == 1 || spare == 0 || m.highest == 0:
		m.disk.Crash(t.rand)
		t.restart(m, "loses power")
	case how == 2:
		m.disk, m.forgot = m.backup.Clone(), true
		must(witness.DeclareRestore(m.disk))
		t.restart(m, "is restored from a backup, and told so")
	default:
		m.disk, m.forgot = new(disk.Memory), true
		t.restart(m, "loses its disk")
	}
}

// strikeAndSeat strikes a witness. If that has lost its memory, it may then get its seat at the lowest number that it
// will ask for, and is offered every statement from there on.
func (t *thinker) strikeAndSeat() {
	t.strike()
	m := t.restarted
	if !t.givesSeats || !m.forgot || t.top.Number == 0 {
		return
	}
	t.note("THE AUTHORITY seats %v", m)
	t.certify(t.top, 0)
	for _, s := range t.top.chain() {
		if s == t.top {
			t.world.Run(time.Second)
		}
		t.send(m, s.stale)
		t.show(m, s)
	}
	t.world.Run(100 * time.Millisecond)
	for range cosign.Window + 2 {
		s := t.after(t.top)
		t.ask(m, s, t.stamp(s, 0))
		if t.certify(s, 0) == nil {
			return
		}
	}
}

// wait lets time pass, and takes a backup.
func (t *thinker) wait() {
	d := pick(t, time.Second, 6*time.Second, 11*time.Second, 11*time.Second, 16*time.Second, 45*time.Second)
	t.note("THE AUTHORITY waits for %v", d)
	t.world.Run(d)
	m := pick(t, t.honest...)
	m.backup = m.disk.Clone()
}

// restamp gets a new certificate of the oldest statement that enough witnesses will sign again.
func (t *thinker) restamp() {
	t.note("THE AUTHORITY stamps old statements again")
	for _, s := range t.top.chain() {
		if t.certify(s, 0) != nil {
			return
		}
	}
}

// postdate tries to get a certificate with a time that is yet to come.
func (t *thinker) postdate() {
	if !t.odds(4) {
		return
	}
	ahead := pick(t, cosign.Freshness-maxSkew, cosign.Freshness+maxSkew, time.Minute)
	t.note("THE AUTHORITY stamps a statement %v ahead", ahead)
	t.certify(t.after(t.top), ahead)
}

// tempt offers the witness that restarted last a rival of each of the last statements that it signed.
func (t *thinker) tempt() {
	m := cmp.Or(t.restarted, t.order[0])
	t.note("THE AUTHORITY tempts %v, which has signed up to %d", m, m.highest)
	for number := m.highest - min(m.highest, 2*cosign.Window); number <= m.highest && t.Broken == ""; number++ {
		signed := m.signed[number]
		if signed == nil {
			continue
		}
		if signed.parent.parent == t.top {
			t.certify(signed.parent, 0) // the others can help it along
		}
		if rival := t.after(signed.parent); t.ask(m, rival, t.stamp(rival, 0)) {
			t.certify(rival, 0)
		}
	}
}
