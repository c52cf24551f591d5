package authority

import "halden.example/halden/internal/protocol/wire"

// Feed names the lead to which the replica's waiting changes belong. A renewal keeps it.
func (r *Replica) Feed() wire.Ballot { return r.backlog.Feed }
