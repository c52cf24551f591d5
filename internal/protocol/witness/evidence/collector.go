// Package evidence finds out a cheating authority, and keeps the proof.
//
// A [Collector] is shown the stamps and certificates that its witness meets, and holds each against the others and
// against the published log. Two that conflict are evidence, which it checks, writes to disk and passes on.
//
//   - evidence.go compares stamps, and takes and sends whole evidence;
//   - stampreports.go remembers the stamps past the head that only gossip has shown;
//   - rivals.go keeps a stamp or a certificate that the head has passed, until the log can judge it;
//   - store.go decides which evidence is kept, and keeps it on disk.
package evidence

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// Config is what a [Collector] needs of its witness.
type Config struct {
	FS          disk.FS // the data folder
	Mirror      disk.FS // takes evidence that FS refuses; may be nil
	Ledger      *ledger.Ledger
	Budget      *budget.Budget
	MaxSuspects int // stamps and certificates that may wait for the log to judge them

	RootAt     func(number uint64) (root cosign.Hash, known bool) // of the published log
	RosterAt   func(number uint64) *cosign.Roster                 // that signs that number
	Candidates func(number uint64) []*cosign.Stamp                // of the statements that wait for a certificate
	Vote       func(number uint64) *cosign.Stamp                  // that the witness has signed, or nil
	Want       func(number uint64)                                // asks others for that certificate
	Audience   func() []core.Peer                                 // who is sent new evidence at once
}

// A Collector holds a witness's evidence, and what may yet become evidence. It is a deterministic part of a [core.Machine].
type Collector struct {
	env    core.Env
	config Config

	head       *ledger.Tip      // the witness's
	roster     *cosign.Roster   // that signs the statement after head
	keyHolders []*cosign.Roster // one for each key that the authority has had; nil until evidence needs them

	store        *store
	suspects     suspects
	stampReports []*cosign.Stamp   // genuine, of roster, past head, and shown only in gossip; one a number at most
	sharedWith   map[core.Peer]int // see [Collector.Share]
}

// Open reads the evidence and the rivals of a data folder that has those files. It skips
// evidence that it cannot read, so the caller must watch the folder for reads that fail.
func Open(env core.Env, config Config, head *ledger.Tip, files []string) (k *Collector, err error) {
	k = &Collector{env: env, config: config, head: head, roster: head.Roster, sharedWith: map[core.Peer]int{}}
	k.store = openStore(config.FS, config.Mirror, files, k.accused, env.Log)
	k.suspects.all, err = readRivals(config.FS)
	return k, err
}

// SetHead is for a head that has moved. [Collector.JudgeStampReports] must follow in the same step.
func (k *Collector) SetHead(head *ledger.Tip) { k.head = head }

// SetRoster is for a roster that has taken office.
func (k *Collector) SetRoster(roster *cosign.Roster) {
	k.roster = roster
	k.keyHolders = nil
}

// All returns the evidence, by number. It is safe for concurrent use.
func (k *Collector) All() []*cosign.Evidence { return *k.store.public.Load() }

// Fingerprint stands for all the evidence that fits in a message. It is 0 if there is none.
func (k *Collector) Fingerprint() uint64 { return k.store.fingerprint }

// Wants reports whether evidence of that kind and number, against that roster's authority, would be news.
func (k *Collector) Wants(accused *cosign.Roster, kind cosign.EvidenceKind, number uint64) bool {
	return k.store.wants(offence{accused.Authority, kind}, number)
}

// Save tries again to write the evidence that the disk has refused.
func (k *Collector) Save() error { return k.store.save() }

func (k *Collector) check() {
	for i, s := range k.stampReports {
		core.Assert(s.Number > k.head.Number, "a reported stamp is past the head")
		for _, other := range k.stampReports[:i] {
			core.Assert(other.Number != s.Number, "a number has at most one reported stamp")
		}
	}
}
