package core

import "halden.example/halden/cosign"

// ShuffledPeers returns the indices of a roster's witnesses, but for this node, in a random order.
func ShuffledPeers(env Env, roster *cosign.Roster) (order []int32) {
	for i := range roster.Witnesses {
		if Witness(roster, i) != env.Self {
			order = append(order, int32(i))
		}
	}
	Shuffle(env, order)
	return order
}

// Shuffle puts indices in a random order.
func Shuffle(env Env, peers []int32) {
	env.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
}
