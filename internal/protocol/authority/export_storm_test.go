package authority

import "halden.example/halden/internal/protocol/wire"

// Ballot returns that of a leader. Its term does not order it: a hand-down can have a higher one than a later claim.
func (r *Replica) Ballot() wire.Ballot { return r.leading.term.Ballot }
