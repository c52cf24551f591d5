package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

const (
	resubmitAfter = 250 * time.Millisecond
	hedgePerByte  = 4 * time.Microsecond   // as in package writeapi
	trustFor      = 600 * time.Millisecond // likewise: a replica that answers no probe for this long is passed over
	confirmWithin = 2 * time.Second        // and any other after this
	pollEvery     = time.Second
	polled        = 20 // witnesses asked for evidence each time
	fetchWithin   = 5 * time.Second
)

// clients put the load on a world, and record what they are served. They verify
// nothing: a node's ledger is honest, so whatever it serves must pass the checker.
type clients struct {
	*world
	roots  []cosign.Hash // of the log, as first seen at each size
	probed uint64        // the last statement that the probe has taken
	blamed map[int]bool
	resend int // counts the times that acknowledgements were declared void
	// awaited has the changes that are not in the log yet, and when each was sent.
	awaited map[[16]byte]time.Duration
	outbox  *scenario.Outbox
	fulls   map[*node]*fullsSeen // by replica

	leaders  []*node       // the replicas that led when they last worked
	ledSince time.Duration // when the last of those began
}

func (c *clients) schedule() {
	s := c.scenario
	traffic := c.traffic
	if traffic == nil {
		traffic = scenario.NewTraffic(s, c.names)
	}
	c.outbox = scenario.NewOutbox(traffic.Submissions())
	for i, change := range traffic.Submissions() {
		c.at(c.zero+change.At, func() {
			if change.At > s.Duration.D() {
				return
			}
			if r := c.outbox.Due(i); r != nil {
				c.send(r, false)
			} else {
				c.recorder.Submit(history.Submission{Key: change.Key, Due: unix(c.now), Burst: change.Burst, Held: true})
			}
		})
	}
	for l := range traffic.Lookups() {
		c.at(c.zero+l.At, func() { c.lookUp(c.nodes[l.Server], l.Name) })
	}
	for i := range s.Readers.Followers {
		name, taken := fmt.Sprint("follower-", i), uint64(0)
		c.every(c.zero+c.jitter(s.Interval.D()), s.Interval.D(), func() bool {
			c.follow(name, &taken, c.nodes[c.rand.IntN(len(c.nodes))])
			return true
		})
	}
	c.blamed, c.awaited = map[int]bool{}, map[[16]byte]time.Duration{}
	c.every(c.zero, pollEvery, func() bool {
		c.poll()
		return true
	})
}

// send sends a change to one replica after another until one has taken it, and then more slowly until it is confirmed.
func (c *clients) send(s *scenario.Request, held bool) {
	record := history.Submission{Key: s.Key, Change: s.Bytes(), Sent: unix(c.now), Burst: s.Burst, Held: held}
	if held {
		record.Due = unix(c.zero + s.At)
	}
	c.recorder.Submit(record)
	c.recorder.Sent(s.Key, record.Change, record.Sent, s.Riders)
	change := snapshot.Change{ID: snapshot.ChangeID(s.Key), Edits: s.Edits}
	c.awaited[change.ID] = c.now
	turn, ackedIn := c.rand.IntN(len(c.replicas)), -1
	// A real client gives a replica time to copy a large change to the others, unless it fails.
	var waitUntil, trustedUntil time.Duration
	var boot int
	takenIn := -1
	var ask func()
	ask = func() {
		n := c.byName[c.replicas[turn]]
		waitUntil, boot = c.now+time.Duration(len(record.Change))*hedgePerByte, n.boot
		trustedUntil = waitUntil + trustFor
		early := takenIn != c.resend // only so that the history shows when it was taken
		if !early {
			waitUntil += confirmWithin
		}
		asked := turn
		n.call(func() {
			r := n.server.(*authority.Replica)
			submission := testnet.Must(authority.NewSubmission(core.Work{Meter: n}, change, false))
			submission.Early = early
			r.Take(submission, func(err error) {
				waitUntil = 0
				if takenIn != c.resend && (err == nil || err == authority.ErrPending) {
					c.note("%s has taken %s", n, s.Key)
					record.Acked, record.Number, takenIn = unix(n.time()), 0, c.resend
					c.recorder.Submit(record)
				}
				switch {
				case err == authority.ErrPending && early: // a real client's request would still be open at that replica
					c.push(n.time(), event{node: n, boot: n.boot, do: func() {
						turn = asked
						ask()
					}})
				case err == nil && ackedIn != c.resend:
					record.Number, _ = r.Receipt(change.ID)
					ackedIn = c.resend
					c.recorder.Submit(record)
					for _, next := range c.outbox.Confirmed(s) {
						c.at(n.time()+c.places.RoundTrip(n.id, c.scenario.Witnesses), func() { c.send(next, true) })
					}
				case errors.Is(err, authority.ErrInvalid) && c.scenario.Signed():
					c.recorder.Refused(s.Key, err.Error())
				}
			})
		})
	}
	c.every(c.now, resubmitAfter, func() bool {
		if ackedIn == c.resend {
			return c.storm != nil && c.storm.rebuilds && c.resend == 0
		}
		awaited := c.byName[c.replicas[turn]]
		if !awaited.paused() && awaited.cut == nil {
			trustedUntil = max(trustedUntil, c.now+trustFor)
		}
		if c.now < min(waitUntil, trustedUntil) && awaited.boot == boot {
			return true
		}
		// Like a real client, it passes straight over a replica that is down.
		for range c.replicas {
			if turn = (turn + 1) % len(c.replicas); !c.byName[c.replicas[turn]].down() {
				break
			}
		}
		ask()
		return true
	})
}

// look is called whenever a node has worked. It sees every head that any node
// ever has, and lets the probe know of a replica's.
func (c *clients) look(n *node) {
	if n.isReplica() {
		c.lookForFull(n)
		c.noteLeader(n)
		c.custodian.look(n)
	}
	head := n.server.Ledger().Head()
	if n.noteHead(head.Number); head.Number <= n.offered {
		return
	}
	c.observer.certified = max(c.observer.certified, head.Number)
	for number := uint64(len(c.roots)); number <= head.Number; number++ {
		root, err := n.server.Ledger().RootAt(number)
		if _, missing := c.read(n, number); err != nil || missing != nil {
			break
		}
		c.note("%s is the first to hold statement %d", n, number)
		c.roots = append(c.roots, root)
		c.strikeOff(n, number)
	}
	if head.Number < uint64(len(c.roots)) && c.roots[head.Number] != head.Root {
		c.lookUp(n, "\x00")
	}
	if !n.isReplica() {
		n.offered = head.Number
	} else if n.serving() {
		n.offered = head.Number
		way := c.places.Delay(n.id, c.scenario.Witnesses)
		c.push(n.time()+way+verifyCost, event{node: n, boot: n.boot, do: func() { c.followTo(history.Probe, &c.probed, n, head.Number) }})
	}
}

func (c *clients) noteLeader(n *node) {
	switch leads, i := n.server.(*authority.Replica).Leads(), slices.Index(c.leaders, n); {
	case leads && i < 0:
		c.leaders, c.ledSince = append(c.leaders, n), c.now
	case !leads && i >= 0:
		c.leaders = slices.Delete(c.leaders, i, i+1)
	}
}

// noteWaiting is called as the authority begins to equivocate, after which nothing shows whether a change was lost.
func (c *clients) noteWaiting() {
	c.recorder.Inherited(unix(c.ledSince), func(key string) bool {
		return slices.ContainsFunc(c.replicas, func(p core.Peer) bool {
			if c.byName[p].down() || !c.byName[p].server.(*authority.Replica).Serving() {
				return false
			}
			number, known := c.byName[p].server.(*authority.Replica).Receipt(snapshot.ChangeID(key))
			return known && number == 0
		})
	})
}

// strikeOff notes the changes of a statement as no longer awaited.
func (c *clients) strikeOff(n *node, number uint64) {
	s, err1 := n.server.Ledger().Parsed(number)
	payload, err2 := n.server.Ledger().Payload(number)
	if errors.Join(err1, err2) != nil {
		return
	}
	if s.Handover != nil {
		payload = payload[s.Batch.Size:]
	}
	ids, _ := snapshot.ChangeIDs(payload) // the checker will speak of a malformed one
	for _, id := range ids {
		delete(c.awaited, id)
	}
}

// read takes one statement from a node, with its own certificate.
func (c *clients) read(n *node, number uint64) (history.Read, error) {
	l := n.server.Ledger()
	read := history.Read{Server: n.label(), At: unix(c.now), Number: number}
	statement, err1 := l.Statement(number)
	payload, err2 := c.payloadAt(l, number)
	if err := errors.Join(err1, err2); err != nil {
		return read, err
	}
	read.Statement = c.recorder.Entry(statement, payload)
	if certificate, err := l.CertificateAt(number); err == nil {
		read.Certificate = c.recorder.Document(certificate)
	}
	return read, nil
}

func (c *clients) follow(client string, taken *uint64, n *node) {
	if n.serving() {
		c.followTo(client, taken, n, n.server.Ledger().Head().Number)
	}
}

func (c *clients) followTo(client string, taken *uint64, n *node, head uint64) {
	for *taken < head {
		read, err := c.read(n, *taken+1)
		if err != nil {
			return
		}
		if read.Kind, read.Client = history.Follow, client; read.Certificate == "" {
			read.Certificate = c.recorder.Document(n.server.Ledger().Certificate())
		}
		c.recorder.Read(read)
		*taken++
	}
}

func (c *clients) lookUp(n *node, name snapshot.Name) {
	read := history.Read{Kind: history.Lookup, Client: "resolver", Server: n.label(), At: unix(c.now), Name: []byte(name), Error: "no answer"}
	if n.current() {
		if head, certificate := n.server.Ledger().Latest(); head.Number > 0 {
			n.guard(func() { // a damaged page ends the node, whoever reads it
				read.Answer = history.AnswerOf(head.Snapshot.Lookup(name))
				read.Error, read.Number, read.Statement = "", head.Number, cosign.LeafHash(head.Bytes)
				read.Certificate = c.recorder.Document(certificate)
			})
		}
	}
	c.recorder.Read(read)
}

// forged records a certificate that a lying authority has shown to someone.
func (c *clients) forged(certificate []byte, p *wire.Proposal) {
	c.note("the authority has a certificate of %d %.8s behind its machine's back", p.Stamp.Number, p.Stamp.Statement)
	if s, err := cosign.ParseStatement(p.Statement); err == nil && s.PayloadSize() == len(p.Changes) {
		c.recorder.Entry(p.Statement, p.Changes)
	}
	c.recorder.Read(history.Read{
		Kind: history.Lookup, Client: "victim", At: unix(c.now), Error: "shown by a lying authority",
		Number: p.Stamp.Number, Certificate: c.recorder.Document(certificate),
	})
}

// poll asks some witnesses for evidence, and the leader whom it blames.
func (c *clients) poll() {
	witnesses := c.scenario.Witnesses
	first := c.rand.IntN(witnesses)
	for i := range min(polled, witnesses) {
		if n := c.nodes[(first+i)%witnesses]; n.serving() {
			var files [][]byte
			for _, e := range n.server.Evidence() {
				files = append(files, e.Bytes())
			}
			c.recorder.Poll(n.label(), unix(c.now), files...)
		}
	}
	leader, view := c.view()
	blame := history.Blame{By: leader.label(), At: unix(c.now)}
	for i, w := range view.Witnesses {
		if w.State != tree.Lying {
			continue
		}
		if n := c.byName[core.Witness(leader.server.Ledger().Head().Roster, i)]; !c.blamed[n.id] {
			c.blamed[n.id] = true
			blame.Witnesses = append(blame.Witnesses, n.label())
		}
	}
	if len(blame.Witnesses) > 0 {
		c.recorder.Blame(blame)
	}
}

// fetchAll ends a run by asking for the first statement, the last and one in
// between, of every replica and of a few signers that have been well for 15 s.
func (c *clients) fetchAll() {
	if c.probed == 0 || !c.sound() {
		return
	}
	well := slices.Clone(c.nodes)
	for _, s := range c.director.Strikes {
		for _, id := range s.Victims {
			if s.Until > c.scenario.Duration.D()-calm && (c.storm == nil || c.storm.recovered == 0) {
				well[id] = nil
			}
		}
	}
	well = slices.DeleteFunc(well, func(n *node) bool { return n == nil || c.succession.retires(n) })
	c.rand.Shuffle(len(well), func(i, j int) { well[i], well[j] = well[j], well[i] })

	waiting := 0
	for _, number := range []uint64{1, 1 + c.rand.Uint64N(c.probed), c.probed} {
		signers := 0
		for _, n := range well {
			if _, signed := n.past.signed[number]; signed && signers < polled/4 {
				signers++
			} else if !n.isReplica() {
				continue
			}
			waiting++
			c.fetch(n, number, func() { waiting-- })
		}
	}
	for waiting > 0 && c.sound() {
		c.run(c.now + resubmitAfter)
	}
}

func (c *clients) fetch(n *node, number uint64, done func()) {
	deadline := c.now + fetchWithin
	c.every(c.now, resubmitAfter, func() bool {
		read, err := history.Read{Server: n.label(), At: unix(c.now), Number: number}, errors.New("it is not serving")
		if n.serves(number) {
			if read, err = c.read(n, number); err == nil && read.Certificate == "" {
				err = errors.New("it has no certificate of it")
			}
		}
		if err != nil && c.now < deadline {
			n.call(func() { n.server.Want(number) })
			return true
		}
		if read.Kind, read.Client = history.Fetch, "fetcher"; err != nil {
			read.Error = err.Error()
		}
		c.recorder.Read(read)
		done()
		return false
	})
}
