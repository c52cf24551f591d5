package full_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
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
	env core.Env
}

func (r *replica) Receive(from core.Peer, m wire.Message) { r.Keeper.Receive(from, m) }

func (r *replica) Wake() time.Time {
	now := r.env.Clock.Now()
	r.Tend(now, slices.DeleteFunc([]core.Peer{leader, standby}, func(p core.Peer) bool { return p == r.env.Self }), true, r.env.Self == leader)
	return core.Earliest(r.Keeper.Wake(now), now.Add(100*time.Millisecond))
}

// A pair is two replicas that share a ledger.
type pair struct {
	*testworld.World
	log      *testlog.Log
	replicas map[core.Peer]*replica
	disks    map[core.Peer]*disk.Memory
}

func newPair() *pair {
	p := &pair{testworld.New(1), testlog.New(network), map[core.Peer]*replica{}, map[core.Peer]*disk.Memory{leader: {}, standby: {}}}
	for i := range network.Roster.Witnesses {
		p.Start(core.Witness(network.Roster, i), nil, func(env core.Env) core.Machine { return witness{deposit.Open(env.Net, new(disk.Memory), nil)} })
	}
	p.start(leader)
	p.start(standby)
	return p
}

// A witness only keeps deposits.
type witness struct{ box *deposit.Box }

func (w witness) Receive(from core.Peer, m wire.Message) { w.box.Receive(from, m) }

func (w witness) Wake() time.Time { return testnet.Must(core.Never, w.box.Wake()) }

// publish adds a statement that is stamped now.
func (p *pair) publish() *ledger.Tip { return p.publishAt(p.Wall()) }

// publishAt adds a statement with a bare threshold of signers.
func (p *pair) publishAt(stamped time.Time) *ledger.Tip {
	tip := testnet.Must(p.log.Ledger.Head().Next(nil, nil, nil))
	return testnet.Must(tip, p.log.Ledger.Publish([]*ledger.Tip{tip}, network.CertifyBy(tip.Checkpoint, stamped.UnixMilli(), 0, 7)))
}

func (p *pair) start(self core.Peer) {
	p.Start(self, new(core.BLS), func(env core.Env) core.Machine {
		p.replicas[self] = &replica{full.Open(env, p.disks[self], p.log.Ledger, time.Second), env}
		return p.replicas[self]
	})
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

// Its witnesses answer only when it is back, and the others have searched by then.
func TestAFormerLeaderGivesUpAnOverdueCertificate(t *testing.T) {
	p, reachable, tried := newPair(), false, false
	p.Kill(leader) // or it would put the first in that place
	p.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		_, isDeposit := m.(*wire.Deposit)
		if tried = tried || isDeposit; !reachable {
			return nil, 0
		} else if isDeposit {
			t.Fatal("it has gone on with its own")
		}
		return m, time.Millisecond
	}
	stamp := &cosign.Stamp{Checkpoint: p.publish().Checkpoint, Roster: network.Roster.ID(), Time: p.Wall().UnixMilli()}
	p.replicas[standby].Close(stamp, network.Sign(stamp.Message(), 0, 9))
	p.replicas[standby].Keeper.Wake(p.Now()) // before it learns that it no longer leads
	if p.Run(10 * time.Second); !tried {
		t.Fatal("it has closed none")
	}
	reachable = true
	p.Run(10 * time.Second)
	p.start(standby)
	p.holds(t, standby, 0, 0)
}

func TestALeaderThatWasPausedClosesNoCertificateFromBefore(t *testing.T) {
	p := newPair()
	p.play(1, 10)
	paused := p.replicas[leader]
	stamp := &cosign.Stamp{Checkpoint: p.publish().Checkpoint, Roster: network.Roster.ID(), Time: p.Wall().UnixMilli()}
	p.Kill(leader)
	p.Run(8 * time.Second)
	paused.Close(stamp, network.Sign(stamp.Message(), 0, 9))
	p.Start(leader, new(core.BLS), func(env core.Env) core.Machine { return paused })
	p.Run(time.Second)
	if c, err := network.Roster.OpenCertificate(paused.Certificate(2)); err == nil && c.Aggregate.Signers.Count() == 9 {
		t.Error("it has closed its own")
	}
}

func TestALeaderClosesNoCertificateOfItsLastTerm(t *testing.T) {
	p := newPair()
	stamp := &cosign.Stamp{Checkpoint: p.publish().Checkpoint, Roster: network.Roster.ID(), Time: p.Wall().UnixMilli()}
	p.Run(time.Second)
	p.replicas[leader].Tend(p.Now(), []core.Peer{standby}, true, false)
	p.replicas[leader].Close(stamp, network.Sign(stamp.Message(), 0, 9))
	if p.Run(10 * time.Second); !slices.Equal(p.replicas[leader].Certificate(1), testnet.Must(p.log.Ledger.CertificateAt(1))) {
		t.Error("it does not serve the first, as the leader between may have")
	}
}

func TestALeaderThatWasPausedRepeatsNoDepositFromBefore(t *testing.T) {
	p := newPair()
	paused := p.replicas[leader]
	p.Path = func(core.Peer, core.Peer, wire.Message) (wire.Message, time.Duration) { return nil, 0 }
	p.play(1, 9)
	p.Kill(leader)
	p.Run(8 * time.Second)
	p.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, ok := m.(*wire.Deposit); ok {
			t.Fatal("it has gone on with its own")
		}
		return m, 0
	}
	p.Start(leader, new(core.BLS), func(core.Env) core.Machine { return paused })
	p.Run(time.Second)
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
func TestBugASearchFindsNoCertificateThatWasNeverServed(t *testing.T) {
	if knownbug.Open(t, "F1121") {
		return
	}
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
