package paxos

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

func TestAClaimNeedsAThresholdHoweverLongThatTakes(t *testing.T) {
	b := newBench(t, 20)
	b.stand(members[1], wire.Plan{})
	b.upTo(13)
	b.waits("13 have answered")
	b.Run(time.Hour)
	b.waits("13 have answered")
	if b.Awaits(0, b.Nonce) || b.Awaits(13, b.Nonce+1) {
		t.Error("it takes a second answer, or one to another question")
	}
	b.upTo(14)
	if f := b.finds(); !f.Firm || f.Straggled || f.Unanswered != 6 {
		t.Errorf("%+v", f)
	}
}

// Of 2,000 witnesses only 400 are asked to keep a draft, so a threshold can always answer without it.
func TestBugADraftThatOnlyAPanelKeepsIsIgnored(t *testing.T) {
	for _, size := range []int{20, 400, 500, 2000} {
		b := newBench(t, size)
		kept := b.next(b.head, "kept")
		b.answer(0, 1, b.drafts(first, kept))
		b.upTo(size)
		if f := b.finds(kept); f.Lodged != 0 {
			t.Errorf("of %d witnesses one keeps a draft, and it need not be lodged again", size)
		}
	}
}

func TestAnAnswerCountsOnlyWithAllThatItNames(t *testing.T) {
	t.Run("a draft", func(t *testing.T) {
		b := newBench(t, 20)
		named := b.next(b.head, "named")
		give := b.withhold(named)
		b.answer(0, 1, b.drafts(first, named))
		b.upTo(14)
		b.Run(time.Hour)
		b.waits("a payload is missing")
		b.upTo(15)
		b.finds()
		give()
		b.finds(named)
	})
	t.Run("a draft above one that is at hand", func(t *testing.T) {
		b := newBench(t, 20)
		lower, named := b.next(b.head, "lower"), b.next(b.head, "named")
		b.withhold(named)
		b.answer(0, 1, b.drafts(second, named))
		b.answer(1, 14, b.drafts(first, lower))
		b.waits("a higher draft is missing")
		b.upTo(15)
		b.finds(lower)
	})
	t.Run("a draft that is outranked", func(t *testing.T) {
		b := newBench(t, 20)
		named, above := b.next(b.head, "named"), b.next(b.head, "above")
		b.withhold(named)
		b.answer(0, 13, b.drafts(first, named))
		b.answer(13, 14, b.drafts(second, above))
		b.finds(above)
	})
	t.Run("orders", func(t *testing.T) {
		b := newBench(t, 20)
		named := edition(second, 1)
		b.missing[named.Rank] = true
		b.answer(0, 1, b.label(named))
		b.answer(1, 14, b.label(edition(first, 7)))
		b.waits("higher orders are missing")
		b.void[named.Rank] = true
		if f := b.finds(); f.Edition != edition(first, 7) {
			t.Errorf("beside void orders it takes %+v", f.Edition)
		}
	})
	t.Run("a plan", func(t *testing.T) {
		b := newBench(t, 20)
		planned := b.next(b.head, "planned")
		give, p := b.withhold(planned), plan(first, 1, planned)
		b.stand(members[1], p)
		b.upTo(20)
		b.waits("the plan's payload is missing")
		give()
		b.missing[p.Rank] = true
		b.waits("the plan's orders are missing")
		b.ForgetReplicas(func(s Standing) bool { return s.Peer == listed[1] })
		b.finds()
	})
}

func TestAnAnswerWithAHigherBallotIsARefusal(t *testing.T) {
	b := newBench(t, 20)
	tip := b.next(b.head, "a")
	for _, m := range []wire.Promise{b.drafts(higher, tip), b.label(edition(higher, 1))} {
		b.begin(own, wire.Ballot{})
		if shown := b.answer(13, 14, m); shown != higher {
			t.Errorf("it has shown %v", shown)
		}
		if b.upTo(12); b.IsLost() {
			t.Error("it is lost before a threshold have been heard")
		}
		if b.upTo(13); !b.IsLost() {
			t.Error("it is not lost")
		}
		b.waits("one of 14 has refused")
	}
}

func TestNothingCountsThatTheAuthorityHasNotSigned(t *testing.T) {
	b := newBench(t, 20)
	lower, chosen := b.next(b.head, "lower"), b.next(b.head, "chosen")
	raised, outbidding, stamp, label := b.drafts(first, lower), b.drafts(second, chosen), b.stamp(lower), b.label(edition(first, 1))
	raised.Drafts[0].Ballot.Count = 4
	outbidding.Drafts[0].Ballot, label.Orders[0].Ballot = higher, higher
	stamp.Stamped[0].Stamp.Time++
	misplaced := b.stamp(chosen)
	misplaced.Stamped[0].Statement = lower.Bytes
	for name, lie := range map[string]wire.Promise{"raised": raised, "outbidding": outbidding, "stamp": stamp, "misplaced stamp": misplaced, "label": label} {
		b.t.Log(name)
		b.begin(own, wire.Ballot{})
		b.answer(0, 7, b.drafts(first, lower))
		b.answer(7, 14, b.drafts(second, chosen))
		if shown := b.answer(14, 19, lie); shown != (wire.Ballot{}) {
			t.Errorf("%s: it believes in %v", name, shown)
		}
		b.finds(chosen)
	}
}

func TestTheHighestDraftIsAdoptedAtEachNumber(t *testing.T) {
	b := newBench(t, 20)
	lower, one := b.next(b.head, "lower"), b.next(b.head, "one")
	two := b.next(one, "two")
	three := b.next(two, "three")
	b.answer(0, 1, b.drafts(second, one))
	b.answer(1, 2, b.drafts(first, one, two))
	b.answer(2, 3, b.drafts(second, b.next(three, "after a gap")))
	b.answer(3, 14, b.drafts(wire.Ballot{Generation: 1, Count: 1, Sub: 1}, lower))
	b.finds(one, two)

	t.Log("the highest does not follow, so a lower one that does was never stamped")
	b.answer(14, 15, b.drafts(second, b.next(lower, "astray")))
	b.finds(one)
}

func TestADraftWhosePayloadGivesAnotherRootIsNotAdopted(t *testing.T) {
	b := newBench(t, 20)
	tip := b.next(b.head, "a")
	s := *tip.Statement
	s.Snapshot[0]++
	b.payloads[string(s.Bytes())], tip.Bytes = tip.Changes, s.Bytes()
	b.answer(0, 14, b.drafts(first, tip))
	b.finds()
}

func TestOnlyTheTrueChangesOfAStatementAreKept(t *testing.T) {
	b := newBench(t, 20)
	tip := b.next(b.head, "a")
	for i, changes := range [][]byte{snapshot.AppendChange(nil, snapshot.Change{}), tip.Changes} {
		m := b.drafts(first, tip)
		m.Drafts[0].Changes = changes
		b.answer(i, i+1, m)
	}
	b.upTo(14)
	if got := b.finds(tip).Chain[0].Changes; cosign.DigestOf(got) != tip.Statement.Changes {
		t.Errorf("it keeps %x", got)
	}
}

func TestAStampOutranksEveryDraftAndIsNotLodgedAgain(t *testing.T) {
	b := newBench(t, 20)
	stamped := b.next(b.head, "stamped")
	behind := b.next(stamped, "behind")
	b.answer(0, 1, b.stamp(stamped))
	b.answer(1, 2, b.drafts(second, behind))
	b.answer(2, 3, b.label(edition(second, 1)))
	b.answer(3, 14, b.drafts(second, b.next(b.head, "rival")))
	if f := b.finds(stamped, behind); f.Lodged != 1 {
		t.Errorf("up to %d they count as lodged", f.Lodged)
	}
}

func TestAStampWhoseChangesAreWithheldHoldsAClaimUpForHalfAMinute(t *testing.T) {
	b := newBench(t, 20)
	stamped := b.next(b.head, "stamped")
	b.withhold(stamped)
	b.answer(0, 1, b.stamp(stamped))
	b.upTo(20)
	b.waits("a stamp is known")
	b.Run(29 * time.Second)
	b.waits("a stamp is known")
	b.Run(2 * time.Second)
	b.finds()
}

func TestOrdersHideTheDraftsOfLowerBallots(t *testing.T) {
	for _, c := range []struct {
		draft, orders wire.Ballot
		hidden        bool
	}{{first, second, true}, {second, second, false}, {second, first, false}} {
		for _, planned := range []bool{false, true} {
			b := newBench(t, 20)
			tip := b.next(b.head, "a")
			if b.answer(0, 1, b.label(edition(c.orders, 1))); planned {
				b.stand(members[1], plan(c.draft, 1, tip))
			} else {
				b.answer(1, 14, b.drafts(c.draft, tip))
			}
			if b.upTo(14); c.hidden {
				b.finds()
			} else {
				b.finds(tip)
			}
		}
	}
	if hides(wire.Ballot{Count: 9}, wire.Ballot{Count: 1}) {
		t.Error("orders of version 6 hide a draft")
	}
}

// The plan's leader may have put a revocation into effect, of which the draft's had not heard.
func TestTheNewestPlanHidesTheDraftsOfLowerBallots(t *testing.T) {
	for _, c := range []struct {
		draft, plan wire.Ballot
		hidden      bool
	}{{first, second, true}, {second, second, false}, {second, first, false}} {
		b := newBench(t, 20)
		tip := b.next(b.head, "a")
		b.stand(members[1], plan(c.plan, 1))
		b.answer(0, 1, b.drafts(c.draft, tip))
		if b.upTo(14); c.hidden {
			b.finds()
		} else {
			b.finds(tip)
		}
	}
}

func TestTheHighestOrdersAreTakenFromAWitnessOrAPlan(t *testing.T) {
	for planned, want := range map[uint64]uint64{1: 2, 2: 2, 3: 3} {
		b := newBench(t, 20)
		p := plan(second, 1)
		p.Edition = edition(second, planned)
		b.stand(members[1], p)
		b.answer(0, 6, b.label(edition(first, 9)))
		b.answer(6, 7, b.label(edition(second, 2)))
		b.answer(7, 14, b.label(edition(second, 1)))
		if f := b.finds(); f.Edition != edition(second, want) || f.Orders.Revision != want || f.OwnOrders != (planned == want) {
			t.Errorf("beside a plan with serial %d: %+v", planned, f)
		}
	}
}

func TestAClaimWaitsForTheHeadThatOrdersOrAPlanName(t *testing.T) {
	for _, byPlan := range []bool{false, true} {
		b := newBench(t, 20)
		e, p := edition(first, 1), plan(first, 1)
		if e.Head, p.Head = 1, 1; byPlan {
			b.stand(members[1], p)
		} else {
			b.answer(0, 1, b.label(e))
		}
		b.upTo(20)
		b.waits("the ledger lacks a statement")
		b.head = b.next(b.head, "published")
		b.finds()
	}
}

func TestOnlyTheNewestPlanCounts(t *testing.T) {
	b := newBench(t, 20)
	one := b.next(b.head, "one")
	b.stand(members[0], plan(first, 9, one, b.next(one, "by a deposed leader")))
	b.stand(members[1], plan(second, 2, one))
	b.stand(members[2], plan(second, 1))
	b.answer(0, 14, b.drafts(first, b.next(b.head, "lower")))
	if f := b.finds(one); f.Newest.Peer != listed[1] || f.Lodged != 0 {
		t.Errorf("%+v", f)
	}

	t.Log("a witness's draft outranks it, unless the plan says that it is lodged")
	above := b.next(b.head, "above")
	b.answer(14, 15, b.drafts(wire.Ballot{Generation: 1, Count: 3}, above))
	b.finds(above)
	lodged := plan(second, 3, one)
	lodged.Lodged = 1
	if b.stand(members[1], lodged); b.finds(one).Lodged != 1 {
		t.Error("it is lodged again")
	}
}

func TestTheSetIsTheCandidatesThatHavePromised(t *testing.T) {
	b := newBench(t, 20)
	b.stand(members[1], wire.Plan{})
	b.stand(wire.Member{Name: "@c", Life: 33}, wire.Plan{})
	b.stand(wire.Member{Name: "@d", Life: 4}, wire.Plan{})
	b.upTo(14)
	if set := b.finds().Set; !slices.Equal(set, members[:2]) {
		t.Errorf("the set is %v", set)
	}
}

func TestAHandDownNeedsMostOfTheSetAndAPlanOfTheirClaim(t *testing.T) {
	b := newBench(t, 20)
	successor, planned := second, b.next(b.head, "planned")
	successor.Sub = 1
	b.begin(successor, wire.Ballot{})
	b.stand(members[1], plan(first, 9))
	b.waits("no plan is of this claim")

	b.begin(successor, wire.Ballot{})
	p := plan(second, 1, planned)
	p.Edition.Recall = wire.Rank{Ballot: first, Serial: 1}
	b.stand(members[0], p)
	b.waits("one of three has promised")
	b.stand(wire.Member{Name: "@b", Life: 22}, wire.Plan{})
	b.waits("the second is another process")
	nonce := b.Nonce
	b.stand(members[2], wire.Plan{})
	if f := b.finds(planned); !slices.Equal(f.Set, members) || f.Firm || b.Nonce != nonce {
		t.Errorf("%+v", f)
	}
}

func TestAClaimThatFindsANewRecallAsksEverybodyAgain(t *testing.T) {
	b := newBench(t, 20)
	recall, nonce := edition(first, 3), b.Nonce
	recall.Recall = edition(first, 2).Rank
	b.answer(0, 1, b.label(recall))
	b.upTo(20)
	b.waits("a witness may have answered, and then forgotten")
	if b.Awaits(1, nonce) {
		t.Error("it takes an answer to the first question")
	}
	b.upTo(13)
	b.waits("13 have answered again")
	b.upTo(14)
	if f := b.finds(); f.Edition != recall {
		t.Errorf("%+v", f.Edition)
	}

	t.Log("one that it knew of costs nothing")
	b.Claim = NewClaim(own, wire.Ballot{}, b.keys.Roster, members, recall.Recall, b.Now())
	b.stand(members[0], wire.Plan{})
	b.answer(0, 14, b.label(recall))
	b.finds()
}

func TestWhenAClaimIsFirmAndWhenItWaitsForStragglers(t *testing.T) {
	b := newBench(t, 2000)
	stranger := wire.Member{Name: "@d", Life: 4}
	for _, c := range []struct {
		answers      int
		renews       wire.Ballot
		other        wire.Member
		firm, waited bool
	}{
		{1699, wire.Ballot{}, members[0], true, false},
		{1698, wire.Ballot{}, members[0], false, true},
		{1400, wire.Ballot{}, members[1], true, true},
		{1400, wire.Ballot{}, stranger, false, true},
		{1400, wire.Ballot{}, wire.Member{Name: "@b", Life: 22}, false, true},
		{1400, first, members[1], true, false},
		{1400, first, members[0], false, true},
	} {
		b.begin(own, c.renews)
		b.Candidates = append(slices.Clone(members), stranger)
		b.stand(c.other, wire.Plan{})
		if b.upTo(c.answers); c.waited {
			b.waits("it is not wide")
			b.Run(1499 * time.Millisecond)
			b.waits("it is not wide")
			b.Run(time.Millisecond)
		}
		if f := b.finds(); f.Firm != c.firm || f.Straggled != c.waited {
			t.Errorf("%+v: firm %v, straggled %v", c, f.Firm, f.Straggled)
		}
	}
}

func TestTheNumbersOfTheRules(t *testing.T) {
	for size, want := range map[int][3]int{20: {14, 20, 14}, 100: {70, 100, 70}, 400: {339, 400, 221}, 2000: {1699, 400, 264}} {
		roster := &cosign.Roster{Witnesses: make([]cosign.Witness, size), Threshold: size * 7 / 10}
		if panel, needed := CheckPanel(roster); [3]int{Wide(roster), panel, needed} != want {
			t.Errorf("of %d, %d are wide, and %d of %d lodge", size, Wide(roster), needed, panel)
		}
	}
}

func TestTheListAmongTheOrdersSaysWhoAreMostReplicas(t *testing.T) {
	b := newBench(t, 2000)
	b.replicas = []core.Peer{"@a", "@b", "@c", "@d", "@e"}
	b.stand(members[1], wire.Plan{})
	b.upTo(1400)
	b.waits("it is not wide")
	if b.Run(2 * time.Second); b.finds().Firm {
		t.Error("two of five make it firm")
	}
}

func TestAStampOfAnotherHistoryHidesNoDraft(t *testing.T) {
	b := newBench(t, 20)
	one := b.next(b.head, "one")
	two := b.next(one, "two")
	b.answer(0, 1, b.stamp(b.next(b.next(b.head, "a thief's"), "its second")))
	b.answer(1, 14, b.drafts(first, one, two))
	b.finds(one, two)
}

func TestBehindAHandoverOnlyWhatAPlanHasStampedIsAdopted(t *testing.T) {
	b := newBench(t, 20)
	b.keys = testnet.New(20, 14)
	b.head = ledger.Genesis(b.keys.Roster)
	b.begin(own, wire.Ballot{})
	next := b.keys.Edited(2, func(int, *cosign.Witness) {}).Roster
	handover := testnet.Must(b.head.Next(next.Bytes(), nil, b.keys.Approve(next)))
	empty := testnet.Must(handover.Next(nil, nil, nil))
	b.payloads[string(handover.Bytes)], b.payloads[string(empty.Bytes)] = handover.Payload(), nil
	p := plan(first, 1, handover, empty)
	b.stand(members[1], p)
	b.upTo(14)
	b.finds(handover)
	p.Lodged = 2
	b.stand(members[1], p)
	b.finds(handover, empty)
}

// The key may stay when the roster changes. What a witness kept for another roster must not count, or keep its answer from counting.
func TestADraftOfAnotherRosterIsIgnored(t *testing.T) {
	b := newBench(t, 20)
	foreign := b.next(ledger.Genesis(fakebls.NewNetwork(20, 15).Roster), "foreign")
	kept := b.next(b.head, "kept")
	b.answer(0, 1, b.drafts(second, foreign))
	b.answer(1, 14, b.drafts(first, kept))
	b.finds(kept)
}
