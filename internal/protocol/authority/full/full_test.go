package full_test

import (
	"cmp"
	"crypto"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/ballot"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
)

// network has four witnesses in the United States, three in Germany, two in Japan and one in Norway.
var network = testnet.New(10, 7).Edited(1, func(i int, w *cosign.Witness) { w.Country = strings.Fields("US US US US DE DE DE JP JP NO")[i] })

const leader, standby = core.Peer("@leader"), core.Peer("@standby")

// A replica is a keeper with no more around it than it needs.
type replica struct {
	*full.Keeper
	env     core.Env
	ballot  wire.Ballot // zero unless it thinks that it leads
	adopted uint64
}

func (r *replica) Receive(from core.Peer, m wire.Message) { r.Keeper.Receive(from, m) }

func (r *replica) Wake() time.Time {
	now := r.env.Clock.Now()
	r.Lead(r.ballot, r.adopted)
	r.Tend(now, slices.DeleteFunc([]core.Peer{leader, standby}, func(p core.Peer) bool { return p == r.env.Self }), true, !r.ballot.IsOld())
	return core.Earliest(r.Keeper.Wake(now), now.Add(100*time.Millisecond))
}

// A pair is two replicas that share a ledger.
type pair struct {
	*testworld.World
	log       *testlog.Log
	replicas  map[core.Peer]*replica
	disks     map[core.Peer]*disk.Memory
	witnesses []*witness
	ballots   uint64 // how many have been used
}

func newPair() *pair {
	p := &pair{testworld.New(1), testlog.New(network), map[core.Peer]*replica{}, map[core.Peer]*disk.Memory{leader: {}, standby: {}}, nil, 0}
	for i := range network.Roster.Witnesses {
		p.Start(core.Witness(network.Roster, i), nil, func(env core.Env) core.Machine {
			p.witnesses = append(p.witnesses, &witness{box: deposit.Open(env, new(disk.Memory), nil)})
			return p.witnesses[i]
		})
	}
	p.start(leader)
	p.start(standby)
	return p
}

// A witness only keeps deposits, and its promise.
type witness struct {
	box *deposit.Box
	ballot.Promise
}

func (w *witness) Receive(from core.Peer, m wire.Message) {
	var b wire.Ballot
	switch m := m.(type) {
	case *wire.Deposit:
		b = m.Seal.Writ.Ballot
	case *wire.Search:
		b = m.Writ.Ballot
	}
	if w.Admits(b) {
		w.Promise = w.Kept(b)
		w.box.Receive(from, m)
	}
}

func (w *witness) Wake() time.Time { return testnet.Must(core.Never, w.box.Wake()) }

// publish adds a statement that is stamped now.
func (p *pair) publish() *ledger.Tip { return p.publishAt(p.Wall()) }

// publishAt adds a statement with a bare threshold of signers.
func (p *pair) publishAt(stamped time.Time) *ledger.Tip {
	tip := testnet.Must(p.log.Ledger.Head().Next(nil, nil, nil))
	return testnet.Must(tip, p.log.Ledger.Publish([]*ledger.Tip{tip}, network.CertifyBy(tip.Checkpoint, stamped.UnixMilli(), 0, 7)))
}

// start starts a replica. The leader claims a ballot at each start.
func (p *pair) start(self core.Peer) {
	p.Start(self, new(core.BLS), func(env core.Env) core.Machine {
		r := &replica{Keeper: full.Open(env, pacer.New(env), p.disks[self], p.log.Ledger, time.Second), env: env}
		r.Sign = func(_ *cosign.Roster, message []byte) []byte {
			return testnet.Must(network.Authority.Sign(nil, message, crypto.Hash(0)))
		}
		if p.replicas[self] = r; self == leader {
			p.claim(self)
		}
		return r
	})
}

// claim gives a replica the highest ballot. No other hears of that.
func (p *pair) claim(self core.Peer) {
	p.ballots++
	p.replicas[self].ballot, p.replicas[self].adopted = wire.Ballot{Generation: 1, Count: p.ballots}, p.log.Ledger.Head().Number
}

// close has the leader close a checkpoint, with the signers up to end.
func (p *pair) close(c cosign.Checkpoint, end int) {
	stamp := &cosign.Stamp{Checkpoint: c, Roster: network.Roster.ID(), Time: p.Wall().UnixMilli()}
	p.replicas[leader].Close(stamp, network.Sign(stamp.Message(), 0, end))
}

// play publishes and closes a statement each second.
func (p *pair) play(statements, signers int) {
	for range statements {
		p.close(p.publish().Checkpoint, signers)
		p.Run(time.Second)
	}
}

// holds checks that a replica has valid full certificates of just these numbers.
func (p *pair) holds(t *testing.T, self core.Peer, first, last uint64) {
	t.Helper()
	for n := uint64(1); n <= p.log.Ledger.Head().Number+1; n++ {
		data := p.replicas[self].Certificate(n)
		if c, err := network.Roster.OpenCertificate(data); first <= n && n <= last && (err != nil || c.Number != n) {
			t.Fatalf("%s, statement %d: %v", self, n, err)
		} else if (n < first || last < n) && data != nil {
			t.Fatalf("%s has a full certificate of statement %d", self, n)
		}
	}
}

func TestNothingIsServedBeforeItsStatement(t *testing.T) {
	p := newPair()
	tip := testnet.Must(p.log.Ledger.Head().Next(nil, nil, nil))
	p.close(tip.Checkpoint, 10)
	p.Run(time.Second)
	p.holds(t, leader, 0, 0)
	p.publishAt(p.Wall().Add(-time.Second))
	p.Run(time.Second)
	p.holds(t, leader, 1, 1)
	p.holds(t, standby, 1, 1)
}

func TestFalseCertificatesAreRefused(t *testing.T) {
	p := newPair()
	tip := p.publish()
	padded := network.CertifyBy(tip.Checkpoint, 1, 0, 9)
	padded.Aggregate.Signers.Add(9)
	rival := cosign.Checkpoint{Origin: tip.Origin, Number: 1, Root: cosign.Hash{1}}
	for _, c := range []*cosign.Certificate{padded, network.CertifyBy(rival, 1, 0, 10), network.CertifyBy(tip.Checkpoint, 1, 0, 6)} {
		p.replicas[standby].Receive(leader, &wire.Full{Certificate: c.Bytes()})
		p.Run(time.Second)
		p.holds(t, standby, 0, 0)
	}
	p.close(rival, 10)
	p.Run(time.Second)
	p.holds(t, leader, 0, 0)
}

func TestGapsAreFilledAndRestartsLoseNothing(t *testing.T) {
	p := newPair()
	p.play(3, 10)
	p.Kill(standby)
	p.play(80, 10)
	p.disks[standby] = new(disk.Memory)
	p.start(standby)
	p.play(10, 10)
	p.holds(t, standby, 1, 93)

	p.Run(5 * time.Second)
	p.Kill(leader)
	p.start(standby)
	p.holds(t, standby, 1, 93)

	// A torn file costs its minute, and no more.
	testnet.Must(testnet.Must(p.disks[standby].Open(fmt.Sprintf("full.%02d", (p.Wall().Unix()/60-1)%64))).WriteAt([]byte("torn"), 100))
	p.start(standby)
	p.holds(t, standby, 61, 93)
}

func TestAWipedReplicaSaysThatItIsFillingUntilItHasThemAll(t *testing.T) {
	prereq.Long(t)
	p := newPair()
	p.play(200, 10)
	p.disks[standby] = new(disk.Memory)
	p.start(standby)
	if !p.RunUntil(time.Minute, func() bool { return !p.replicas[standby].Filling() }) {
		t.Fatal("it fills for ever")
	}
	p.holds(t, standby, 1, 200) // the last four too, since the log has stood still
}

func TestWhatWasServedOutlastsAPowerCutOfAllAndOneDisk(t *testing.T) {
	prereq.Long(t)
	for _, first := range []core.Peer{leader, standby} {
		for _, survivor := range []core.Peer{leader, standby} {
			p := newPair()
			p.play(79, 10)
			p.close(p.publish().Checkpoint, 10)
			p.Wake(leader)
			p.RunUntil(time.Second, func() bool { return p.replicas[first].Certificate(80) != nil })
			p.Kill(leader)
			p.Kill(standby)
			p.disks[survivor].Crash(nil)
			p.start(survivor)
			p.holds(t, survivor, 1, 80)
		}
	}
}

func TestNoneIsServedThatTheDiskRefuses(t *testing.T) {
	p := newPair()
	p.disks[leader].OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	p.play(2, 10)
	p.holds(t, leader, 0, 0)
	p.disks[leader].OnWrite(nil)
	p.Run(2 * time.Second)
	p.holds(t, leader, 1, 2)
}

func TestAStatementThatItsLeaderLeftOpenGetsOneAllTheSame(t *testing.T) {
	p := newPair()
	p.play(5, 10)
	p.publish()
	p.play(10, 10)
	p.holds(t, leader, 1, 16)
	p.holds(t, standby, 1, 16)
}

func TestAWrongTimeDropsNothing(t *testing.T) {
	p := newPair()
	p.play(5, 10)
	// It falls in the same file as those before it.
	wrong := p.Wall().Add(640 * 64 * time.Minute)
	stamp := &cosign.Stamp{Checkpoint: p.publishAt(wrong).Checkpoint, Roster: network.Roster.ID(), Time: wrong.UnixMilli()}
	p.replicas[leader].Close(stamp, network.Sign(stamp.Message(), 0, 10))
	p.Run(time.Second)
	p.holds(t, leader, 1, 6)
	p.Kill(leader)
	p.start(standby)
	p.holds(t, standby, 1, 6)
}

func TestAnHourIsKept(t *testing.T) {
	s, start := full.NewStore(), time.Now()
	for n, age := range []time.Duration{62 * time.Minute, time.Hour, 0} {
		s.Add(network.Certify(cosign.Checkpoint{Origin: testnet.Origin, Number: uint64(n + 1)}, start.Add(-age).UnixMilli()))
	}
	if s.Certificate(1) != nil || s.Certificate(2) == nil {
		t.Error("want the certificate of an hour ago, and not that of 62 minutes ago")
	}
}

func TestShares(t *testing.T) {
	p := newPair()
	told := map[core.Peer]wire.Counted{}
	p.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if counted, ok := m.(*wire.Counted); ok {
			told[to] = *counted
		}
		return m, time.Millisecond
	}
	p.play(3, 10)
	p.play(2, 9)
	p.Run(time.Minute)
	if len(told) != 10 || told["w0"] != (wire.Counted{Certificates: 5, Signed: 5}) || told["w9"] != (wire.Counted{Certificates: 5, Signed: 3, Missed: 2}) {
		t.Errorf("the witnesses were told %v", told)
	}
	shares := p.replicas[standby].Shares(network.Roster)
	if want := (full.Summary{Number: 5, Signers: 9, Countries: 3, ToStop: []string{"US"}, ToFork: []string{"US"}}); !reflect.DeepEqual(shares.Summary, want) {
		t.Errorf("got %+v, want %+v", shares.Summary, want)
	}
	if got := fmt.Sprint(shares.Certificates, shares.ByCountry, shares.ByWitness[8:]); got != "5 [{ 4 US 20} { 3 DE 15} { 2 JP 10} { 1 NO 3}] [{w8 0 JP 5} {w9 0 NO 3}]" {
		t.Errorf("got %s", got)
	}
}

// With a country each, 4 of 10 stop a threshold of 7, and 7+7-10 fork it.
func TestFewestCountries(t *testing.T) {
	n := network.Edited(1, func(i int, w *cosign.Witness) { w.Country = fmt.Sprintf("A%c", 'A'+i) })
	s := full.NewStore()
	for i, signers := range []int{10, 8, 7} {
		s.Add(n.CertifyBy(cosign.Checkpoint{Origin: testnet.Origin, Number: uint64(i + 1)}, 1, 0, signers))
		if got := s.Summarize(n.Roster); len(got.ToStop) != signers-6 || len(got.ToFork) != 4 {
			t.Errorf("%d signers: %+v", signers, got)
		}
	}
}

func TestACertificateThatOnlyOneReplicaHasGivesWayToOneThatIsServed(t *testing.T) {
	p := newPair()
	tip := p.publish()
	served := p.replicas[standby].Add(network.CertifyBy(tip.Checkpoint, p.Wall().UnixMilli(), 0, 8))
	p.close(tip.Checkpoint, 9)
	for range 2 {
		if p.Run(time.Second); !slices.Equal(p.replicas[leader].Certificate(1), served) {
			t.Error("the replicas serve different certificates")
		}
		p.start(leader)
	}
}

// The leader has closed a certificate, and its deposits are held up. It never hears that a successor has put the first in that place.
func TestAFormerLeaderCannotReplaceACertificate(t *testing.T) {
	for name, resume := range map[string]func(*pair){
		"it leads on":    func(*pair) {},
		"it leads again": func(p *pair) { p.claim(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			p, cut := newPair(), true
			whole := p.Path
			p.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if cut && (from == leader || to == leader) || from.IsReplica() && to == leader {
					return nil, 0
				}
				return m, time.Millisecond
			}
			p.play(1, 9)
			p.claim(standby)
			p.Run(10 * time.Second)
			cut = false
			resume(p)
			p.Run(10 * time.Second)
			p.Path = whole
			// A replica that restarts serves all that its disk has.
			first := testnet.Must(p.log.Ledger.CertificateAt(1))
			p.Kill(standby)
			if p.start(leader); p.replicas[leader].Certificate(1) != nil && !slices.Equal(p.replicas[leader].Certificate(1), first) {
				t.Error("it serves its own")
			}
			p.disks[leader], p.disks[standby] = new(disk.Memory), new(disk.Memory)
			p.start(leader)
			p.start(standby)
			if p.Run(15 * time.Second); !slices.Equal(p.replicas[leader].Certificate(1), first) {
				t.Error("the first has not come back")
			}
		})
	}
}

func TestALeaderThatRenewsItsBallotKeepsWhatItHasClosed(t *testing.T) {
	p := newPair()
	tip := p.publish()
	p.claim(leader)
	p.close(tip.Checkpoint, 9)
	p.Run(time.Second)
	if c, err := network.Roster.OpenCertificate(p.replicas[standby].Certificate(1)); err != nil || c.Aggregate.Signers.Count() != 9 {
		t.Errorf("a second later it is not served: %v", err)
	}
}

func TestOnlyTheStampThatWasPublishedIsClosed(t *testing.T) {
	for _, signers := range []int{7, 10} {
		p := newPair()
		p.close(p.publishAt(p.Wall().Add(-time.Second)).Checkpoint, signers)
		if p.Run(10 * time.Second); !slices.Equal(p.replicas[leader].Certificate(1), testnet.Must(p.log.Ledger.CertificateAt(1))) {
			t.Errorf("with %d signers of another stamp, it does not serve the first", signers)
		}
	}
}

// servesAfterLosingAll wipes both replicas, and expects the same full certificate of the first statement as before.
func (p *pair) servesAfterLosingAll(t *testing.T) {
	t.Helper()
	served := p.replicas[leader].Certificate(1)
	for _, r := range []core.Peer{leader, standby} {
		p.disks[r] = new(disk.Memory)
		p.start(r)
	}
	if p.Run(15 * time.Second); served != nil && !slices.Equal(p.replicas[leader].Certificate(1), served) {
		t.Error("the one that was served has not come back")
	}
}

func TestWhatALeaderServesAfterARestartOutlastsItsDisk(t *testing.T) {
	p := newPair()
	p.Kill(standby)
	p.play(1, 10)
	p.start(leader)
	p.holds(t, leader, 1, 1)
	p.servesAfterLosingAll(t)
}

// The deposit reaches only the first few witnesses. Then three of those are down, and two deny it.
func TestASearchNeedsNoAnswerBeyondAThreshold(t *testing.T) {
	for reached := 1; reached <= 6; reached++ {
		p, searching := newPair(), false
		p.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			receiver, _ := network.Roster.Index(string(to))
			sender, _ := network.Roster.Index(string(from))
			switch d, answer := m.(*wire.Deposits); {
			case !searching && !to.IsReplica() && receiver >= reached, answer && sender < 3:
				return nil, 0
			case answer && sender < 5:
				m = &wire.Deposits{Nonce: d.Nonce}
			}
			return m, time.Millisecond
		}
		if p.play(1, 10); reached == 6 {
			p.holds(t, leader, 1, 1)
		}
		searching = true
		p.servesAfterLosingAll(t)
	}
}

// The leader dies when its deposit has reached one witness, which is silent until the first certificate has taken that place.
func TestASearchFindsNoCertificateThatWasNeverServed(t *testing.T) {
	p, only := newPair(), core.Witness(network.Roster, 0)
	cut := func(lost func(to core.Peer) bool) {
		p.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			if lost(to) {
				return nil, 0
			}
			return m, time.Millisecond
		}
	}
	cut(func(to core.Peer) bool { return to != only })
	p.play(1, 10)
	p.start(leader)
	cut(func(to core.Peer) bool { return to == only })
	p.Run(20 * time.Second)
	cut(func(core.Peer) bool { return false })
	p.servesAfterLosingAll(t)
}

// The last witness was too late for the round. It adds its signature to the certificate that it gives back.
func TestALiarCannotAddItsSignatureToADeposit(t *testing.T) {
	for name, seal := range map[string]func(*wire.Seal){
		"under the seal":     func(*wire.Seal) {},
		"with no seal":       func(s *wire.Seal) { *s = wire.Seal{} },
		"as chosen":          func(s *wire.Seal) { s.Chosen = true },
		"of a higher ballot": func(s *wire.Seal) { s.Writ.Ballot.Sub++ },
	} {
		t.Run(name, func(t *testing.T) {
			p, lied := newPair(), false
			p.play(1, 9)
			p.holds(t, leader, 1, 1)
			p.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
				d, ok := m.(*wire.Deposits)
				if !ok || from != core.Witness(network.Roster, 9) || len(d.Certificates) == 0 {
					return m, 50 * time.Millisecond
				}
				c := testnet.Must(network.Roster.OpenCertificate(d.Certificates[0]))
				lie := &wire.Deposits{Nonce: d.Nonce, Certificates: [][]byte{network.CertifyBy(c.Checkpoint, c.Time, 0, 10).Bytes()}, Seals: slices.Clone(d.Seals)}
				seal(&lie.Seals[0])
				lied = true
				return lie, 0
			}
			if p.servesAfterLosingAll(t); !lied {
				t.Error("it was not asked")
			}
		})
	}
}

// Both replicas think that they lead, claim at random and lose their disks. Paths are cut, packets are late by many seconds,
// and two witnesses give back only the first deposit that was ever sent.
func TestNoTimingGivesAStatementTwoFullCertificates(t *testing.T) {
	prereq.Long(t)
	total := 0
	for seed := range 40 {
		p, served, lost := newPair(), map[uint64][]byte{}, map[[2]core.Peer]bool{}
		random, firsts := rand.New(rand.NewPCG(uint64(seed), 0)), map[uint64]*wire.Deposit{}
		isLiar := func(w core.Peer) bool {
			return w == core.Witness(network.Roster, 0) || w == core.Witness(network.Roster, 1)
		}
		p.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			switch d := m.(type) {
			case *wire.Deposit:
				firsts[d.Grade.Number] = cmp.Or(firsts[d.Grade.Number], d)
			case *wire.Deposits:
				if isLiar(from) {
					lie := &wire.Deposits{Nonce: d.Nonce}
					if first := firsts[1+random.Uint64N(4)]; first != nil {
						lie.Certificates, lie.Seals = [][]byte{first.Certificate}, []wire.Seal{first.Seal}
					}
					m = lie
				}
			}
			if late := random.IntN(2) == 0; lost[[2]core.Peer{from, to}] && late {
				return m, time.Duration(random.Int64N(int64(30 * time.Second)))
			} else if lost[[2]core.Peer{from, to}] {
				return nil, 0
			}
			return m, time.Millisecond
		}
		var closing func() // a round may close in a later term
		for turn := range 12 {
			r, loss := []core.Peer{leader, standby}[random.IntN(2)], 3+4*random.IntN(2)
			for i := range network.Roster.Witnesses {
				w := core.Witness(network.Roster, i)
				lost[[2]core.Peer{leader, w}], lost[[2]core.Peer{standby, w}] = !isLiar(w) && random.IntN(10) < loss, !isLiar(w) && random.IntN(10) < loss
			}
			if turn%3 == 2 || random.IntN(3) == 0 {
				p.disks[leader], p.disks[standby] = new(disk.Memory), new(disk.Memory)
				p.start(leader)
				p.start(standby)
			}
			if p.claim(r); turn%3 == 0 {
				stamp := &cosign.Stamp{Checkpoint: p.publish().Checkpoint, Roster: network.Roster.ID(), Time: p.Wall().UnixMilli()}
				for _, w := range p.witnesses[2:9] {
					w.Promise = w.Kept(p.replicas[r].ballot) // as its lodging would
				}
				closing = func() { p.replicas[r].Close(stamp, network.Sign(stamp.Message(), 0, 9)) }
			}
			if closing != nil && random.IntN(3) > 0 {
				closing()
				closing = nil
			}
			for range random.IntN(120) {
				p.Run(100 * time.Millisecond)
				for n := range uint64(5) {
					for _, r := range p.replicas {
						if c := r.Certificate(n); served[n] == nil {
							served[n] = c
						} else if c != nil && !slices.Equal(c, served[n]) {
							t.Fatalf("seed %d: statement %d has two", seed, n)
						}
					}
				}
			}
		}
		for _, c := range served {
			total += min(len(c), 1)
		}
	}
	if total < 80 {
		t.Errorf("only %d of 160 were served", total)
	}
}
