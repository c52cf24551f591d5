package readapi

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// What the proof of an answer costs, in microseconds. The zone and the name can make it far dearer, so what it
// really took beyond that is owed afterwards.
const (
	labelCost              = 40  // for each label of the name: its path, and up to 150 rounds of NSEC3's hash
	skimCost               = 5   // for each name on the way to a denial
	proofBytesAMicrosecond = 100 // found, hashed and written
	consistencyCost        = 20 * readCost
)

// answer proves all that a DNS server needs to answer questions about a name.
func (a *api) answer(r *request) (response, error) {
	name, err := r.name()
	var mark uint64
	if err == nil && r.PathValue("mark") != "0" {
		mark, err = r.number("mark")
	}
	if err != nil {
		return response{}, err
	}
	further := r.furtherNames()
	key := func(tip *ledger.Tip) nameKey { return nameKey{tip.Snapshot.Root(), name, true} }
	work, cost := meter{request: r}, 0
	defer work.settle()
	if a.names.kept(key(a.Ledger.Head())) == nil {
		cost = labelCost * dns.CountLabel(name.String())
	}
	for _, name := range further {
		cost += labelCost * dns.CountLabel(name.String())
	}
	if err := work.spend(cost); err != nil {
		return response{}, err
	}
	var unproved error
	head, err := a.headWith(func(tip *ledger.Tip) []byte {
		prove := func() (proof []byte) {
			proof, unproved = a.prover.Prove(tip.Snapshot, name, func(names int) error { return work.spend(names * skimCost) }, further...)
			work.owe(len(proof) / proofBytesAMicrosecond)
			return proof
		}
		if len(further) > 0 {
			return slices.Concat(a.sinceMark(mark, tip.Number), prove())
		}
		return slices.Concat(a.sinceMark(mark, tip.Number), a.names.get(key(tip), prove))
	})
	if len(further) > 0 {
		head.cache = never // others who ask for this URL have no use for the rest
	}
	if errors.Is(unproved, light.ErrTooLarge) {
		work.owe(light.MaxProof / proofBytesAMicrosecond)
		unproved = notFound("%v", unproved)
	}
	return head, cmp.Or(unproved, err)
}

// maxFurther names may be asked for beside the one in the path.
const maxFurther = 31

// furtherNames returns those in the header Halden-Also, up to the first that is malformed.
func (r *request) furtherNames() (names []snapshot.Name) {
	for text := range strings.FieldsSeq(r.Header.Get("Halden-Also")) {
		name, err := snapshot.ParseName(text)
		if err != nil || len(names) == maxFurther {
			break
		}
		names = append(names, name)
	}
	return names
}

// sinceMark returns a count, and that many hashes of a consistency proof. There are none if
// the head's own history is that proof, or if the ledger cannot make one: the reader then asks for it.
func (a *api) sinceMark(mark, head uint64) []byte {
	if mark == 0 || mark+1 >= head {
		return []byte{0}
	}
	if data := a.spans.get(spanKey{mark, head}, func() []byte { return a.proveSince(mark, head) }); data != nil {
		return slices.Clip(data)
	}
	return []byte{0}
}

func (a *api) proveSince(mark, head uint64) []byte {
	a.owe(consistencyCost)
	proof, err := tlog.ProveTree(int64(head), int64(mark), tlog.HashReaderFunc(a.readHashes))
	if err != nil { // a ledger that has pruned has another way
		proof, err = a.Ledger.ProveTree(head, mark)
	}
	if err != nil {
		return nil
	}
	data := []byte{byte(len(proof))}
	for _, hash := range proof {
		data = append(data, hash[:]...)
	}
	return data
}

// readHashes keeps the hashes of the log's subtrees. A mark needs nearly the same ones for each head, and the ledger opens a file for each.
func (a *api) readHashes(indexes []int64) (hashes []tlog.Hash, err error) {
	for i, index := range indexes {
		hash := a.subtrees.get(index, func() []byte {
			var read []tlog.Hash
			if read, err = a.Ledger.ReadHashes(indexes[i : i+1]); err != nil {
				return nil
			}
			return read[0][:]
		})
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, tlog.Hash(hash))
	}
	return hashes, nil
}

// name returns the name at the end of the path.
func (r *request) name() (snapshot.Name, error) {
	name, err := snapshot.ParseName(cmp.Or(r.PathValue("name"), "."))
	if err != nil {
		return "", notFound("%v", err)
	}
	return name, nil
}
