// Package full keeps a replica's full certificates: ordinary certificates, closed
// about a second after the first, that list every witness that answered.
//
// They are outside the plan and the ledger, and no statement waits for them. Each is checked
// against the ledger, and is served only once its statement is published, and it is on the
// disks of some witnesses, of this replica and of another.
//
// All replicas serve the same one for a statement, since it is chosen among the witnesses before any replica's disk has it.
//
//	rules.go   how it is chosen. Begin here
//	keeper.go  the leader makes them, and the replicas pass them on
//	coming.go  what must happen before one is served
//	deposits.go the leader has witnesses keep each
//	panel.go   whom it asks
//	successors.go and the next roster too, before most of the present one leave
//	search.go  it takes back from them those that no replica has
//	outbox.go  paces what those three send
//	store.go   the last hour of them, for readers on any goroutine
//	files.go   the same on disk, so that they outlast a restart
//	shares.go  what they say of each witness and each country
package full

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// A check takes 1 ms, and they are this far apart, so that filling a long gap takes
	// 5% of the machine's time and delays no statement by more than one check.
	checkEvery = 20 * time.Millisecond
	// A replica with gaps asks one other each second, and gets as many as can be in transit.
	askEvery  = time.Second
	perAnswer = wire.MaxInTransit
	// A full certificate is overdue this long after its tick: 3 s for the first, and 1 s more.
	overdue = 4 * time.Second
	// tellEvery is how often the leader tells each witness whether it is counted.
	tellEvery = time.Minute
)

// A Keeper is the part of a replica's machine that fills its [Store].
type Keeper struct {
	*Store
	// Unaided says that no other replica can save a certificate.
	Unaided bool
	// Keyless, if not nil, reports whether a witness may have none of the keys that the roster in office lists.
	Keyless func(p core.Peer, nextKey []byte) bool
	// Sign returns the signature of a roster's authority, or nil until that is ready.
	Sign func(r *cosign.Roster, message []byte) []byte

	env      core.Env
	out      outbox
	ledger   *ledger.Ledger // has the statements and rosters against which arrivals are checked
	interval time.Duration  // between ticks
	files    files          // the store's copy on disk

	// waiting holds those that are not checked yet, in rising order, each number once.
	waiting []arrival
	coming  []*coming // checked, and not served yet
	saving  *saving   // nil unless some of those are being written
	failure error     // of the last write
	saveAt  time.Time // after a failure, nothing is written before this
	giving  *giving   // nil unless most witnesses are about to leave, and this replica has led since that was approved
	depositor
	seeker
	proposer

	confirmAt time.Time   // no other replica is asked before this whether it has the leader's own
	others    []core.Peer // the other replicas
	alone     bool        // there are none to wait for
	head      uint64      // the ledger's, at the last Tend
	movedAt   time.Time   // when that last changed
	checkAt   time.Time   // no signature is checked before this
	askAt     time.Time   // no gap is asked for before this
	filledAt  time.Time   // when it last filled a gap
	gained    time.Time   // the same, or when its ledger was last behind
	asked     int         // counts the questions, so that the other replicas take turns
	tellAt    time.Time   // when the next witness is told
	told      int         // counts those told, so that the witnesses take turns
}

// An arrival is a full certificate from another replica, or the leader's own aggregate.
type arrival struct {
	cosign.Checkpoint
	certificate []byte // nil for the leader's own

	time      int64            // of the leader's stamp, in Unix milliseconds
	aggregate cosign.Aggregate // the leader's; unset if there is a certificate
}

// Open returns a keeper with what fsys still has of the last hour.
func Open(env core.Env, p *pacer.Pacer, fsys disk.FS, l *ledger.Ledger, interval time.Duration) *Keeper {
	k := &Keeper{Store: NewStore(), env: env, out: outbox{pacer: p, clock: env.Clock, perOld: min(interval, time.Second) / oldPerTick}, ledger: l, interval: interval, files: files{fs: fsys}}
	k.gained, k.fewest = env.Clock.Now(), int(keptFor/interval)
	k.lag = max(uint64(overdue/interval), 1)
	k.filling.Store(true)
	k.oldest.Store(1)
	for _, c := range k.files.load() {
		k.insert(c)
	}
	return k
}

// Close takes the leader's verified aggregate of all who have answered a stamp.
func (k *Keeper) Close(stamp *cosign.Stamp, a cosign.Aggregate) {
	k.enqueue(arrival{Checkpoint: stamp.Checkpoint, time: stamp.Time, aggregate: a})
}

// Receive handles m if it is about full certificates, and reports whether it was.
func (k *Keeper) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Full:
		if claimed, err := cosign.PeekCheckpoint(m.Certificate); err == nil && from.IsReplica() {
			k.enqueue(arrival{Checkpoint: claimed, certificate: slices.Clone(m.Certificate)})
		}
	case *wire.AskFull:
		if from.IsReplica() {
			k.answer(from, m)
		}
	case *wire.Deposited:
		if k.panel != nil {
			k.panel.hear(from, m, k.coming, k.env.Clock.Now())
		}
		if k.giving != nil {
			k.giving.panel.hear(from, m, k.giving.unconfirmed, k.env.Clock.Now())
		}
	case *wire.Deposits:
		k.onDeposits(k.own, from, m)
		k.onDeposits(k.search, from, m)
	default:
		return false
	}
	return true
}

// enqueue drops one if there are too many, which is asked for later: the highest if the ledger has
// not got that far, and otherwise the lowest, since readers wait for the newest.
func (k *Keeper) enqueue(a arrival) {
	if c := k.comingAt(a.Number); c != nil {
		if bytes.Equal(a.certificate, c.bytes) {
			c.deposited, c.shared = true, true
		}
		if c.shared || a.certificate == nil {
			return
		}
	}
	i, found := slices.BinarySearchFunc(k.waiting, a.Number, func(a arrival, n uint64) int { return cmp.Compare(a.Number, n) })
	if !found && k.Certificate(a.Number) == nil {
		k.waiting = slices.Insert(k.waiting, i, a)
	}
	if last := len(k.waiting) - 1; last >= 4*perAnswer && k.waiting[last].Number > k.ledger.Head().Number {
		k.waiting = k.waiting[:last]
	} else if last >= 4*perAnswer {
		k.waiting = slices.Delete(k.waiting, 0, 1)
	}
}

// Wake stores the arrivals whose statements are published, the newest first. It
// must be called whenever the ledger has grown, and at the time that it returns.
func (k *Keeper) Wake(now time.Time) time.Time {
	k.out.flush()
	return core.Earliest(k.check(now), k.pursue(now, &k.own), k.pursue(now, &k.search), k.deposit(now), k.release(now), k.out.flush())
}

// checkGap is [checkEvery], or less if the checks would fall behind the ticks.
func (k *Keeper) checkGap() time.Duration { return min(checkEvery, k.interval/4) }

func (k *Keeper) check(now time.Time) time.Time {
	for i := len(k.waiting) - 1; i >= 0; i-- {
		a := k.waiting[i]
		if a.Number > k.ledger.Head().Number {
			continue
		}
		if len(k.coming) >= maxComing {
			break
		}
		if a.certificate != nil {
			if now.Before(k.checkAt) {
				return k.checkAt
			}
			k.checkAt = now.Add(k.checkGap())
		}
		// One that only this replica has gives way to another's, which is chosen.
		own := k.comingAt(a.Number)
		if k.waiting = slices.Delete(k.waiting, i, i+1); !k.lacks(a.Number) && (own == nil || own.shared || a.certificate == nil) {
			continue
		}
		if c, err := k.open(a); err == nil {
			k.coming = slices.DeleteFunc(k.coming, func(c *coming) bool { return c == own })
			k.coming = append(k.coming, &coming{held: heldOf(c), closed: a.certificate == nil, deposited: a.certificate != nil, shared: a.certificate != nil})
			if a.certificate != nil && a.Number+uint64(overdue/k.interval) <= k.ledger.Head().Number {
				k.gained, k.filledAt = now, now
			}
		} else if !errors.Is(err, ledger.ErrMissing) && err != errOtherStamp {
			k.env.Log.Warn("a full certificate was refused", "number", a.Number, "because", err)
		}
	}
	return core.Never
}

var errOtherStamp = errors.New("the statement was published with another stamp, which its own leader may have closed")

// open returns the certificate of an arrival, if it is valid and of the ledger's statement.
func (k *Keeper) open(a arrival) (*cosign.Certificate, error) {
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

// Tend does all that can wait. It should be called about ten times a second.
func (k *Keeper) Tend(now time.Time, others []core.Peer, caughtUp, leading bool) {
	if k.others, k.alone = others, len(others) == 0; !caughtUp {
		k.gained = now
	}
	if head := k.ledger.Head().Number; head != k.head {
		k.head, k.movedAt = head, now
		k.oldest.Store(head - min(head, uint64(Kept/k.interval)) + 1)
	}
	// It has all that there is once each of the others has been asked twice in vain.
	k.filling.Store(now.Sub(k.gained) < time.Duration(2*len(others))*askEvery)
	if !leading {
		k.coming, k.vain, k.led = slices.DeleteFunc(k.coming, func(c *coming) bool { return !c.deposited }), nil, false
	}
	k.seek(now)
	k.moveDeposits()
	if len(others) > 0 && !now.Before(k.askAt) {
		if ask := k.gaps(now); ask != nil {
			k.asked++
			k.env.Net.Send(ask, others[k.asked%len(others)])
		}
		k.askAt = now.Add(askEvery)
	}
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

// lastOverdue returns the newest statement whose full certificate should be here: the one of
// 4 s before the head, or the head itself once the log has stood still that long.
func (k *Keeper) lastOverdue(now time.Time) uint64 {
	if now.Sub(k.movedAt) >= overdue {
		return k.head
	}
	return k.head - min(k.head, uint64(overdue/k.interval))
}

// gaps returns a request for the overdue certificates of the last hour, or nil.
func (k *Keeper) gaps(now time.Time) *wire.AskFull {
	end := k.lastOverdue(now) + 1
	first := end - min(end-1, uint64(Kept/k.interval), wire.MaxAskFull)
	wanted := cosign.Set(nil).Complement(int(end - first))
	for _, c := range k.since(first) {
		if c.number < end {
			wanted.Remove(int(c.number - first))
		}
	}
	for len(wanted) > 0 && wanted[0] == 0 {
		first, wanted = first+8, wanted[1:]
	}
	if len(wanted) == 0 {
		return nil
	}
	return &wire.AskFull{First: first, Wanted: wanted}
}

func (k *Keeper) answer(to core.Peer, ask *wire.AskFull) {
	left := perAnswer
	for _, c := range slices.Backward(k.since(ask.First)) {
		if i := c.number - ask.First; i < wire.MaxAskFull && ask.Wanted.Has(int(i)) && left > 0 {
			k.env.Net.Send(&wire.Full{Certificate: c.bytes}, to)
			left--
		}
	}
}
