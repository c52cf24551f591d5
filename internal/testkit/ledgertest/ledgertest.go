// Package ledgertest makes published logs, for tests.
package ledgertest

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A Log is all that was published, by number.
type Log struct {
	Network      *testnet.Network // of the current generation
	Tips         []*ledger.Tip
	Certificates []*cosign.Certificate
	random       *rand.Rand
}

// New returns the empty log of a network.
func New(n *testnet.Network) *Log {
	return &Log{n, []*ledger.Tip{ledger.Genesis(n.Roster)}, []*cosign.Certificate{nil}, rand.New(rand.NewPCG(1, 1))}
}

// Head returns the newest tip.
func (g *Log) Head() *ledger.Tip { return g.Tips[len(g.Tips)-1] }

// Changes returns changes, of some 200 bytes each, to count of so many names.
func Changes(r *rand.Rand, count, names int) (changes []byte) {
	for range count {
		name := testnet.Must(snapshot.ParseName(fmt.Sprintf("name%d.", r.IntN(names))))
		record := snapshot.Record{Type: 65280, TTL: 60, Data: fmt.Appendf(nil, "%0160d", r.Uint64())}
		edit := snapshot.Edit{Op: snapshot.Replace, Name: name, Records: []snapshot.Record{record}}
		changes = snapshot.AppendChange(changes, snapshot.Change{Edits: []snapshot.Edit{edit}})
	}
	return changes
}

// Grow publishes statements with up to two changes each.
func (g *Log) Grow(statements int) {
	for range statements {
		g.add(nil, nil)
	}
}

// Busy publishes statements with so many changes each, to the same thousand names.
func (g *Log) Busy(statements, changes int) {
	for range statements {
		g.publish(nil, Changes(g.random, changes, 1000), nil)
	}
}

// RewriteLargeNames publishes a zone of about so many bytes in names of 60 KB, and then
// statements that each have a short edit of every one of those.
func (g *Log) RewriteLargeNames(size, statements int) {
	const nameSize = 60_000
	editAll := func(record snapshot.Record) {
		var change snapshot.Change
		for i := range size / nameSize {
			name := testnet.Must(snapshot.ParseName(fmt.Sprintf("large%d.", i)))
			change.Edits = append(change.Edits, snapshot.Edit{Op: snapshot.Replace, Name: name, Type: record.Type, Records: []snapshot.Record{record}})
		}
		g.Change(snapshot.AppendChange(nil, change))
	}
	editAll(snapshot.Record{Type: 65280, TTL: 60, Data: make([]byte, nameSize)})
	for i := range statements {
		editAll(snapshot.Record{Type: 65281, TTL: 60, Data: []byte{byte(i)}})
	}
}

// Change publishes a statement with those changes.
func (g *Log) Change(changes []byte) { g.publish(nil, changes, nil) }

// Batch publishes a statement whose batch changes about that many names.
func (g *Log) Batch(names int) { g.add(Changes(g.random, names, 10*names), nil) }

// Handover publishes a handover to the next generation.
func (g *Log) Handover() {
	r := g.Network.Roster
	g.HandOverTo(testnet.Generation(r.Generation+1, len(r.Witnesses), r.Threshold))
}

// HandOverTo publishes a handover to a network of the next generation.
func (g *Log) HandOverTo(next *testnet.Network) {
	g.add(next.Roster.Bytes(), g.Network.Approve(next.Roster))
	g.Network = next
}

func (g *Log) add(batch []byte, h *cosign.Handover) {
	g.publish(batch, Changes(g.random, g.random.IntN(3), 20), h)
}

func (g *Log) publish(batch, changes []byte, h *cosign.Handover) {
	tip := testnet.Must(g.Head().Next(batch, changes, h))
	g.Tips = append(g.Tips, tip)
	g.Certificates = append(g.Certificates, g.Network.Certify(tip.Checkpoint, int64(tip.Number)))
}

// Publish brings l up to a number, with a certificate for each statement.
func (g *Log) Publish(l *ledger.Ledger, to uint64) error {
	for n := l.Head().Number + 1; n <= to; n++ {
		if err := l.Publish(g.Tips[n:n+1], g.Certificates[n]); err != nil {
			return err
		}
	}
	return nil
}

// Check returns an error if l gives any wrong answer, and counts the numbers about
// which it cannot answer everything.
func (g *Log) Check(l *ledger.Ledger) (incomplete int, err error) {
	head, certificate := l.Latest()
	want := g.Tips[head.Number]
	if head.Checkpoint != want.Checkpoint || head.Frontier.Root() != want.Root || !bytes.Equal(head.Bytes, want.Bytes) ||
		head.Snapshot.Root() != want.Snapshot.Root() || head.Roster.ID() != want.Roster.ID() ||
		head.Number > 0 && !bytes.Equal(certificate, g.Certificates[head.Number].Bytes()) {
		return 0, fmt.Errorf("the head, %d, is wrong", head.Number)
	}
	for n := uint64(1); n <= head.Number; n++ {
		tip, whole := g.Tips[n], true
		judge := func(what string, right bool, missing error) {
			if whole = whole && missing == nil; missing == nil && !right {
				err = fmt.Errorf("%s %d is wrong", what, n)
			}
		}
		data, missing := l.Statement(n)
		judge("statement", bytes.Equal(data, tip.Bytes), missing)
		data, missing = l.Payload(n)
		judge("payload", bytes.Equal(data, tip.Payload()), missing)
		data, missing = l.CertificateAt(n)
		judge("certificate", bytes.Equal(data, g.Certificates[n].Bytes()), missing)
		root, missing := l.RootAt(n)
		judge("root", root == tip.Root, missing)
		frontier, missing := l.FrontierAt(n)
		judge("frontier", frontier.Root() == tip.Root, missing)
		roster, missing := l.RosterAt(n)
		judge("roster", missing == nil && roster.ID() == tip.Statement.Roster, missing)
		proof, missing := l.ProveTree(head.Number, n)
		judge("proof", tlog.CheckTree(proof, int64(head.Number), head.Root, int64(n), tip.Root) == nil, missing)
		if !whole {
			incomplete++
		}
	}
	return incomplete, err
}
