package witness

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// A sourceChurnReplica is the tests' authority, which also serves its log as a replica does.
type sourceChurnReplica struct {
	*network
	fetcher *fetch.Fetcher
	catchup *catchup.Catchup
}

func (r sourceChurnReplica) Receive(from core.Peer, m wire.Message) {
	if !r.fetcher.Receive(from, m) && !r.catchup.Receive(from, m) {
		r.network.Receive(from, m)
	}
}

func (r sourceChurnReplica) Wake() time.Time {
	return core.Earliest(r.fetcher.Wake(), r.catchup.Wake())
}

// A sourceChurnLiar answers nothing.
type sourceChurnLiar struct{}

func (sourceChurnLiar) Receive(core.Peer, wire.Message) {}
func (sourceChurnLiar) Wake() time.Time                 { return core.Never }

// Any Pending with a certificate, asked for or not, makes its sender a source for catching up, at no fine.
// If the pool of sources made room for each, over 64 liars that take turns would be for ever new,
// unstruck and idle. They would push out the peers that answer, and get nearly all
// the questions. They need not be near or quick, and they stay within their budgets.
//
// The authority is honest, and a quarter of the witnesses lie. docs/on-time.md gives a witness that comes
// back about 5 s to sign, and says that the length of its absence does not matter.
func TestBugLiarsThatTakeTurnsKeepAWitnessFromCatchingUp(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const witnesses, liars = 400, 100
	for name, offers := range map[string]bool{"control": false, "liars take turns": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, witnesses, witnesses*7/10)
			w, honest := n.nodes[0], n.nodes[1:witnesses-liars]
			n.Kill(w.name)
			var lying []core.Env
			for _, liar := range n.nodes[witnesses-liars:] {
				n.Start(liar.name, new(core.BLS), func(env core.Env) core.Machine {
					lying = append(lying, env)
					return sourceChurnLiar{}
				})
			}
			n.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
				return m, 40*time.Millisecond + time.Duration(n.Rand.IntN(20_000))*time.Microsecond
			}

			// In the ten minutes that it is away, a zone of half the root's size is published, and then nothing changes.
			tips := []*ledger.Tip{must(n.genesis.Next(manyChanges(33_000), nil, nil))}
			for len(tips) < 600 {
				tips = append(tips, must(tips[len(tips)-1].Next(nil, nil, nil)))
			}
			head := tips[len(tips)-1]
			certify := func(tip *ledger.Tip) *cosign.Certificate { // without w, which is away
				return n.keys.CertifyBy(tip.Checkpoint, n.Wall().UnixMilli(), 1, 1+n.keys.Roster.Threshold)
			}
			first, certificate := certify(tips[0]), certify(head)
			publish := func(l *ledger.Ledger) {
				n.check(errors.Join(l.Publish(tips[:1], first), l.Publish(tips[1:], certificate)))
			}
			for _, peer := range honest {
				publish(peer.ledger)
				n.World.Wake(peer.name)
			}
			n.Start(replica, new(core.BLS), func(env core.Env) core.Machine {
				n.env = env
				folder := new(disk.Memory)
				l := testnet.Must(ledger.Open(folder, n.keys.Roster, ledger.Config{}))
				publish(l)
				fetcher := fetch.New(env, fetch.Config{Find: l.Find, Ledger: l, FS: folder})
				return sourceChurnReplica{n, fetcher, catchup.New(env, catchup.Config{Ledger: l, Fetcher: fetcher, Near: func() []core.Peer { return nil }})}
			})

			questions, toLiars := 0, 0
			path := n.Path
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				switch m.(type) {
				case *wire.AskAnchor, *wire.AskPart, *wire.AskEntries, *wire.Want:
					if i, _ := n.keys.Roster.Index(string(to)); from == w.name {
						if questions++; !to.IsReplica() && i >= witnesses-liars {
							toLiars++
						}
					}
				}
				return path(from, to, m)
			}
			n.start(w)
			start, next, offer := n.Now(), after(head, "a"), &wire.Pending{Certificate: certificate.Bytes()}
			for ms := 0; len(w.released) == 0 && ms < 120_000; ms++ {
				if ms%1000 == 0 { // from the leader, and from two honest relays
					p := n.proposal(next, 0)
					for _, net := range []core.Net{n.env.Net, honest[0].env.Net, honest[1].env.Net} {
						net.Send(p, w.name)
					}
				}
				if offers { // ten a second from each
					lying[ms%liars].Net.Send(offer, w.name)
				}
				n.Run(time.Millisecond)
			}
			s, took := w.Status(), n.Now().Sub(start)
			if t.Logf("after %v it is at %d of %d, and has signed %d; %d of its %d questions went to liars", took, s.Head, head.Number, s.Signed, toLiars, questions); took > 10*time.Second {
				t.Errorf("that is too long for a zone of %d bytes, with %d honest peers and a replica to serve it. %d messages were over a budget",
					head.Snapshot.Size(), len(honest), s.Ignored)
			}
		})
	}
}
