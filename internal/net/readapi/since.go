package readapi

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
)

// since returns the head for a reader that has the frontier at an earlier statement: with none of its own, and the bridge attached.
func (a *api) since(r *request) (response, error) {
	mark, err := r.number("mark")
	if err != nil {
		return response{}, err
	}
	tip, certificate := a.Ledger.Latest()
	if certificate == nil {
		return response{}, ledger.ErrUnpublished
	}
	indexes := cosign.BridgeIndexes(mark, tip.Number-1)
	a.owe(len(indexes) * readCost)
	entry := cosign.Entry{Statement: tip.Bytes}
	hashes, _ := a.Ledger.ReadHashes(indexes) // without a bridge, the reader asks for /head
	for _, hash := range hashes {
		entry.Attachment = append(entry.Attachment, hash[:]...)
	}
	x := cosign.Excerpt{Certificate: certificate, Entries: []cosign.Entry{entry}}
	return response{cache: forASecond, kind: binary, body: x.Bytes()}, nil
}
