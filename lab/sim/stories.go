package sim

import (
	"crypto/sha256"
	"fmt"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/liar"
	"halden.example/halden/lab/scenario"
)

// Random faults seldom hit the moment in which only the replicas have a certificate, and small rosters
// have no deliveries. So these storms are aimed. They begin once the newest version of the protocol is in use.

// relayedWitnesses is just enough for drafts to go by the relays.
const relayedWitnesses = 110

// untilNewestVersion is how long a new network takes to switch to that.
const untilNewestVersion = 8 * time.Second

// A censorship loses every message of some kinds, for a while.
type censorship struct {
	from, until   time.Duration // since time 0
	announcements bool          // witnesses get only the certificates that they are asked to hold
	holds         bool          // they are asked to hold none, so they sync none, and sign up to a window past the newest
	certificates  bool          // they get none
	lastReplica   bool          // the last standby hears that statements are served, and gets no certificate
}

func (x *censorship) loses(w *world, to *node, m wire.Message) bool {
	if x == nil || w.zero == 0 || w.now < w.zero+x.from || w.now > w.zero+x.until {
		return false
	}
	published, isCertificate := m.(*wire.Published)
	if !to.isReplica() {
		return x.certificates && liar.IsNews(m) || isCertificate && (published.Hold && x.holds || !published.Hold && x.announcements)
	}
	if !x.lastReplica || to != lastStandby(w) {
		return false
	}
	switch m := m.(type) {
	case *wire.Beat, *wire.Keepalive, *wire.Echo:
		return false
	case *wire.Plan:
		return m.Head < w.custodian.served || len(m.Pending) > 0 && m.Pending[0].Certificate != nil
	}
	return true
}

func lastStandby(w *world) *node {
	last := w.nodes[len(w.nodes)-1]
	if r, runs := last.server.(*authority.Replica); runs && r.Leads() {
		return w.nodes[len(w.nodes)-2]
	}
	return last
}

// relay fits a storm to a roster with deliveries: changes that ride in drafts, and relays that lie about those.
func (st *storm) relay() {
	s := st.scenario
	st.aimed = true
	s.Changes.PerSecond = max(s.Changes.PerSecond, pick(st, 0.5, 5, 14))
	if st.odds(3) || st.rebuilds {
		return
	}
	f := st.fault(scenario.Lie, st.moment()/4, scenario.Relays, st.upTo(s.Witnesses-s.Threshold))
	f.How, *f.For = liar.Misdeliver, scenario.Seconds(st.length.Seconds())-f.At
	st.add(f)
}

// tell replaces a storm's faults with one story.
func (st *storm) tell() {
	s := st.scenario
	st.aimed, st.rebuilds, st.weather, st.variant, s.Faults = true, false, weather{}, "", nil
	s.Authorities = pick(st, 2, 3, 3, 3, 5)
	s.Changes.PerSecond = max(s.Changes.PerSecond, 3)
	if st.odds(5) {
		st.buryDrafts()
	} else {
		st.loseCertificates()
	}
}

// loseCertificates keeps certificates from the witnesses, and then takes away the replicas that have them.
func (st *storm) loseCertificates() {
	s, at := st.scenario, max(st.moment(), 4)
	x := &censorship{from: at.D() - time.Duration(st.IntN(4000))*time.Millisecond, until: at.D()}
	st.censorship = x
	switch st.IntN(4) {
	case 0:
		x.from, x.announcements = 0, true
	case 1:
		x.holds = true
	default:
		x.certificates = true
	}
	switch st.IntN(4) {
	case 0:
		st.rebuilds = true
		st.add(st.fault(scenario.Wipe, at, scenario.Authorities, s.Authorities-st.IntN(1+(s.Authorities-1)/2)))
	case 1:
		cut := st.fault(scenario.Kill, at, scenario.Authorities, st.upTo(s.Authorities))
		cut.How = powerLoss
		st.add(cut)
	default:
		s.ReplicasNeeded, x.lastReplica = 1, !x.announcements && s.Authorities > 2
		st.add(scenario.Fault{At: at, Do: scenario.Kill, Who: scenario.Who{Pick: scenario.Authorities, Count: new(s.Authorities - 1)}})
	}
	if st.odds(2) {
		st.cutPower(at)
	}
}

// buryDrafts has the authority lodge rivals of what the witnesses have signed, and then has those read their disks.
func (st *storm) buryDrafts() {
	lie := st.fault(scenario.Lie, st.moment()/2, scenario.Authorities, st.scenario.Authorities)
	lie.How, *lie.For = liar.Bury, 4
	st.add(lie)
	st.cutPower(lie.At + scenario.Seconds(1000+st.IntN(3000))/1000)
}

// cutPower takes that of every witness, for up to a second.
func (st *storm) cutPower(at scenario.Seconds) {
	cut := st.fault(scenario.Kill, at, scenario.Random, st.scenario.Witnesses)
	cut.How, *cut.For = powerLoss, min(*cut.For, 1)
	st.add(cut)
}

// askForHeads has readers ask random replicas for the newest statement. None may give less than was served before the question.
func askForHeads(w *world) {
	w.every(w.zero, 300*time.Millisecond, func() bool {
		n := w.byName[w.replicas[w.rand.IntN(len(w.replicas))]]
		n.call(func() {
			r, served := n.server.(*authority.Replica), w.custodian.served
			r.ConfirmHead(func(err error) {
				if head := r.Ledger().Head().Number; err == nil && head < served && !w.custodian.cheated {
					w.fail(history.Durable, "%s gave statement %d as the newest, after %d was served", n, head, served)
				}
			})
		})
		return true
	})
}

// addTokens has an operator give orders all through the storm. Those that were confirmed must be in force at the end.
func addTokens(w *world) {
	var confirmed []orders.Token
	w.every(w.zero, 1300*time.Millisecond, func() bool {
		n, name := w.byName[w.replicas[w.rand.IntN(len(w.replicas))]], fmt.Sprint("token-", w.now.Milliseconds())
		token := orders.Token{Name: name, Hash: sha256.Sum256([]byte(name))}
		n.call(func() {
			n.server.(*authority.Replica).AddToken(token, func(err error) {
				if err == nil {
					confirmed = append(confirmed, token)
				}
			})
		})
		return w.now < w.zero+w.storm.length
	})
	w.atEnd(func(n *node, r *authority.Replica) {
		for _, token := range confirmed {
			if found, _ := r.Bearer(token.Hash); found == nil {
				w.fail(history.Durable, "%s was confirmed, and %s lacks it", token.Name, n)
			}
		}
	})
}

// requireFullCertificates is for any number of replicas that are left, since a client with a policy accepts nothing else.
func requireFullCertificates(w *world) {
	w.atEnd(func(n *node, r *authority.Replica) {
		newest, _ := r.Full().Newest()
		if behind := w.clients.probed - min(newest, w.clients.probed); behind > cosign.Window+uint64(proof/w.scenario.Interval.D()) {
			w.fail(history.Stalled, "the newest full certificate of %s is %d statements old", n, behind)
		}
	})
}

// atEnd looks at the replica that leads once the calm is over, unless the authority has lied.
func (w *world) atEnd(look func(*node, *authority.Replica)) {
	w.at(w.zero+w.scenario.Duration.D(), func() {
		for _, name := range w.replicas {
			n := w.byName[name]
			if r, runs := n.server.(*authority.Replica); runs && r.Leads() && !w.custodian.cheated {
				look(n, r)
			}
		}
	})
}
