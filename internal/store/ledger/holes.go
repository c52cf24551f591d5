package ledger

import (
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/share"
)

// A Lack is what a hole lacks.
type Lack int

const (
	Statements Lack = iota // with their payloads and hashes
	Certificates
)

// Hole passes over up to limit numbers that are whole, going down from the highest that is at most
// from and may be in a hole. If the next lack what is asked about, it returns up to
// limit of them. next is where to look next, or 0 if there is nothing further down.
// While a witness lacks its [Reserve], it returns only those of the last [Config.SaveEvery] statements, and those of its
// share: it would only thin the others. Unless it has its [leastRoom], it leaves its share too: signing comes before fetching.
func (l *Ledger) Hole(lack Lack, from uint64, limit int) (first uint64, count int, next uint64) {
	l.mu.RLock()
	s, ok := l.holes[lack].highest(min(from, l.head.Number))
	old := s.last+uint64(l.config.SaveEvery) <= l.head.Number
	l.mu.RUnlock()
	if !ok || old && l.lacksLeastRoom.Load() {
		return 0, 0, 0
	}
	if old && l.lacksReserve.Load() && s.last >= l.Floor() {
		s.first = max(s.first, share.StripeOf(s.last).First, l.Floor())
		if !l.store.duty.Load().owes(s.last) {
			return 0, 0, s.first - 1
		}
	}
	n, failure := s.last, l.fsys.Watch() // after a failed read, a stray may pass for held
	for left := limit; n >= s.first && left > 0 && !l.Lacks(lack, n) && failure() == nil; left-- {
		n = max(l.wantedUpTo(n-1), s.first-1)
	}
	l.mu.Lock()
	l.holes[lack].remove(n+1, s.last)
	l.mu.Unlock()
	for ; n >= s.first && count < limit && l.Lacks(lack, n); n-- {
		count++
	}
	return n + 1, count, n
}

// Lacks takes a published number. It looks at history itself, and not at the head's copies
// in memory. What pruning would delete too soon counts as lacking.
func (l *Ledger) Lacks(lack Lack, n uint64) bool {
	if !l.wants(n) {
		return false
	}
	if lack == Certificates {
		if _, err := l.store.get(kindCertificate, n); err == nil {
			return l.store.isStray(kindCertificate, n)
		}
		// What a roster before the ledger's first signed can never be verified.
		s, err := l.Parsed(n)
		return err != nil || l.hasRoster(s.Roster)
	}
	if l.lacksWayIn(n) {
		return true
	}
	hashes, err := l.store.get(kindHashes, n)
	if err == nil && !l.holdsLarge(n) {
		_, _, err = l.storedEntry(n)
	}
	return err != nil || len(hashes) != (bits.TrailingZeros64(n)+1)*tlog.HashSize || l.store.isStray(kindStatement, n)
}

// lacksWayIn reports whether n begins a stripe, and the hashes of the log before it are missing. Without those, no statement of the
// stripe can be served. They lie outside the share, and only the saved state knows where.
func (l *Ledger) lacksWayIn(n uint64) bool {
	if !l.config.keepsShare() || share.StripeOf(n).First != n {
		return false
	}
	_, err := l.FrontierAt(n - 1)
	return err != nil
}

// isListed reports whether n is in the list of holes.
func (l *Ledger) isListed(lack Lack, n uint64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	hole, _ := l.holes[lack].highest(n)
	return hole.last == n
}

// Holes returns how many numbers, at most, lack what is asked about.
func (l *Ledger) Holes(lack Lack) (count uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.holes[lack] {
		count += s.last - s.first + 1
	}
	return count
}

// WholeTo returns the number up to which no hole is listed, and whether the ledger keeps everything from
// the first statement on, or else its share of what is below the floor. It is for the writing goroutine.
func (l *Ledger) WholeTo() (number uint64, keepsAll bool) {
	keepsAll = l.config.Limits == Limits{} && l.lowestWanted() == 1
	l.mu.RLock()
	defer l.mu.RUnlock()
	number = l.head.Number
	for _, list := range l.holes {
		if len(list) > 0 {
			number = min(number, list[0].first-1)
		}
	}
	return number, keepsAll
}

// Fill stores entries up to the head, the first of which follows before. The
// caller has verified that they are the published ones, and so are their payloads.
// At most one may have a large batch, for which the error is [ErrStoring] at first.
func (l *Ledger) Fill(before cosign.Frontier, entries []Entry) error {
	return l.FillWith(before, entries, "")
}

// FillWith is [Ledger.Fill] for entries whose large batch is in a synced file of the folder, and
// not in its entry's payload. The caller may delete the file afterwards.
func (l *Ledger) FillWith(before cosign.Frontier, entries []Entry, file string) error {
	if last := before.Size() + uint64(len(entries)); last > l.Head().Number {
		return fmt.Errorf("statement %d: %w", last, ErrUnpublished)
	}
	records, err := l.frontierRecords(before)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if l.Lacks(Statements, before.Size()+1) {
			s, err := cosign.ParseStatement(e.Statement)
			if err != nil {
				return err
			}
			payload, err := l.payloadToFill(s, e, file)
			if err != nil {
				return err
			}
			if records = appendStatement(records, before, e.Statement); s.PayloadSize() > 0 {
				records = append(records, record{kindPayload, before.Size() + 1, payload})
			}
		}
		before = before.Append(cosign.LeafHash(e.Statement))
	}
	if err := l.append(records...); err != nil {
		return err
	}
	l.filled = l.store.end()
	l.wrote()
	return nil
}

// Unsynced reports whether a power cut could open a hole again that has been filled. It is for the writing goroutine.
func (l *Ledger) Unsynced() bool { return len(l.store.unsyncedBetween(0, l.filled)) > 0 }

// Settle syncs in the background once the last hole has been filled. It should be called about ten times a second.
func (l *Ledger) Settle() {
	if l.settling || l.Unsynced() && l.Holes(Statements)+l.Holes(Certificates) == 0 {
		l.settling = !l.Presync()
	}
}

// A span is the numbers from first to last.
type span struct{ first, last uint64 }

// spans is a sorted list with gaps between its members. To stay short it may
// take in numbers that were never added.
type spans []span

const maxSpans = 64

// add reports whether anything changed.
func (list *spans) add(first, last uint64) bool {
	if s, ok := list.highest(last); first > last || ok && s.first <= first && s.last == last {
		return false
	}
	var kept spans
	for _, s := range *list {
		if s.last+1 < first || s.first > last+1 {
			kept = append(kept, s)
		} else {
			first, last = min(first, s.first), max(last, s.last)
		}
	}
	at := 0
	for at < len(kept) && kept[at].first < first {
		at++
	}
	*list = slices.Insert(kept, at, span{first, last}).shortened()
	return true
}

func (list *spans) remove(first, last uint64) {
	if first > last {
		return
	}
	var kept spans
	for _, s := range *list {
		if s.first < first {
			kept = append(kept, span{s.first, min(s.last, first-1)})
		}
		if s.last > last {
			kept = append(kept, span{max(s.first, last+1), s.last})
		}
	}
	*list = kept.shortened()
}

// shortened joins the two closest spans if there is one too many.
func (list spans) shortened() spans {
	if len(list) <= maxSpans {
		return list
	}
	closest := 1
	for i := 2; i < len(list); i++ {
		if list[i].first-list[i-1].last < list[closest].first-list[closest-1].last {
			closest = i
		}
	}
	list[closest-1].last = list[closest].last
	return slices.Delete(list, closest, closest+1)
}

// highest returns the highest span that starts by limit, cut off there.
func (list spans) highest(limit uint64) (span, bool) {
	for _, s := range slices.Backward(list) {
		if s.first <= limit {
			return span{s.first, min(s.last, limit)}, true
		}
	}
	return span{}, false
}
