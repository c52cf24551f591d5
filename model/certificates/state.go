package certificates

import "math/bits"

const maxReplicas = 3

// numbers is a set of statements.
type numbers uint8

func one(number uint8) numbers { return 1 << number }

// upTo returns the statements from 1 to number.
func upTo(number uint8) numbers { return one(number+1) - 2 }

func (n numbers) has(number uint8) bool { return n&one(number) != 0 }
func (n numbers) highest() uint8        { return uint8(max(bits.Len8(uint8(n)), 1) - 1) }

// A folder is what a replica has of the log, in memory or on disk.
type folder struct {
	certificates numbers // in its ledger up to head, and beyond that in its plan
	head         uint8
	known        uint8 // the highest number that it has heard to be served; at least head
}

type replica struct {
	folder
	disk folder

	promised uint8 // the highest ballot that it has heard of since its start

	// The rest is zero unless it leads.
	leads bool
	top   uint8   // its last stamped statement
	held  numbers // the certificates that it knows to be held
}

// A state is the whole world at one moment. The honest witnesses are one memory: whatever any of them has, all go by.
type state struct {
	replicas [maxReplicas]replica

	ballot     uint8   // the highest that the witnesses have promised
	stamped    uint8   // the last statement that a threshold have signed, which every claim finds
	seen       numbers // the certificates that honest witnesses have
	synced     numbers // those of them that are on an honest disk
	liars      numbers // the certificates that liars have
	ordersHead uint8   // the head that the witnesses' orders name

	// The rest is for the promises, and no rule looks at it.
	served  uint8 // the highest number that any replica has served
	failed  uint8 // a bit for each replica that has lost its disk, or that a claim has not heard, since that was served
	crashes uint8
	forgot  bool // the witnesses have lost the newest stamp, which is beyond the assumptions
	broken  breach
}

// A world is the rules, and the bounds within which everything is tried.
type world struct {
	rules
	replicas       int
	length, window uint8
	leaders        uint8 // in all, with the first
	crashes        uint8 // of replicas, with or without the disk. Witnesses lose power any number of times

	liarsShow bool // liars give honest witnesses a certificate without the earlier ones
	forgets   bool // see [state.forgot]
}

func (w *world) start() state {
	s := state{ballot: 1}
	for i := range w.replicas {
		s.replicas[i].promised = 1
	}
	s.replicas[0].leads = true
	return s
}
