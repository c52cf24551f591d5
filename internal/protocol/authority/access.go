package authority

import (
	"crypto/ed25519"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/access"
	"halden.example/halden/internal/protocol/authority/election"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func (r *Replica) newAccess() *access.Guard {
	return access.New(access.Config{
		Env: r.env, Signer: r.signer, Peers: r.peers, Theft: r.config.Theft, MeetingLasts: election.TurnFor,
		View: func() access.View {
			return access.View{Now: r.now, Others: r.others, Led: r.led(), TheftIsDeclared: r.TheftIsDeclared()}
		},
		IsOutsider: r.isOutsider, Keys: r.unretiredKeys,
	})
}

// isOutsider reports whether a replica is neither listed, nor has any part in the leader's term.
func (r *Replica) isOutsider(p core.Peer) bool {
	return !slices.Contains(r.others, p) && p != r.standby.Leader && (r.leading == nil || !slices.Contains(r.leading.followers.Audience, p)) &&
		!slices.ContainsFunc(r.standby.Plan.Set, func(m wire.Member) bool { return m.Name == string(p) })
}

func (r *Replica) unretiredKeys() (keys []ed25519.PublicKey) {
	for _, o := range []*cosign.Roster{r.head.Roster, r.succession.Next, core.Awaited(r.config.Later, r.head.Roster)} {
		if o != nil {
			keys = append(keys, o.AuthorityKey())
		}
	}
	if r.config.NextKey != nil {
		keys = append(keys, r.config.NextKey.Public().(ed25519.PublicKey))
	}
	return keys
}
