// Package full keeps a replica's full certificates: ordinary certificates, closed
// about a second after the first, that list every witness that answered.
//
// They are outside the plan and the ledger, and no statement waits for them. Each is checked
// against the ledger, and is served once its statement is published and most replicas have synced it.
// Nobody can make one again, so it lasts only as long as a replica's disk or an archive has it.
//
//	coming.go  how the replicas choose one for each statement. Begin here
//	collector.go  checks those that the leader closes, and those that others send
//	gaps.go    asks for the missing ones, and stands in for those that nobody closed
//	store.go   the last hour of them, for readers on any goroutine
//	files.go   the same on disk, so that they outlast a restart
//	shares.go  what they say of each witness and each country
package full

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// A check takes 1 ms, and they are this far apart, so that filling a long gap takes
	// 5% of the machine's time and delays no statement by more than one check.
	checkEvery = 20 * time.Millisecond
	// A full certificate is overdue this long after its tick: 3 s for the first, and 1 s more.
	overdue = 4 * time.Second
	// tellEvery is how often the leader tells each witness whether it is counted.
	tellEvery = time.Minute
)

// A Collector is the part of a replica's machine that fills its [Store].
type Collector struct {
	*Store

	env      core.Env
	ledger   *ledger.Ledger // has the statements and rosters against which arrivals are checked
	interval time.Duration  // between ticks
	files    files          // the store's copy on disk

	others []core.Peer // the other replicas, as of the last Tend
	quorum int         // how many votes choose a certificate, this replica's among them; likewise

	// waiting holds those that are not checked yet, in rising order, each number once.
	waiting []arrival
	checkAt time.Time // no signature is checked before this
	coming  []*coming // checked, and not served yet; each number once
	saving  *saving   // nil unless some of those are being written
	failure error     // of the last write
	saveAt  time.Time // after a failure, nothing is written before this
	seeker

	tellAt time.Time // when the next witness is told
	told   int       // counts those told, so that the witnesses take turns
}

// An arrival is a full certificate from another replica or an archive, or the leader's own aggregate.
type arrival struct {
	cosign.Checkpoint
	certificate []byte // nil for the leader's own
	support

	time      int64            // of the leader's stamp, in Unix milliseconds
	aggregate cosign.Aggregate // the leader's; unset if there is a certificate
}

// Open returns a collector with what fsys still has of the last hour.
func Open(env core.Env, fsys disk.FS, l *ledger.Ledger, interval time.Duration) *Collector {
	k := &Collector{Store: NewStore(), env: env, ledger: l, interval: interval, files: files{fs: fsys}, quorum: math.MaxInt}
	k.gained, k.fewest = env.Clock.Now(), int(keptFor/interval)
	k.lag = max(uint64(overdue/interval), 1)
	k.filling.Store(true)
	k.oldest.Store(1)
	for _, h := range k.files.load() {
		k.insert(h)
	}
	for _, h := range k.files.read(votesFile) {
		if k.lacks(h.number) {
			k.coming = append(k.coming, &coming{held: h, stage: voted})
		}
	}
	return k
}

// Close takes the leader's verified aggregate of all who have answered a stamp.
func (k *Collector) Close(stamp *cosign.Stamp, a cosign.Aggregate) {
	k.enqueue(arrival{Checkpoint: stamp.Checkpoint, time: stamp.Time, aggregate: a})
}

// Refill takes a full certificate that an archive serves, and checks it like any other.
func (k *Collector) Refill(certificate []byte) { k.take(certificate, support{served: true}) }

// Receive handles m if it is about full certificates, and reports whether it was.
func (k *Collector) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Full:
		if from.IsReplica() {
			k.take(m.Certificate, support{voters: []core.Peer{from}, served: !m.Vote})
		}
	case *wire.AskFull:
		if from.IsReplica() {
			k.answer(from, m)
		}
	default:
		return false
	}
	return true
}

func (k *Collector) take(certificate []byte, s support) {
	if claimed, err := cosign.PeekCheckpoint(certificate); err == nil {
		k.enqueue(arrival{Checkpoint: claimed, certificate: slices.Clone(certificate), support: s})
	}
}

func (k *Collector) lacks(number uint64) bool {
	return k.Certificate(number) == nil && k.comingAt(number) == nil
}

// hasPlaceFor reports whether a is the first candidate for its statement, or one to which a vote gives way.
func (k *Collector) hasPlaceFor(a arrival) bool {
	if own := k.comingAt(a.Number); own != nil {
		return a.served && own.stage != chosen
	}
	return k.Certificate(a.Number) == nil
}

func (k *Collector) waitingAt(number uint64) (i int, found bool) {
	return slices.BinarySearchFunc(k.waiting, number, func(a arrival, n uint64) int { return cmp.Compare(a.Number, n) })
}

// enqueue drops one if there are too many, which is asked for later: the highest if the ledger has
// not got that far, and otherwise the lowest, since readers wait for the newest.
func (k *Collector) enqueue(a arrival) {
	if c := k.comingAt(a.Number); c != nil && bytes.Equal(a.certificate, c.bytes) {
		c.add(a.support)
		return
	}
	if !k.hasPlaceFor(a) {
		return
	}
	switch i, found := k.waitingAt(a.Number); {
	case !found:
		k.waiting = slices.Insert(k.waiting, i, a)
	case bytes.Equal(a.certificate, k.waiting[i].certificate):
		k.waiting[i].add(a.support)
	case a.served:
		k.waiting[i] = a
	}
	if last := len(k.waiting) - 1; last >= 4*perAnswer && k.waiting[last].Number > k.ledger.Head().Number {
		k.waiting = k.waiting[:last]
	} else if last >= 4*perAnswer {
		k.waiting = slices.Delete(k.waiting, 0, 1)
	}
}

// Wake stores the arrivals whose statements are published, the newest first. It
// must be called whenever the ledger has grown, and at the time that it returns.
func (k *Collector) Wake(now time.Time) time.Time { return core.Earliest(k.check(now), k.advance(now)) }

// checkGap is [checkEvery], or less if the checks would fall behind the ticks.
func (k *Collector) checkGap() time.Duration { return min(checkEvery, k.interval/4) }

func (k *Collector) check(now time.Time) time.Time {
	for i := len(k.waiting) - 1; i >= 0; i-- {
		a, own := k.waiting[i], k.comingAt(k.waiting[i].Number)
		if a.Number > k.ledger.Head().Number || own == nil && len(k.coming) >= maxComing {
			continue
		}
		if a.certificate != nil {
			if now.Before(k.checkAt) {
				return k.checkAt
			}
			k.checkAt = now.Add(k.checkGap())
		}
		k.waiting = slices.Delete(k.waiting, i, i+1)
		if !k.hasPlaceFor(a) {
			continue
		}
		if c, err := k.open(a); err == nil {
			k.coming = slices.DeleteFunc(k.coming, func(c *coming) bool { return c == own })
			k.coming = append(k.coming, &coming{held: heldOf(c), support: a.support})
			if a.served && a.Number+uint64(overdue/k.interval) <= k.ledger.Head().Number {
				k.gained = now
			}
		} else if !errors.Is(err, ledger.ErrMissing) && err != errOtherStamp {
			k.env.Log.Warn("a full certificate was refused", "number", a.Number, "because", err)
		}
	}
	return core.Never
}

var errOtherStamp = errors.New("the statement was published with another stamp, which its own leader may have closed")

// open returns the certificate of an arrival, if it is valid and of the ledger's statement.
func (k *Collector) open(a arrival) (*cosign.Certificate, error) {
	roster, err := k.ledger.RosterAt(a.Number)
	if err != nil {
		return nil, err
	}
	root, err := k.ledger.RootAt(a.Number)
	// Where the limits or a hole have left no statement to compare it with, a threshold of signatures is the proof.
	absent := (errors.Is(err, ledger.ErrPruned) || errors.Is(err, ledger.ErrMissing)) && a.certificate != nil
	if !absent && (err != nil || root != a.Root) {
		return nil, cmp.Or(err, errors.New("it is not of the statement that was published"))
	}
	if a.certificate != nil {
		c, err := cosign.ParseCertificate(roster, a.certificate)
		if err != nil {
			return nil, err
		}
		return c, k.env.Crypto.CheckCertificate(roster, c)
	}
	// The authority signs only the checkpoint, so the first certificate's signature will do.
	c, err := k.first(a.Number)
	if err != nil {
		return nil, err
	}
	if a.aggregate.Signers.Count() < roster.Threshold {
		return nil, errors.New("it has fewer signers than the threshold")
	}
	if a.time != c.Time {
		return nil, errOtherStamp
	}
	c.Aggregate = a.aggregate
	return c, nil
}

// first returns the ledger's certificate of a statement.
func (k *Collector) first(number uint64) (*cosign.Certificate, error) {
	roster, rosterErr := k.ledger.RosterAt(number)
	data, err := k.ledger.CertificateAt(number)
	if err := errors.Join(rosterErr, err); err != nil {
		return nil, err
	}
	return cosign.ParseCertificate(roster, data)
}

// ReplicaState is what a collector must know of its replica.
type ReplicaState struct {
	Others   []core.Peer // the other replicas
	Quorum   int         // how many votes choose a certificate, this replica's among them
	CaughtUp bool        // its ledger is not behind
	Leading  bool
}

// Tend does all that can wait. It should be called about ten times a second.
func (k *Collector) Tend(now time.Time, s ReplicaState) {
	k.others, k.quorum = s.Others, s.Quorum
	k.tendGaps(now, s)
	k.coming = slices.DeleteFunc(k.coming, func(c *coming) bool { return c.stage == voted && c.number < k.oldest.Load() })
	k.tellWitnesses(now, s.Leading)
}

// tellWitnesses has the leader tell each witness in turn whether it is counted.
func (k *Collector) tellWitnesses(now time.Time, leading bool) {
	if !leading || now.Sub(k.tellAt) > time.Second {
		k.tellAt = now // what a pause has missed is not made up in a burst
	}
	roster := k.ledger.Head().Roster
	for n := len(roster.Witnesses); leading && !now.Before(k.tellAt); k.tellAt = k.tellAt.Add(tellEvery / time.Duration(n)) {
		k.told = (k.told + 1) % n
		if m := k.counted(roster, k.told); m.Certificates > 0 {
			k.env.Net.Send(m, core.Witness(roster, k.told))
		}
	}
}
