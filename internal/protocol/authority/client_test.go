package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// This file is the clients of a network: what they send, and what they hold it to.

// call makes a request of a replica, and returns its outcome.
func (n *network) call(r *replica, start func(done func(error))) error {
	n.t.Helper()
	var outcomes []error
	start(func(err error) { outcomes = append(outcomes, err) })
	n.Wake(r.peer)
	n.await(time.Minute, "an answer", func() bool { return len(outcomes) > 0 })
	if len(outcomes) > 1 {
		n.t.Fatalf("answered %d times", len(outcomes))
	}
	return outcomes[0]
}

// submit returns once the leader has queued a change. That confirms nothing, but while that leader stays the change must be
// published, and the audit holds the authority to that. If the leader ends, the sender repeats it: see [network.repeatLost].
func (n *network) submit(r *replica, c snapshot.Change) error {
	n.t.Helper()
	err := n.call(r, func(done func(error)) { r.offer(c, done) })
	if err == nil {
		n.noteQueued(r, c)
	}
	return n.expect(c, err)
}

// confirm returns once a change is published, which must then hold whatever is lost.
func (n *network) confirm(r *replica, c snapshot.Change) error {
	n.t.Helper()
	return n.expect(c, n.call(r, func(done func(error)) { r.Submit(c, done) }))
}

// offer is like Submit, but calls done without an error as soon as the change is waiting.
func (r *replica) offer(c snapshot.Change, done func(error)) {
	s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	s.Early = true
	r.Take(s, func(err error) {
		if err == authority.ErrPending {
			err = nil
		}
		done(err)
	})
}

func (n *network) expect(c snapshot.Change, err error) error {
	if err == nil && !slices.ContainsFunc(n.acked, func(old snapshot.Change) bool { return old.ID == c.ID }) {
		n.acked = append(n.acked, c)
	}
	return err
}

// inEffect is the outcome of an order for a test in which it may not become safe.
func inEffect(err error) error {
	if err == authority.ErrNotSafe {
		return nil
	}
	return err
}

// commit submits a change, and holds the authority to it as soon as r knows that the leader has taken
// it, whatever the answer.
func (n *network) commit(r *replica, c snapshot.Change) {
	n.t.Helper()
	r.Submit(c, func(error) {})
	n.Wake(r.peer)
	n.await(3*time.Second, "it to be taken", func() bool { _, known := r.Receipt(c.ID); return known })
	n.noteQueued(r, c)
	n.acked = append(n.acked, c)
}

// change makes a new change that replaces the records of each name.
func (n *network) change(names ...string) snapshot.Change {
	n.sent++
	var text strings.Builder
	for _, name := range names {
		fmt.Fprintf(&text, "replace %s.test. 60 TXT \"change %d %s\"\n", name, n.sent, strings.Repeat("x", 200))
	}
	return parseChange(fmt.Sprint("key-", n.sent), text.String())
}

func (n *network) largeChange(prefix string) snapshot.Change {
	var names []string
	for i := range 400 {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return n.change(names...)
}

func parseChange(key, text string) snapshot.Change {
	return snapshot.Change{ID: snapshot.ChangeID(key), Edits: testnet.Must(zone.ParseEdits(strings.NewReader(text)))}
}

// insist submits a change as a client does, to one replica after another.
func (n *network) insist(c snapshot.Change) {
	n.t.Helper()
	n.await(20*time.Second, "an acknowledgement", func() bool {
		if !n.repeatLost() {
			return false
		}
		running := n.running()
		err := n.submit(running[n.Rand.IntN(len(running))], c)
		if err != nil && !errors.Is(err, authority.ErrUnavailable) {
			n.t.Fatal(err)
		}
		return err == nil
	})
}

// An unconfirmed change has been queued, and its sender has seen no receipt.
type unconfirmed struct {
	snapshot.Change
	queue    wire.Ballot // the last that has had it
	repeatAt time.Time
}

func (n *network) noteQueued(r *replica, c snapshot.Change) {
	if number, _ := r.Receipt(c.ID); number == 0 {
		n.unconfirmed = append(n.unconfirmed, &unconfirmed{Change: c, queue: r.Feed()})
	}
}

func (n *network) noteReceipts() {
	n.unconfirmed = slices.DeleteFunc(n.unconfirmed, func(u *unconfirmed) bool {
		isAwaited := slices.ContainsFunc(n.acked, func(c snapshot.Change) bool { return c.ID == u.ID })
		return !isAwaited || n.numberOf(u.Change) != 0
	})
}

// repeatLost is the sender of the unconfirmed changes. It repeats them one at a time, in order, and reports whether none is left to repeat.
// It repeats none that has had a receipt, and none whose queue still has a leader, so a loss of those fails the audit.
func (n *network) repeatLost() bool {
	n.noteReceipts()
	var leader *replica
	for _, r := range n.running() {
		if r.Leads() && (leader == nil || r.Ballot().Above(leader.Ballot())) {
			leader = r
		}
	}
	for _, u := range n.unconfirmed {
		switch {
		case leader == nil:
			return false
		case u.queue == leader.Feed():
		case leader.Place(u.ID).Serial != 0:
			u.queue = leader.Feed()
		case n.Now().Before(u.repeatAt) || leader.KnowsAllKeys() != nil:
			return false
		default:
			u.repeatAt = n.Now().Add(time.Second)
			leader.offer(u.Change, func(error) {})
			n.Wake(leader.peer)
			return false
		}
	}
	return true
}

func (n *network) numberOf(c snapshot.Change) (number uint64) {
	for _, r := range n.running() {
		got, _ := r.Receipt(c.ID)
		number = max(number, got)
	}
	return number
}

func (n *network) awaitPublished(c snapshot.Change, limit time.Duration) uint64 {
	n.t.Helper()
	n.await(limit, "a change to be published", func() bool {
		n.repeatLost()
		return n.numberOf(c) != 0
	})
	return n.numberOf(c)
}

func (n *network) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// audit checks that the log has a certificate at every number, each acknowledged
// change exactly once, and the snapshot that their order gives.
func (n *network) audit() {
	if n.t.Failed() || n.unaudited {
		return
	}
	n.drop = nil
	n.await(20*time.Second, "the senders' receipts", func() bool { return n.repeatLost() && len(n.unconfirmed) == 0 })
	n.publishes(6, 20*time.Second)
	r := n.leader()
	log, head := r.Ledger(), r.Ledger().Head()
	times := map[[16]byte]int{}
	for number := uint64(1); number <= head.Number; number++ {
		var payload []byte
		n.await(10*time.Second, fmt.Sprint("all of statement ", number), func() bool {
			var err error
			payload, err = log.Payload(number)
			_, certificateErr := log.CertificateAt(number)
			r.Want(number)
			return err == nil && certificateErr == nil
		})
		if s := testnet.Must(log.Parsed(number)); s.Handover != nil {
			payload = payload[s.Batch.Size:]
		}
		for _, id := range testnet.Must(snapshot.ChangeIDs(payload)) {
			if times[id]++; times[id] > 1 {
				n.t.Errorf("statement %d repeats a change", number)
			}
		}
	}
	changes := testnet.Must(n.config.Zone())
	for i, c := range n.acked {
		if changes = snapshot.AppendChange(changes, c); times[c.ID] != 1 {
			n.t.Errorf("acknowledged change %d was published %d times", i, times[c.ID])
		}
	}
	if testnet.Must(snapshot.Empty().Apply(changes)).Root() != head.Snapshot.Root() {
		n.t.Error("the snapshot is not that of the acknowledged changes, in order")
	}
}

// mayBeOutranked reports whether err says that most replicas obey a revocation, and that another may undo it.
func mayBeOutranked(err error) bool {
	return errors.Is(err, authority.ErrUnavailable) && !errors.Is(err, authority.ErrNotSafe) && err.Error() == authority.ErrMayBeOutranked.Error()
}
