package receipts

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
)

// A readJob reads statements from the ledger: those after To, or those from From down.
type readJob struct {
	job     *disk.Job // fills in the rest
	first   uint64
	forward bool
	read    []readStatement
}

type readStatement struct {
	history cosign.Hash
	prints  []intake.Print
}

func (x *Index) beginReading(first, last uint64, forward bool) {
	w := &readJob{first: first, forward: forward}
	x.reading = w
	w.job = x.config.FS.Background(func() {
		for n, size := first, 0; len(w.read) < readAtOnce && size < readBytes; {
			s, err := x.config.Ledger.Parsed(n)
			var payload []byte
			if err == nil && s.PayloadSize() > 0 {
				payload, err = x.config.Ledger.Payload(n)
			}
			if err != nil {
				return
			}
			prints, _ := intake.Prints(s, payload[:s.Batch.Size], payload[s.Batch.Size:]) // witnesses have checked their form
			w.read, size = append(w.read, readStatement{s.History, prints}), size+len(payload)
			if n == last {
				return
			}
			if forward {
				n++
			} else {
				n--
			}
		}
	})
}

// takeReading indexes what a job has read. It returns when to look for a statement that it has sent for.
func (x *Index) takeReading() (wakeAt time.Time) {
	w := x.reading
	x.reading = nil
	core.Assert(w.forward && w.first == x.keys.To+1 || !w.forward && w.first == x.keys.From, "what is read adjoins the index")
	for _, s := range w.read {
		if w.forward {
			x.indexNext(s.prints)
		} else {
			x.indexPrevious(s)
		}
	}
	switch v := x.view(); {
	case len(w.read) > 0:
	case w.forward && v.SafeHead == v.Head.Number && v.Head.Number > x.keys.To+cosign.Window:
		x.restart() // the ledger has jumped
	case w.forward:
		x.config.Catchup.Want(x.keys.To + 1)
		x.readAt = x.now().Add(x.config.RetryEvery)
	case x.pruned:
		x.retryAt = x.now().Add(PrunedAfter)
	default:
		x.fetchPrevious()
		return x.readAt
	}
	return core.Never
}

func (x *Index) indexPrevious(s readStatement) {
	x.keys.Prepend(s.prints)
	x.root = s.history
	x.waited = 0
	x.fetched = 0
	x.config.Indexed(s.prints)
}

// fetchPrevious gets the statements that the ledger lacks. Neither its limits nor its disk may shorten
// the memory of keys, so they are fetched apart from it, and their payloads let go.
func (x *Index) fetchPrevious() {
	for !x.Remembers() {
		lowest := x.readsBackTo() + 1
		if x.ageing.sought < x.keys.From { // a run then ends with that statement, and brings its certificate
			lowest = max(lowest, x.ageing.sought+1)
		}
		entry, next := x.config.Catchup.ReadBack(x.keys.From, x.root, lowest)
		if entry == nil {
			x.readAt = core.Earliest(next, x.now().Add(awaitEvery))
			break
		}
		s, err := cosign.ParseStatement(entry.Statement)
		if err != nil {
			break
		}
		prints, _ := intake.Prints(s, entry.Payload[:s.Batch.Size], entry.Payload[s.Batch.Size:])
		x.indexPrevious(readStatement{s.History, prints})
	}
	if !x.readAt.After(x.now()) {
		x.readAt = x.now().Add(pollEvery)
	}
	if x.config.LogGoesOn() {
		x.waited += min(x.now().Sub(x.lookedAt), x.config.RetryEvery) // the replica's own pauses do not count
	}
	fetched, awaited := x.config.Catchup.ReadBackBytes()
	x.lookedAt = x.now()
	if fetched > x.fetched {
		x.fetched, x.waited = fetched, 0
	}
	if x.waited > withheldAfter || x.waited > PrunedAfter && !awaited {
		x.pruned = x.keys.From <= x.Forgettable() || x.prunedAsOld(x.keys.From)
		if !x.pruned {
			x.config.Complain("no node gives this replica a recent statement, so as leader it takes no change until that comes, or its changes are too old to be repeated", "number", x.keys.From)
		}
	}
}

// prunedAsOld reports whether the oldest statement in the ledger is later than that one, and too old to be repeated.
// The count of statements since then may be less than the present interval would give.
func (x *Index) prunedAsOld(number uint64) bool {
	floor := x.config.Ledger.Floor()
	age, known := x.config.AgeOf(floor)
	return number < floor && number+KeptStatements <= x.view().Head.Number && known && age >= 0 && !isRecent(age)
}
