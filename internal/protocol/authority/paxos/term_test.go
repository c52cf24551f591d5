package paxos

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// A led is a term on a bench. It notes what each witness is asked, and none answers unless it is told to.
type led struct {
	*Term
	b      *bench
	asked  map[uint64]map[int]wire.Lodged // the right answers, by number and witness
	passOn map[int]*wire.PassOn           // the last of each courier
	number uint64                         // of the last draft
}

func (b *bench) lead(set ...wire.Member) *led {
	g := &led{b: b, asked: map[uint64]map[int]wire.Lodged{}, passOn: map[int]*wire.PassOn{}}
	g.Term = NewTerm(b.env, pacer.New(b.env), b.Claim, &Findings{Set: set}, 0, 0)
	b.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		i, _ := b.keys.Roster.Index(string(to))
		note := func(answer wire.Lodged) {
			if g.asked[answer.Number] == nil {
				g.asked[answer.Number] = map[int]wire.Lodged{}
			}
			g.asked[answer.Number][i] = answer
		}
		switch m := m.(type) {
		case *wire.Lodge:
			if m.Ballot != b.Ballot || !m.SignedBy(b.keys.Roster) {
				b.t.Fatalf("a draft is not signed under the term's ballot: %+v", m)
			}
			note(wire.Lodged{Number: uint64(m.Statement[0]), Tag: m.Tag(), Nonce: m.Nonce})
		case *wire.AskAdmits:
			note(wire.Lodged{Nonce: m.Nonce})
		case *wire.PassOn:
			g.passOn[i] = m
		}
		return nil, 0
	}
	return g
}

// draft lodges the next statement. The plan with it has its number for a serial.
func (g *led) draft() {
	g.number++
	g.Lodge(wire.Draft{Statement: []byte{byte(g.number)}}, g.number, g.number)
}

// copied has processes say that they have the plan with that serial.
func (g *led) copied(serial uint64, by ...wire.Member) {
	for _, m := range by {
		headReport := &wire.Copied{Life: m.Life, Has: serial}
		g.HearCopied(core.Peer(m.Name), headReport, g.b.Now())
	}
}

func (g *led) run(d time.Duration) {
	for end := g.b.Now().Add(d); ; g.b.Run(10 * time.Millisecond) {
		if g.Tend(g.b.sign, func(uint64, time.Duration) {}); !g.b.Now().Before(end) {
			return
		}
	}
}

// keep has the first count of those who were asked answer.
func (g *led) keep(number uint64, count int, forge ...func(*wire.Lodged)) {
	g.b.t.Helper()
	for i := range g.Roster.Witnesses {
		if m, ok := g.asked[number][i]; ok && count > 0 {
			for _, f := range forge {
				f(&m)
			}
			g.HearLodged(i, &m)
			count--
		}
	}
	if count > 0 {
		g.b.t.Fatalf("only %d were asked", len(g.asked[number]))
	}
	g.run(0)
}

func (g *led) mayStampUpTo(number uint64) {
	g.b.t.Helper()
	if !g.MayStamp(number) || g.MayStamp(number+1) {
		g.b.t.Fatalf("it may stamp up to %d, and not up to %d", g.Lodged, number)
	}
}

func TestNoDraftIsStampedUntilMostOfTheSetHaveItsPlan(t *testing.T) {
	g := newBench(t, 20).lead(members...)
	g.copied(0, members...)
	g.draft()
	g.copied(1, members[0], wire.Member{Name: "@b", Life: 22}, wire.Member{Name: "@d", Life: 4})
	g.run(0)
	g.keep(1, 20)
	g.run(time.Second)
	g.mayStampUpTo(0)
	g.copied(1, members[2])
	g.run(0)
	g.mayStampUpTo(1)
}

// A successor hears most of the set. So those who have a plan must be too many for it to miss, and need be no more.
func TestAPlanIsCopiedOnceEveryMajorityMeetsThoseWhoHaveIt(t *testing.T) {
	b, all := newBench(t, 20), append(slices.Clone(members), wire.Member{Name: "@d", Life: 4}, wire.Member{Name: "@e", Life: 5})
	for size, needed := range map[int]int{1: 1, 2: 1, 3: 2, 4: 2, 5: 3} {
		g := b.lead(all[:size]...)
		for have := range size + 1 {
			g.copied(1, all[:have]...)
			if most := g.MostOfSet(func(c *Copy) bool { return c.Has > 0 }); g.Copied(1) != (have >= needed) || most != (have > size/2) {
				t.Errorf("%d of %d have it: copied %v, most %v", have, size, g.Copied(1), most)
			}
		}
	}
}

func TestADraftIsStampedOnceItAndAllBeforeItAreLodged(t *testing.T) {
	g := newBench(t, 20).lead(members...)
	g.draft()
	g.draft()
	g.copied(2, members...)
	g.run(100 * time.Millisecond)
	g.keep(2, 20)
	g.keep(1, 13)
	g.keep(1, 13)
	g.keep(1, 20, func(m *wire.Lodged) { m.Nonce++ })
	g.keep(1, 20, func(m *wire.Lodged) { m.Tag[0]++ })
	g.keep(1, 20, func(m *wire.Lodged) { m.Number++ })
	g.mayStampUpTo(0)
	g.keep(1, 14)
	g.mayStampUpTo(2)
}

func TestADraftIsLodgedOnAThresholdWhateverTheReplicasHave(t *testing.T) {
	prereq.Long(t)
	b := newBench(t, 2000)
	strangers := []wire.Member{members[0], {Name: "@d", Life: 4}, {Name: "@e", Life: 5}}
	for name, c := range map[string]struct{ set, inMemory, onDisk []wire.Member }{
		"on every disk":         {members, nil, members},
		"in memory":             {members, members, members[:1]},
		"outside the set":       {members[:1], nil, members},
		"at unlisted processes": {strangers, nil, strangers},
	} {
		t.Log(name)
		g := b.lead(c.set...)
		g.draft()
		g.copied(1, c.inMemory...)
		g.copied(1, c.onDisk...)
		g.run(200 * time.Millisecond)
		g.keep(1, 1399)
		g.mayStampUpTo(0)
		g.keep(1, 1400)
		g.mayStampUpTo(1)
	}
}

func TestACheckCountsOnlyItsPanel(t *testing.T) {
	g := newBench(t, 2000).lead(members...)
	g.b.Run(time.Second)
	since := g.b.Now()
	g.copied(0, members[:2]...)
	g.Check(since)
	if g.run(0); len(g.asked[0]) != 400 {
		t.Fatalf("%d were asked", len(g.asked[0]))
	}
	answer := g.asked[0][g.check.panel[0]]
	for i, strangers := 0, 0; strangers < 1000; i++ {
		if _, asked := g.asked[0][i]; !asked {
			g.HearLodged(i, &answer)
			strangers++
		}
	}
	for count, want := range []bool{false, true} {
		if g.keep(0, 263+count); g.Checked(listed).Before(since) == want {
			t.Errorf("with %d answers, that it is checked is %v", 263+count, !want)
		}
	}
}

func TestACourierBringsOnlySignedAnswersThatItWasSentFor(t *testing.T) {
	b := newBench(t, 20)
	g := b.lead(members[0])
	g.draft()
	g.copied(1, members[0])
	g.run(0)
	g.keep(1, 13)
	g.run(700 * time.Millisecond)
	bring := func(courier, signer int) {
		m := &wire.Kept{Lodged: g.asked[1][13], Keeper: 13}
		copy(m.Signature[:], ed25519.Sign(b.keys.TransportKeys[signer], m.Signed(g.Roster, &g.lodgings[0].Draft)))
		g.HearKept(courier, m)
		g.run(0)
	}
	var couriers []int
	for i := range 20 {
		if m := g.passOn[i]; m != nil && slices.Contains(m.To, 13) {
			couriers = append(couriers, i)
		}
	}
	bring(19, 13)
	bring(couriers[0], couriers[0])
	bring(couriers[0], 13) // each errand costs one check
	g.mayStampUpTo(0)
	g.run(300 * time.Millisecond)
	for courier := range 13 {
		if g.Lodging() {
			bring(courier, 13)
		}
	}
	g.mayStampUpTo(1)
}

func TestOrdersWaitForAllThatWasAdoptedAndASuccessorWritesNone(t *testing.T) {
	b := newBench(t, 20)
	f := &Findings{Set: members, Chain: make([]*Report, 2), Lodged: 8}
	term := NewTerm(b.env, nil, b.Claim, f, 7, 0)
	if term.MayWrite(8) || !term.MayWrite(9) || !term.MayStamp(8) || term.MayStamp(9) {
		t.Errorf("%+v", term)
	}
	b.Ballot.Sub = 1
	if NewTerm(b.env, nil, b.Claim, f, 7, 0).MayWrite(100) {
		t.Error("a successor may write")
	}
}

func TestACheckNeedsMostOfTheSetAndEitherAPanelOrEveryReplica(t *testing.T) {
	b := newBench(t, 20)
	g := b.lead(members...)
	checked := func(want bool, why string, steps ...func(since time.Time)) {
		t.Helper()
		b.Run(time.Second)
		since := b.Now()
		for _, step := range steps {
			step(since)
		}
		if got := !g.Checked(listed).Before(since); got != want {
			t.Errorf("%s: that it is checked is %v", why, got)
		}
	}
	follow := func(by ...wire.Member) func(time.Time) { return func(time.Time) { g.copied(0, by...) } }
	ask := func(since time.Time) { g.Check(since); g.run(0) }
	admit := func(count int) func(time.Time) { return func(time.Time) { g.keep(0, count) } }
	restarted := []wire.Member{members[0], members[1], {Name: "@c", Life: 33}}

	checked(false, "most replicas", follow(members[:2]...))
	checked(true, "every replica", follow(members...))
	checked(false, "a panel alone", follow(members[0]), ask, admit(14))
	checked(false, "too few of a panel", follow(members[:2]...), ask, admit(13))
	checked(false, "a panel that was asked before", follow(members[:2]...), admit(14))
	checked(true, "a panel and most replicas", follow(members[:2]...), ask, admit(14))
	checked(false, "one has restarted, and may have led", follow(restarted...))
	checked(true, "a panel since its start", follow(restarted...), ask, admit(14))
	checked(true, "every replica, after that panel", follow(restarted...))

	b.Ballot.Sub = 1
	g = b.lead(members...)
	checked(false, "a successor that no panel has admitted", follow(members...))
}

func TestAPanelThatIsAskedInVainIsDrawnAgain(t *testing.T) {
	g := newBench(t, 2000).lead(members...)
	g.b.Run(time.Second)
	g.Check(g.b.Now())
	if g.run(5 * time.Second); len(g.asked[0]) <= 400 {
		t.Errorf("%d were asked", len(g.asked[0]))
	}
}
