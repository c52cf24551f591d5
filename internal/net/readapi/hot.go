package readapi

import (
	"hash/maphash"
	"sync/atomic"

	"halden.example/halden/internal/store/ledger"
)

// Readers ask for a few names far more than for the rest. So a proof is kept while its
// statement is the head, in the slot that its URL hashes to. See journal/an-archive-is-a-client.md.

const (
	maxHot        = 4 << 10 // bytes of one URL and its answer
	requestsASlot = 8       // of [Limits.Requests]: a witness keeps at most 128 KiB, and a replica 8 MiB
)

type hotProof struct {
	path   string
	number uint64 // the head before the answer was made, which is therefore of no earlier statement
	answer response
}

// hot has e, whose answers depend only on the path and the head, share them.
func hot(l *ledger.Ledger, slots []atomic.Pointer[hotProof], e endpoint) endpoint {
	seed := maphash.MakeSeed()
	return func(r *request) (response, error) {
		path, number := r.URL.EscapedPath(), l.Head().Number
		slot := &slots[maphash.String(seed, path)%uint64(len(slots))]
		if kept := slot.Load(); kept != nil && kept.number == number && kept.path == path {
			return kept.answer, nil
		}
		answer, err := e(r)
		if err == nil && len(r.RequestURI)+cap(answer.body) <= maxHot {
			slot.Store(&hotProof{path, number, answer})
		}
		return answer, err
	}
}
