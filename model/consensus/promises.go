package consensus

// A breach is a set of broken promises. story.go has each in words.
type breach uint8

const (
	twoStamps breach = 1 << iota
	lostOrder
	publishedTwice
	publishedBarred
	missedStamp
	brokenChain
	deadEnd
	undoneOrder
)

func (r *run) breach(b breach, broken bool) {
	if broken {
		r.breaches |= b
	}
}

// broken returns which of those promises the state breaks. Anyone can have a stamp signed, so what is stamped counts as published.
func (r *run) broken(of breach) breach {
	for i := range r.allLeaders() {
		g := &r.leaders[i]
		stamps := g.stamps()
		r.breach(publishedTwice, stamps.count(change) > 1)
		for _, x := range []content{change, handover} {
			r.breach(publishedBarred, stamps.has(x) && bars(r.barred, x))
		}
		for j := range r.allLeaders() {
			later := &r.leaders[j]
			r.breach(twoStamps, stamps.rivals(later.stamps()))
			if later.phase >= leading && later.ballot > g.ballot {
				r.breach(missedStamp, g.lodged > g.base && !later.chain.extends(stamps)) // up to its base, the stamps are not g's
				r.breach(lostOrder, g.confirmed&^later.entries != 0 && (!r.resumed || later.ballot.sub() == 0))
			}
			if later.phase >= leading && later.ballot >= g.ballot {
				r.breach(undoneOrder, g.confirmed&repeat != 0 && later.entries&revocation != 0)
			}
		}
		r.see(strayBehindBar, g.chain.has(change) && r.barred&revocation != 0)
	}
	r.breach(deadEnd, of&deadEnd != 0 && !r.canBeRescued())
	return r.breaches & of
}

// A sight is a set of situations that a world must reach, so that no promise holds for lack of them.
type sight uint32

const (
	adoptedPipeline sight = 1 << iota
	strandedDraft
	lodgedOutOfOrder
	hiddenDraft
	refusalOfDrafted
	strayBehindBar
	overtakenOrder
	lodgedWhileRenewing
	successorStampsAdopted
	secondSuccessorStamps
	successorHasOrders
	revocationFromReplica
	adoptedHandover
	ordersCrossHandover
	nextRosterStamps
	readmission
	tooManyForgot
	everything sight = 1<<iota - 1 // of those above

	voidRevocation sight = 1 << (iota - 1)
	passedOver
	resumedLodging
)

func (r *run) see(s sight, happens bool) {
	if happens {
		r.seen |= s
	}
}
