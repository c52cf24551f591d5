package full_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/core"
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

// A replica is a collector with no more around it than it needs.
type replica struct {
	*full.Collector
	env core.Env
	full.ReplicaState
}

func (r *replica) Receive(from core.Peer, m wire.Message) { r.Collector.Receive(from, m) }

func (r *replica) Wake() time.Time {
	now := r.env.Clock.Now()
	r.Tend(now, r.ReplicaState)
	return core.Earliest(r.Collector.Wake(now), now.Add(100*time.Millisecond))
}

// A pair is two replicas that share a ledger, and any others that it was made with.
type pair struct {
	*testworld.World
	log      *testlog.Log
	names    []core.Peer
	replicas map[core.Peer]*replica
	disks    map[core.Peer]*disk.Memory
}

func newPair(others ...core.Peer) *pair {
	p := &pair{testworld.New(1), testlog.New(network), append([]core.Peer{leader, standby}, others...), map[core.Peer]*replica{}, map[core.Peer]*disk.Memory{}}
	for _, name := range p.names {
		p.disks[name] = new(disk.Memory)
		p.start(name)
	}
	return p
}

// publish adds a statement that is stamped now.
func (p *pair) publish() *ledger.Tip { return p.publishAt(p.Wall()) }

// publishAt adds a statement with a bare threshold of signers.
func (p *pair) publishAt(stamped time.Time) *ledger.Tip {
	tip := testnet.Must(p.log.Ledger.Head().Next(nil, nil, nil))
	return testnet.Must(tip, p.log.Ledger.Publish([]*ledger.Tip{tip}, network.CertifyBy(tip.Checkpoint, stamped.UnixMilli(), 0, 7)))
}

func (p *pair) start(self core.Peer) {
	others := slices.DeleteFunc(slices.Clone(p.names), func(o core.Peer) bool { return o == self })
	p.Start(self, new(core.BLS), func(env core.Env) core.Machine {
		standing := full.ReplicaState{Others: others, Quorum: len(p.names)/2 + 1, CaughtUp: true, Leading: self == leader}
		p.replicas[self] = &replica{full.Open(env, p.disks[self], p.log.Ledger, time.Second), env, standing}
		return p.replicas[self]
	})
}

// cut loses all that is sent to or by some replicas, and nothing else.
func (p *pair) cut(names ...core.Peer) {
	p.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if slices.Contains(names, from) || slices.Contains(names, to) {
			return nil, 0
		}
		return m, time.Millisecond
	}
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
	p.replicas[leader].Quorum = 1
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
			p.replicas[survivor].Quorum = 1 // it goes on alone
			p.Wake(survivor)
			p.Run(time.Millisecond)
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

// The leader has voted for its own, and is cut off. It never hears that a successor has put the first in that place.
func TestAFormerLeaderCannotReplaceACertificate(t *testing.T) {
	for name, resume := range map[string]func(*pair){
		"it leads on": func(*pair) {},
		"it restarts": func(p *pair) { p.start(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair("@third")
			p.cut(leader)
			p.play(1, 9)
			p.replicas[standby].Leading = true
			p.Run(10 * time.Second)
			resume(p)
			p.Run(10 * time.Second)
			p.holds(t, leader, 0, 0)
			p.cut()
			p.Run(5 * time.Second)
			for name, r := range p.replicas {
				if !slices.Equal(r.Certificate(1), testnet.Must(p.log.Ledger.CertificateAt(1))) {
					t.Errorf("%s does not serve the first", name)
				}
			}
		})
	}
}

func TestNoneIsServedUntilMostHaveSyncedIt(t *testing.T) {
	p := newPair("@c", "@d", "@e")
	p.cut("@d", "@e")
	p.disks["@c"].OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	p.play(1, 10)
	p.Run(10 * time.Second)
	p.holds(t, leader, 0, 0)
	p.holds(t, standby, 0, 0)
	p.disks["@c"].OnWrite(nil)
	p.Run(time.Second)
	p.holds(t, leader, 1, 1)
	p.holds(t, standby, 1, 1)
}

// A replica of version 7 takes a vote for the outcome, and says nothing until it is asked.
func TestAVoterAsksForTheOutcome(t *testing.T) {
	p, answering := newPair(), false
	p.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		_, asks := m.(*wire.AskFull)
		answering = answering || asks
		if from == standby && !answering {
			return nil, 0
		}
		return m, time.Millisecond
	}
	p.close(p.publish().Checkpoint, 10)
	p.Wake(leader)
	p.Run(100 * time.Millisecond)
	p.holds(t, leader, 1, 1)
}

// The leader has lost its disk, and goes on alone for a while.
func TestNoFirstCertificateTakesThePlaceOfAnOldOne(t *testing.T) {
	prereq.Long(t)
	p := newPair()
	p.play(100, 10)
	p.cut(leader)
	p.disks[leader] = new(disk.Memory)
	p.start(leader)
	p.replicas[leader].Quorum = 1
	p.Run(20 * time.Second)
	p.holds(t, leader, 41, 100)
	if missing := p.replicas[leader].Missing(); len(missing) != 40 || missing[0] != 40 {
		t.Errorf("an archive would be asked for %v", missing)
	}
	p.cut()
	p.Run(20 * time.Second)
	if !slices.Equal(p.replicas[leader].Certificate(40), p.replicas[standby].Certificate(40)) {
		t.Error("the replicas serve different certificates")
	}
}

func TestAnArchiveIsBelievedNoMoreThanAReplica(t *testing.T) {
	p := newPair()
	p.replicas[leader].Leading = false
	tip := p.publish()
	padded := network.CertifyBy(tip.Checkpoint, 1, 0, 9)
	padded.Aggregate.Signers.Add(9)
	p.replicas[leader].Refill(padded.Bytes())
	p.Run(time.Second)
	p.holds(t, leader, 0, 0)
	p.replicas[leader].Refill(network.CertifyBy(tip.Checkpoint, 1, 0, 9).Bytes())
	p.Run(time.Second)
	p.holds(t, leader, 1, 1)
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

// Any replica may think that it leads. Paths are cut, packets are late by many seconds, and the power fails.
func TestNoTimingGivesAStatementTwoFullCertificates(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newPair([]core.Peer{"@c", "@d", "@e"}[:1+seed%2*2]...)
			random, served, lost := rand.New(rand.NewPCG(seed, 0)), map[uint64][]byte{}, map[[2]core.Peer]bool{}
			p.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if late := random.IntN(4) == 0; lost[[2]core.Peer{from, to}] && late {
					return m, time.Duration(random.Int64N(int64(30 * time.Second)))
				} else if lost[[2]core.Peer{from, to}] {
					return nil, 0
				}
				return m, time.Millisecond
			}
			for turn := range 12 {
				for _, name := range p.names {
					if random.IntN(3) == 0 {
						p.Kill(name)
						p.disks[name].Crash(nil)
						p.start(name)
					}
					p.replicas[name].Leading = random.IntN(3) == 0
					for _, other := range p.names {
						lost[[2]core.Peer{name, other}] = random.IntN(10) < 8
					}
				}
				if turn%3 == 0 {
					p.close(p.publish().Checkpoint, 9)
				}
				p.watch(t, served, time.Duration(random.IntN(50))*100*time.Millisecond)
			}
			clear(lost)
			p.replicas[leader].Leading = true
			p.watch(t, served, 15*time.Second)
			for _, name := range p.names {
				p.holds(t, name, 1, 4)
			}
		})
	}
}

// watch runs for a while. It fails the test if a replica serves other bytes for a statement than any has before.
func (p *pair) watch(t *testing.T, served map[uint64][]byte, d time.Duration) {
	t.Helper()
	for end := p.Now().Add(d); p.Now().Before(end); {
		p.Run(100 * time.Millisecond)
		for n := range p.log.Ledger.Head().Number + 1 {
			for _, r := range p.replicas {
				if c := r.Certificate(n); served[n] == nil {
					served[n] = c
				} else if c != nil && !slices.Equal(c, served[n]) {
					t.Fatalf("statement %d has two", n)
				}
			}
		}
	}
}

// Two of five have served one, and are gone. The third voter has long stopped repeating its vote often, and does not lead.
func TestASuccessorDoesNotSplitTheVotes(t *testing.T) {
	for delay := range time.Duration(8) {
		p := newPair("@voter", "@d", "@e")
		p.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			if to == "@d" || to == "@e" || to == "@voter" && from != leader {
				return nil, 0
			} else if f, ok := m.(*wire.Full); ok && to == "@voter" && !f.Vote {
				return nil, 0
			}
			return m, time.Millisecond
		}
		p.play(1, 10)
		p.Run(3*time.Second + delay*200*time.Millisecond)
		served := p.replicas[leader].Certificate(1)
		p.cut(leader, standby)
		p.replicas["@d"].Leading = true
		p.Run(time.Second)
		if served == nil || !slices.Equal(p.replicas["@d"].Certificate(1), served) {
			t.Errorf("after %v the successor does not serve what was served", delay*200*time.Millisecond)
		}
	}
}
