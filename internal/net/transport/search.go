package transport

import "time"

// A route can fail while another works: one version of IP is lost, a name gets a new address, or this
// machine does. So while a peer sends nothing back by its route, each of its routes is pinged in turn.
// Messages keep to the old route until a pong has come by another, so a false alarm loses nothing.
//
// The search has no timer. It takes a step when something is sent, for only then does the route matter.

// replicaPatience is the longest round trip of an able witness.
const replicaPatience = 1500 * time.Millisecond

// stepsInPatience is how many pings a search may send in the time that it waited before the first.
const stepsInPatience = 3

// A searcher is the part of a [peer] that looks for another route. It is zero after every packet from the peer's address.
type searcher struct {
	stepAt time.Time // when the next ping is due; zero until something has been sent
	steps  int       // that have been taken
	trying route     // of the last ping, if any
}

// patience returns how long the peer may leave packets unanswered. The log needs the routes to the replicas, so those are sought soon.
// Much that a witness is sent needs no answer, and one that has lost a replica searches from its own side.
func (p *peer) patience() time.Duration {
	switch {
	case p.name.IsReplica():
		return replicaPatience
	case !p.t.self.IsReplica() && p.heardFrom.remote == p.addr:
		return followFor
	}
	return resolveEvery
}

// search comes before anything is sent that may draw an answer.
func (p *peer) search(now time.Time) {
	if p.mayHaveLeft(now) {
		p.resolve(now)
	}
	if p.stepAt.IsZero() {
		p.stepAt = now.Add(p.patience())
	}
	if now.Before(p.stepAt) {
		return
	}
	p.stepAt = now.Add(p.patience() / stepsInPatience)
	if p.name.IsReplica() {
		p.resolve(now)
	}
	routes := p.routes()
	if len(routes) == 1 || !p.mayReply(pingSize, now) {
		return
	}
	p.trying = routes[p.steps%len(routes)]
	p.steps++
	p.sendPing(p.trying, forPath, now)
}

// routes returns the ways that may lead to the peer. The present one comes first, since most silences are no fault.
func (p *peer) routes() []route {
	routes := []route{p.route()}
	for _, addr := range p.addresses {
		if addr != p.addr {
			routes = append(routes, route{remote: addr})
		}
	}
	if p.source.IsValid() {
		routes = append(routes, route{remote: p.addr}) // from whichever address the kernel would pick now
	}
	return routes
}
