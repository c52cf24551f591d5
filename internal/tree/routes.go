package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/spread"
)

// strainedAbove is the delay beyond which a batch must make way for the ticks.
const strainedAbove = 200 * time.Millisecond

// Routes returns the ways by which a batch can reach the witnesses, nearest first.
func (r *Root) Routes() spread.Routes {
	routes := spread.Routes{Strained: r.strain.delay() > strainedAbove}
	if len(r.groups) == 0 && r.shape.relays() > 0 {
		return routes // there is about to be a plan
	}
	now := r.env.Clock.Now()
	for _, crowd := range r.crowds() {
		var relays []*witness
		if g := crowd[0].group; g != nil && len(g.relays) > 0 {
			if !slices.ContainsFunc(g.relays, func(y *relay) bool { return y.briefed() }) {
				continue
			}
			relays = those(g.relayWitnesses(), func(w *witness) bool { return w.relay.briefed() })
		}
		// A relay gets the batch for the group that it carries, and so not from its own.
		members := those(crowd, func(w *witness) bool {
			return w.reachable(now) && (w.relay == nil || !w.relay.briefed())
		})
		routes.Groups = append(routes.Groups, spread.Group{Members: peersOf(members), Relays: peersOf(relays)})
	}
	return routes
}
