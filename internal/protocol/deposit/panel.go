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

// A quarter of a large roster are 33 of 64 one time in 200,000. Otherwise they can neither make
// up the 33, nor keep the rest from it.
const panelSize, majority = 64, 33

// A Panel is the witnesses that keep deposits while one roster is in office.
type Panel struct {
	Roster  cosign.Hash // its id
	Members []core.Peer
	Needed  int // so many must have a deposit, for an honest one to be among them
	Heard   int // so many must have answered a search, before the rest may be given up
}

// PanelOf draws a roster's panel from its id. So a replica that has lost everything knows whom to
// ask, and no witness can choose its seat.
func PanelOf(r *cosign.Roster) Panel {
	size := len(r.Witnesses)
	p := Panel{Roster: r.ID(), Needed: min(size/4+1, majority)}
	for _, i := range rand.New(rand.NewChaCha8(p.Roster)).Perm(size)[:min(size, panelSize)] {
		p.Members = append(p.Members, core.Witness(r, i))
	}
	p.Heard = min(len(p.Members)-p.Needed+1, len(p.Members)*r.Threshold/size)
	return p
}
