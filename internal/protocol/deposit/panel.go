// Package deposit has witnesses keep the last hour's full certificates, so that those outlast the
// disks of all the replicas. Nobody can make one again.
//
//	panel.go  which witnesses keep them, and how many must say so
//	box.go    a witness's part
//
// The replica's part is in package full.
package deposit

import (
	"math/rand/v2"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// A quarter of a large roster are 33 of 64 in one draw of 200,000. Otherwise they can neither make
// up the 33, nor keep the rest from it.
const PanelSize, majority = 64, 33

// A Panel is the witnesses to which a leader gives its deposits.
type Panel struct {
	Roster  cosign.Hash // the id of the one from which they were drawn
	Members []core.Peer
	Needed  int // so many must have a deposit, for an honest one to be among any threshold that answers a search
}

// Draw draws a panel. If it followed from anything public, an enemy would need only 32 witnesses to stop all deposits.
func Draw(r *cosign.Roster, random *rand.Rand) Panel {
	size := len(r.Witnesses)
	p := Panel{Roster: r.ID(), Needed: min(size-r.Threshold+size/4+1, r.Threshold, majority)}
	for _, i := range random.Perm(size)[:min(size, PanelSize)] {
		p.Members = append(p.Members, core.Witness(r, i))
	}
	return p
}
