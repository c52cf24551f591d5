package doctor

import (
	"fmt"
	"slices"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
)

// isBeforeTheSwitch reports whether the log that a replica knows has only had leaders of version 6.
func isBeforeTheSwitch(s *node.ReplicaStatus) bool {
	return s.Head > 0 && s.Term == 0 || slices.ContainsFunc(s.Replicas, func(r authority.ReplicaInfo) bool {
		return r.Address == string(s.Name[min(1, len(s.Name)):]) && r.Release.Version > 0 && r.Release.Version < wire.FirstBallots
	})
}

// adviseOnTheSwitch says whether the replicas may leave version 6. It counts the witnesses that lack
// the next version, since no liar can make those fewer.
func adviseOnTheSwitch(s *node.ReplicaStatus) string {
	have, lack := directory.Speakers(s.Versions, wire.FirstBallots)
	if short := max(s.Threshold-have, lack-s.MayLack); short > 0 {
		return fmt.Sprintf(`the replicas must not switch to version %d yet: %d more witnesses must be upgraded first, and "halden status --releases" names them`, wire.FirstBallots, short)
	}
	return fmt.Sprintf("the replicas may switch to version %d, since %d witnesses speak it and %d do not: upgrade them all together", wire.FirstBallots, have, lack)
}
