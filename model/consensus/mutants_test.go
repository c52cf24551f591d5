//go:build !race

package consensus

import (
	"reflect"
	"slices"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

// A mutant is a scene with one rule changed, which must break a promise.
type mutant struct {
	name, scene string
	breaks      breach
	change      func(w *world)
}

var mutants = []mutant{
	// Rules 1 to 3.
	{"no-promise", "claims", twoStamps, func(w *world) { w.admits = func(promise, ballot) bool { return true } }},
	{"spares-an-outbid-ballot", "renewal", twoStamps, func(w *world) { w.spares = func(promise, ballot) bool { return true } }},
	{"last-ballot", "claims", deadEnd, func(w *world) {
		w.mayClaim = func(r *run) []ballot {
			if r.claims == 0 {
				return []ballot{ballotAt(lastCount)}
			}
			return mayClaim(r)
		}
	}},
	{"answer-counts-without-its-drafts", "claims", twoStamps, func(w *world) {
		w.countsAnswer = func(h holding) holding { return holding{stamped: h.stamped, orders: h.orders} }
	}},
	{"answer-counts-without-its-certificate", "claims", twoStamps, func(w *world) {
		w.countsAnswer = func(h holding) holding { return holding{drafts: h.drafts, orders: h.orders} }
	}},
	{"answer-counts-without-its-orders", "orders", lostOrder, func(w *world) {
		w.countsAnswer = func(h holding) holding { return holding{stamped: h.stamped, drafts: h.drafts} }
	}},
	{"claim-of-one-fewer", "panel", twoStamps, func(w *world) {
		w.claimIsDone = func(r *run, l uint8) bool { return r.count(l, answered, first) >= r.threshold-1 }
	}},
	{"replicas-stand-in-for-witnesses", "hand-down-and-claim", twoStamps, func(w *world) {
		w.claimIsDone = func(r *run, l uint8) bool { return r.count(l, answered, first)+r.setSize(l) >= r.threshold }
	}},
	{"claim-waits-for-a-gap", "pipeline", deadEnd, func(w *world) {
		w.claimIsDone = func(r *run, l uint8) bool {
			h := r.leaders[l].found
			return claimIsDone(r, l) && (h.stamped != 0 || h.drafts[0].ballot != 0 || h.drafts[1].ballot == 0)
		}
	}},
	{"plans-are-ignored", "many-liars-and-sound-replicas", twoStamps, func(w *world) { w.findings = func(g *leader) holding { return g.found } }},
	{"renewal-drops-its-plan", "renewal", twoStamps, func(w *world) { w.ownPlan = func(*leader) plan { return plan{} } }},

	// Rules 4 to 7.
	{"orders-name-no-head", "hiding", twoStamps, func(w *world) { w.startsFrom = func(h holding) chain { return h.stamped } }},
	{"orders-hide-nothing", "hiding-and-renewals", publishedBarred, func(w *world) { w.hides = func(orders, draft) bool { return false } }},
	{"orders-hide-their-own-ballot", "orders", twoStamps, func(w *world) { w.hides = func(o orders, d draft) bool { return d.ballot <= o.ballot } }},
	{"plans-hide-nothing", "union-and-claims", publishedBarred, func(w *world) { w.leavesOut = func(plan, draft) bool { return false } }},
	{"plans-hide-their-own-ballot", "many-liars-and-sound-replicas", twoStamps, func(w *world) { w.leavesOut = func(p plan, d draft) bool { return d.ballot <= p.ballot } }},
	{"adopts-what-does-not-follow", "pipeline", brokenChain, func(w *world) { w.adopts = func(*leader, draft) bool { return true } }},
	{"judges-what-it-adopts", "union", twoStamps, func(w *world) {
		w.adopts = func(g *leader, d draft) bool {
			return adopts(g, d) && !(d.chain.has(change) && bars(g.entries, change))
		}
	}},
	{"keys-of-adopted-drafts-are-unknown", "pipeline", publishedTwice, func(w *world) {
		w.mayDraft = func(g *leader, x content) bool {
			return isNew(g.chain.upTo(g.base), x) && isNew(g.chain.after(g.adopted), x)
		}
	}},
	{"drafts-what-is-barred", "orders", publishedBarred, func(w *world) { w.mayDraft = func(g *leader, x content) bool { return isNew(g.chain, x) } }},
	{"one-keeper-fewer", "panel", twoStamps, func(w *world) {
		w.isLodged = func(r *run, l, n uint8) bool { return r.count(l, keptDraft(n), first) >= r.lodgesWith-1 }
	}},
	{"adopted-is-not-lodged-again", "claims", twoStamps, func(w *world) {
		w.mayStamp = func(r *run, g *leader, n uint8) bool { return n <= g.adopted || mayStamp(r, g, n) }
	}},
	{"stamps-out-of-order", "pipeline", twoStamps, func(w *world) {
		w.mayStamp = func(_ *run, g *leader, n uint8) bool { return g.enough&keptDraft(n) != 0 }
	}},
	{"drops-drafts-before-the-sync", "claims", twoStamps, func(w *world) { w.syncs = func(chain) chain { return 0 } }},

	// Rules 8 to 10.
	{"writes-at-once", "hiding", twoStamps, func(w *world) { w.mayWrite = func(*run, *leader) bool { return true } }},
	{"successor-writes-orders", "resumed-replica", lostOrder, func(w *world) {
		w.mayWrite = func(r *run, g *leader) bool { return g.ballot.sub() > 0 || mayWrite(r, g) }
	}},
	{"orders-on-a-panel", "many-liars", lostOrder, func(w *world) {
		w.areSafe = func(r *run, l, serial uint8, with rosters) bool {
			return r.count(l, keptOrders(serial), with) >= r.lodgesWith
		}
	}},
	{"tells-from-adopted-orders", "hiding", publishedBarred, func(w *world) {
		w.mayTell = func(g *leader) entries {
			if g.writes == 0 {
				return g.entries
			}
			return mayTell(g)
		}
	}},
	{"hands-over-at-once", "handover-to-strangers", lostOrder, func(w *world) { w.mayHandOver = func(*leader) bool { return true } }},
	{"writes-behind-a-handover", "beyond-a-handover", lostOrder, func(w *world) {
		w.mayWrite = func(r *run, g *leader) bool { return r.certified.extends(g.chain.upTo(g.adopted)) }
	}},
	{"ballot-outlives-a-handover", "beyond-a-handover", twoStamps, func(w *world) {
		w.mayDraft = func(g *leader, x content) bool { return isNew(g.chain, x) }
		w.keepers = func(g *leader, n uint8) rosters { return g.chain.upTo(n).signers() }
	}},
	{"no-union", "union", publishedBarred, func(w *world) { w.spreads = func(entries) entries { return 0 } }},

	// Rules 11 to 13.
	{"restarted-replica-hands-down", "hand-down", twoStamps, func(w *world) { w.isOfSet = func(s standing) bool { return s.inSet } }},
	{"stamp-goes-out-first", "hand-down", twoStamps, func(w *world) { w.isCopied = func(*run, uint8, uint8) bool { return true } }},
	{"orders-go-out-first", "hand-down-of-orders", publishedBarred, func(w *world) { w.maySendOrders = func(*run, uint8, uint8) bool { return true } }},
	{"sub-ballot-is-promised-twice", "two-hand-downs", twoStamps, func(w *world) { w.handsDown = admits }},
	{"minority-hands-down", "hand-down", twoStamps, func(w *world) {
		w.hasSucceeded = func(r *run, l uint8) bool { return hasPlan(&r.leaders[l]) }
	}},
	{"half-hands-down", "hand-down", twoStamps, func(w *world) {
		w.hasSucceeded = func(r *run, l uint8) bool {
			return r.halfOfSet(l, func(s standing) bool { return s.handsDown }) && hasPlan(&r.leaders[l])
		}
	}},
	{"one-copy-is-enough", "hand-down", twoStamps, func(w *world) {
		w.isCopied = func(r *run, l, n uint8) bool {
			return r.setSize(l) == 0 || r.countReplicas(l, func(s standing) bool { return s.drafts >= n }) > 0
		}
	}},
	{"succeeds-without-a-plan", "hand-down-and-claim", twoStamps, func(w *world) { w.hasSucceeded = mostHandDown }},
	{"forgetful-witness-keeps-anything", "loss", twoStamps, func(w *world) { w.mayKeep = func(*witness) bool { return true } }},
	{"forgetful-witness-answers", "loss", lostOrder, func(w *world) { w.mayAnswer = func(*witness) bool { return true } }},
	{"old-orders-readmit", "loss", twoStamps, func(w *world) {
		w.readmits = func(g *leader, _, serial uint8) bool { return readmits(g, serial, serial) }
	}},
	{"unsafe-orders-readmit", "loss", twoStamps, func(w *world) {
		w.readmits = func(_ *leader, recalled, serial uint8) bool { return serial == recalled }
	}},
	{"nobody-is-readmitted", "loss", deadEnd, func(w *world) { w.readmits = func(*leader, uint8, uint8) bool { return false } }},

	// Rule 14, and what it needs of rule 11.
	{"many-liars-pass-a-revoked-change", "many-liars", publishedBarred, func(w *world) { w.isFirm = func(*run, uint8) bool { return true } }},
	{"minority-lodges-on-a-panel", "many-liars-and-one-replica", publishedBarred, func(w *world) {
		w.panelSuffices = func(*run, uint8, uint8) bool { return true }
	}},
	{"later-process-joins-the-set", "many-liars", publishedBarred, func(w *world) {
		w.startsTooLate = func(*leader) bool { return false }
		// Walks miss it, so search the part of many-liars-and-one-replica in which only the first leader drafts.
		w.standbys, w.maxRestarts = 1, 1
		w.mayDraft = func(g *leader, x content) bool { return mayDraft(g, x) && x == change && g.ballot.count() == 1 }
	}},

	// Rule 16.
	{"resumes-without-a-copied-plan", "resumed-lodging", twoStamps, func(w *world) {
		w.tellsOfDelivery = func(r *run, l, n uint8) bool { return r.leaders[l].lodged+1 >= n }
	}},
	{"resumes-behind-an-unlodged-draft", "resumed-pipeline", twoStamps, func(w *world) { w.tellsOfDelivery = isCopied }},
}

// firstDesign has the rules as they were first written down, one at a time.
var firstDesign = []mutant{
	{"certificate-stands-in-for-lodging", "pipeline", twoStamps, func(w *world) {
		w.mayStamp = func(r *run, g *leader, n uint8) bool {
			return g.enough&keptDraft(n) != 0 && (n == g.lodged+1 || r.certified.extends(g.chain.upTo(n-1)))
		}
	}},
	{"readmitted-without-its-draft", "loss", twoStamps, func(w *world) { w.recallsBehind = func(*leader) uint8 { return 0 } }},
	{"readmitted-without-its-promise", "loss", twoStamps, func(w *world) { w.askedInTime = func(*leader) bool { return true } }},
	{"adopted-refusal-stands", "hiding", publishedBarred, func(w *world) { w.stillStand = func(e entries, _ chain) entries { return e } }},
	{"drafts-of-every-replica-count", "union-and-strays", publishedBarred, func(w *world) {
		w.bestPlan = func(p, q plan) plan {
			best := newer(p, q)
			if longest := max(p.chain, q.chain); longest.extends(best.chain) {
				best.chain = longest
			}
			return best
		}
	}},
	{"failed-revocation-undoes-a-repeat", "repeat", undoneOrder, func(w *world) { w.merges = func(own, shown entries) entries { return own | shown } }},
	{"held-up-revocation-undoes-a-repeat", "repeat", undoneOrder, func(w *world) { w.keepsOut = func(*leader, entries) bool { return false } }},
	{"one-replica-names-the-thief", "change-of-key", lostOrder, func(w *world) {
		w.maxRestarts = 0
		w.passesOver = func(r *run, l uint8) bool { return r.leaders[l].newest.ballot != 0 }
	}},
	{"disks-name-the-thief", "change-of-key", lostOrder, func(w *world) {
		w.passesOver = func(r *run, l uint8) bool { return r.leaders[l].newest.ballot != 0 && r.setSize(l) == r.standbys }
	}},
	{"next-key-outranks", "handover", deadEnd, func(w *world) {
		w.mayClaim = func(r *run) []ballot {
			const byNextKey = ofNextRoster >> 1
			all := mayClaim(r)
			if r.barred&withdrawal != 0 {
				return all // that key is no longer an approved roster's
			}
			return slices.Insert(all, 1, all[0]|byNextKey)
		}
	}},
}

// limits are what the design itself does not withstand.
var limits = []mutant{
	{"many-liars-cost-a-second-stamp", "many-liars", twoStamps, func(*world) {}},
	{"resumed-replica-costs-a-second-stamp", "hand-down", twoStamps, func(w *world) { w.resumed = true }},
	{"many-liars-stop-the-log", "many-liars", deadEnd, func(*world) {}},
	{"unnoticed-loss-beside-a-liar", "loss", twoStamps, func(w *world) { w.unnoticed = true }},
}

func TestPromisesBreak(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, m := range slices.Concat(mutants, firstDesign, limits) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			w := scenes[m.scene].world
			w.rules = design
			m.change(&w)
			var v verdict
			if scenes[m.scene].effort == quick || w.roster == one {
				v = w.search(m.breaks)
			} else {
				v = w.walk(m.breaks, 200_000)
			}
			if v.broken == 0 {
				t.Fatalf("it never happens that %v", m.breaks)
			}
			t.Logf("%-38s breaks so that %v\n%s", m.name, v.broken, w.story(w.shorten(v.moves, v.broken)))
		})
	}
}

func TestEveryRuleHasAMutant(t *testing.T) {
	all := reflect.ValueOf(design)
	for i := range all.NumField() {
		replaces := func(m mutant) bool {
			var w world
			m.change(&w)
			return !reflect.ValueOf(w.rules).Field(i).IsNil()
		}
		if !slices.ContainsFunc(slices.Concat(mutants, firstDesign), replaces) {
			t.Errorf("no mutant replaces %s", all.Type().Field(i).Name)
		}
	}
}

// F2260: the limit many-liars-cost-a-second-stamp is gone once no leader lodges on a panel.
func TestManyLiarsCostNoSecondStampWithoutPanels(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	w := scenes["many-liars"].world
	w.rules = design
	w.panelSuffices = func(*run, uint8, uint8) bool { return false }
	if v := w.search(twoStamps); v.broken != 0 {
		t.Errorf("it happens that %v\n%s", v.broken, w.story(w.shorten(v.moves, v.broken)))
	}
}
