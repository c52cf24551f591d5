//go:build !race

// A search shares nothing with another, so the race detector could only make it slower.

package seats

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

var vast = flag.Bool("vast", false, "search the worlds that take minutes and gigabytes too")

const allPromises = signsTwice | twoStamps | deadEnd | staysOut

// A scene is a world in which every promise holds, and what that world must reach.
type scene struct {
	name    string
	world   world
	reaches sight
}

var scenes = []scene{
	{"lost-disk", world{window: 3, length: 5, jumps: true, faults: faults{losses: 1, starts: 1}},
		seatedSigns | sitOutEnds | displacedByLog | displacedByPeer},
	{"back-and-forth", world{window: 2, length: 3, jumps: true, noClock: true, faults: faults{losses: 1, starts: 2}}, seatedSigns | displacedByPeer},
	{"restore", world{window: 2, length: 4, jumps: true, faults: faults{restores: 1, starts: 1}}, seatedSigns | displacedByPeer},
	{"thief", world{window: 2, length: 2, thief: true, hasMirror: true, faults: faults{restores: 2}}, heirSigns | heirTold},
	{"mirror", world{window: 2, length: 2, jumps: true, hasMirror: true, faults: faults{restores: 1, boots: 1, starts: 2}},
		heirSigns | heirTold | displacedByPeer},
	{"mirror-and-lost-disk", world{window: 1, length: 2, hasMirror: true, noClock: true, faults: faults{losses: 1, restores: 1, boots: 1, starts: 1}},
		heirSigns | seatedSigns},
	{"exports", world{window: 2, length: 3, jumps: true, noClock: true, faults: faults{imports: 2, starts: 1}}, heirSigns | heirTold | displacedByPeer},
	{"handover", world{window: 2, length: 5, jumps: true, handsOver: true, faults: faults{losses: 1, starts: 1}}, handedOver | seatedSigns},
	{"old-leader", world{window: 2, length: 4, oldLeader: true, faults: faults{losses: 1, starts: 1, programs: 2}}, sitOutEnds | displacedByPeer},
	{"old-signers", world{window: 2, length: 4, jumps: true, oldSigners: true, faults: faults{losses: 1, starts: 1}}, seatedSigns | displacedByPeer},
	{"rollback", world{window: 2, length: 3, faults: faults{losses: 1, starts: 1, programs: 2}}, seatedSigns | sitOutEnds},
	{"keeper", world{window: 1, length: 1, keepers: true, faults: faults{losses: 1, starts: 1}}, readmitted | adopted | displacedByPeer},
	{"keeper-and-mirror", world{window: 1, keepers: true, hasMirror: true, faults: faults{restores: 1, boots: 1, starts: 1}}, adopted | displacedByPeer},

	// Without the clock's sit-out, a folder that reads every statement needs no word of its peers, even beside another.
	{"together", world{window: 3, length: 6, together: true, peersFail: true, noClock: true, faults: faults{losses: 1}}, seatedSigns | displacedByLog},
	{"copy-together", world{window: 2, length: 4, together: true, peersFail: true, noClock: true, faults: faults{restores: 1}}, seatedSigns},

	// What the two parts that were not built would add.
	{"root-in-every-statement", world{window: 3, length: 6, together: true, peersFail: true, noClock: true, jumps: true, rootInEveryStatement: true,
		faults: faults{losses: 1}}, seatedSigns | displacedByLog},
	{"answers-name-their-record", world{window: 1, length: 2, keepers: true, together: true, peersFail: true, noClock: true, answersNameRecord: true,
		faults: faults{losses: 1}}, readmitted | adopted},
}

var vastScenes = []scene{
	{"window-of-four", world{window: 4, length: 6, jumps: true, faults: faults{losses: 1, starts: 1}}, seatedSigns | sitOutEnds},
	{"two-lost-disks", world{window: 2, length: 4, jumps: true, faults: faults{losses: 2, starts: 1}}, seatedSigns | displacedByPeer},
	{"long-theft", world{window: 3, length: 5, jumps: true, thief: true, faults: faults{losses: 1, starts: 1}}, seatedSigns | displacedByLog},
	{"three-together", world{window: 2, length: 4, together: true, peersFail: true, noClock: true, faults: faults{losses: 2}}, seatedSigns},
	{"two-mendings", world{window: 2, length: 2, jumps: true, hasMirror: true, faults: faults{restores: 2, boots: 1, starts: 1}}, heirSigns | heirTold},
	{"mirror-and-seat", world{window: 2, length: 3, jumps: true, hasMirror: true, faults: faults{losses: 1, restores: 1, boots: 1, starts: 1}},
		heirSigns | seatedSigns},
	{"export-and-lost-disk", world{window: 2, length: 3, jumps: true, noClock: true, faults: faults{losses: 1, imports: 1, starts: 1}}, heirSigns | seatedSigns},
	{"handover-and-exports", world{window: 2, length: 4, jumps: true, handsOver: true, faults: faults{imports: 2}}, handedOver | heirSigns},
	{"restore-and-rollback", world{window: 2, length: 3, faults: faults{losses: 1, restores: 1, programs: 2}}, seatedSigns | sitOutEnds},
	{"keeper-and-seat", world{window: 1, length: 2, keepers: true, faults: faults{losses: 1, starts: 1}}, readmitted | adopted},
	{"keeper-and-restore", world{window: 1, length: 2, keepers: true, noClock: true, faults: faults{restores: 1, starts: 1}}, readmitted | adopted},
	{"keeper-and-mended-seat", world{window: 1, length: 1, keepers: true, hasMirror: true, faults: faults{restores: 1, boots: 1, starts: 1}},
		adopted | heirTold},
	{"window-of-eight", world{window: 8, length: 10, together: true, peersFail: true, noClock: true, faults: faults{losses: 1}}, seatedSigns},
	{"back-and-forth-at-length", world{window: 2, length: 4, jumps: true, noClock: true, faults: faults{losses: 1, starts: 4}}, seatedSigns},
	{"keeper-and-exports", world{window: 1, length: 1, keepers: true, faults: faults{imports: 2}}, readmitted | adopted},
}

func worldOf(t *testing.T, name string) *world {
	i := slices.IndexFunc(scenes, func(s scene) bool { return s.name == name })
	if i < 0 {
		t.Fatalf("there is no scene %s", name)
	}
	w := scenes[i].world
	w.rules = design
	return &w
}

func tell(story []move) string {
	var text strings.Builder
	for i, m := range story {
		fmt.Fprintf(&text, "\n%3d. %s", i+1, m)
	}
	return text.String()
}

func TestThePromisesHold(t *testing.T) {
	prereq.Long(t)
	all := scenes
	if *vast {
		all = slices.Concat(scenes, vastScenes)
	}
	for _, s := range all {
		t.Run(s.name, func(t *testing.T) {
			s.world.rules = design
			v := s.world.search(allPromises)
			if v.broken != 0 {
				t.Fatalf("promises %04b are broken:%s", v.broken, tell(v.story))
			}
			if missed := s.reaches &^ v.seen; missed != 0 {
				t.Errorf("the situations %b were never reached", missed)
			}
			t.Logf("holds in %d states", v.states)
		})
	}
}
