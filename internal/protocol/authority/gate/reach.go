package gate

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/snapshot"
)

// The gate judges a change after all that it has taken before, but a statement may have it without some of those.
// So it says on which of them its verdict may rest, and the change overtakes none of those. Every rule that
// looks beyond one name needs a line here. Where that is not sure, the change waits.

// restsOnOthers reports whether the verdict on a difference may depend on names that are not above it.
func restsOnOthers(d snapshot.Difference, apex snapshot.Name, atApex []snapshot.Record) bool {
	isNS := func(r snapshot.Record) bool { return r.Type == dns.TypeNS }
	switch {
	case apex == "":
		return has(d.New, dns.TypeSOA)
	case has(d.New, dns.TypeDNAME) && !has(d.Old, dns.TypeDNAME): // [Policy.beginForKnot]
		return true
	case d.Name == apex && (slices.ContainsFunc(d.Added(), isNS) || slices.ContainsFunc(d.Removed(), isNS)): // [checkOwnServers]
		return true
	case hasAddress(d.Old) && !hasAddress(d.New), has(d.Old, dns.TypeNS) && !has(d.New, dns.TypeNS): // [Policy.checkGlue]
		return len(apex) > 1 && slices.ContainsFunc(atApex, func(r snapshot.Record) bool {
			return isNS(r) && len(r.Data) >= len(d.Name) && strings.EqualFold(string(r.Data[len(r.Data)-len(d.Name):]), string(d.Name))
		})
	}
	return false
}

// reachOf is for a change that has passed, and makes next.
func (g *Gate) reachOf(c *intake.Change, x *examination, next *snapshot.Snapshot) intake.Reach {
	switch published := cmp.Or(g.log.Watch().Past.head.zone, next); {
	case c.Base != snapshot.Hash{}, x.lost.tied:
		return intake.AllNames
	case x.policy.Off:
		return intake.OwnNames
	case x.lost.moved.count > 0 && x.lost.areMany(): // it would take too long to make sure
	case x.lost.mayStrand(g.snapshot, published, next) && !g.needsNoGlueOf(c, x):
	case x.passesWithout(g.slack, g.snapshot, next), g.slack != intake.Slack{} && x.passesWithout(g.countSlack(), g.snapshot, next):
		return intake.NamesAbove
	}
	return intake.AllNames
}

// needsNoGlueOf reports whether the zone can do without the addresses that a change removes, even before the
// changes that wait. One of those may move a hoster's customers to other servers: see [Policy.checkServed].
func (g *Gate) needsNoGlueOf(c *intake.Change, x *examination) bool {
	base, _ := g.log.Ahead()
	if base == nil || c.IsBatch() {
		return false
	}
	next, err := base.Apply(x.data)
	q := inquiry{index: g.indexOfStatement(base), quick: true}
	return err == nil && x.policy.checkServed(base, next, x.lost, &q) == nil
}

// countSlack takes off that of the changes which statements have taken.
func (g *Gate) countSlack() intake.Slack {
	_, waiting := g.log.Ahead()
	g.slack = intake.Slack{}
	for _, c := range waiting {
		g.slack = g.slack.Plus(c.Slack)
	}
	return g.slack
}

// passesWithout reports whether the change is surely within the limits on losses, even without the slack that others have brought.
func (x *examination) passesWithout(slack intake.Slack, old, next *snapshot.Snapshot) bool {
	lost, limit := x.lost, x.policy.allowance(float64(old.Delegations()-slack.Delegated))
	fall := int(math.Round(x.average)) - next.Delegations() + slack.Delegated
	unsecured := lost.unsecured + int(math.Round(x.lately)) + slack.Secured
	return max(lost.removed, lost.undotted, lost.bared) <= limit &&
		(next.Delegations() >= old.Delegations() || fall <= x.policy.allowance(x.average)) &&
		(lost.unsecured == 0 || unsecured <= min(limit, max(freeRemovals, (old.Secured()-slack.Secured)/2)))
}

// slackOf returns that of a change. A forced one also clears the count of the last hour's losses.
func (x *examination) slackOf(old, next *snapshot.Snapshot) intake.Slack {
	s := intake.Slack{Delegated: max(0, next.Delegations()-old.Delegations()), Secured: max(x.lost.secured, next.Secured()-old.Secured())}
	if x.policy.Off {
		s = s.Plus(intake.Slack{Delegated: max(0, int(math.Round(x.average))-old.Delegations()), Secured: int(math.Round(x.lately))})
	}
	return s
}
