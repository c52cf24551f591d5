package readapi

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

func (a *api) currentRoster(*request) (response, error) {
	return response{cache: forASecond, kind: text, body: a.Ledger.Head().Roster.Bytes()}, nil
}

func (a *api) roster(r *request) (response, error) {
	generation, err := a.reachGeneration(r)
	if err != nil {
		return response{}, err
	}
	if current := a.Ledger.Head().Roster; current.Generation == generation {
		return response{cache: forEver, kind: text, body: current.Bytes()}, nil
	}
	body, err := a.share(rosterKey(generation), func() ([]byte, error) { return a.Ledger.Roster(generation) })
	if err != nil {
		return response{}, err
	}
	return response{cache: forEver, kind: text, stream: body, size: len(body.data)}, nil
}

func (a *api) checkpoint(*request) (response, error) {
	certificate := a.Ledger.Certificate()
	if certificate == nil {
		return response{}, ledger.ErrUnpublished
	}
	if a.Cosignatures != nil {
		checkpoint, _ := cosign.PeekCheckpoint(certificate)
		certificate = slices.Concat(certificate, a.Cosignatures(checkpoint.Number))
	}
	return response{cache: forASecond, kind: text, body: certificate}, nil
}

// numbered answers with what read finds at the number in the path.
func (a *api) numbered(r *request, kind string, read func(uint64) ([]byte, error)) (response, error) {
	number, err := r.number("n")
	if err != nil {
		return response{}, err
	}
	data, err := fetch(a, r, number, read)
	return response{cache: forEver, kind: kind, body: data}, err
}

func (a *api) certificate(r *request) (response, error) {
	return a.numbered(r, text, a.Ledger.CertificateAt)
}

func (a *api) statement(r *request) (response, error) {
	return a.numbered(r, text, a.Ledger.Statement)
}

// waitHeader lets a follower ask for a payload together with its statement. The request then waits as one for /entry does.
const waitHeader = "Halden-Wait"

func (a *api) payload(r *request) (response, error) {
	number, err := r.number("n")
	if err != nil {
		return response{}, err
	}
	askAfter, limit := time.Duration(0), askingWait
	if r.Header.Get(waitHeader) != "" && number <= a.Ledger.Head().Number+cosign.Window {
		askAfter, limit = followerAskAfter, followerWait
	}
	answer, err := await(a, r, number, askAfter, limit, func(number uint64) (response, error) {
		answer := response{cache: forEver, kind: binary}
		statement, err := a.Ledger.Parsed(number)
		if err != nil {
			return answer, err
		}
		if statement.PayloadSize() <= largeSize {
			answer.body, err = a.Ledger.Payload(number)
			return answer, err
		}
		if answer.size = statement.PayloadSize(); a.Ledger.SeemsToHold(number) {
			answer.stream = a.Ledger.StreamPayload(statement)
		} else {
			answer.stream, err = a.doubtedPayload(r, statement)
		}
		return answer, err
	})
	if askAfter > 0 && errors.Is(err, ledger.ErrUnpublished) {
		return response{cache: never}, nil // a cache would give it to readers who know better
	}
	return answer, err
}

// doubtedPayload reads a payload whole, so as to fail in time. One that was damaged, and may
// still be, is paid for first.
func (a *api) doubtedPayload(r *request, s *cosign.Statement) (io.WriterTo, error) {
	if a.Ledger.OpenBatch(s.Number, s.Batch) != nil {
		if err := r.spend(s.PayloadSize() / bytesAMicrosecond); err != nil {
			return nil, err
		}
	}
	return a.share(payloadKey(s.Number), func() ([]byte, error) { return a.Ledger.Payload(s.Number) })
}

func (a *api) readStatement(number uint64) ([]byte, *cosign.Statement, error) {
	data, err := a.Ledger.Statement(number)
	if err != nil {
		return nil, nil, err
	}
	statement, err := cosign.ParseStatement(data)
	return data, statement, err
}

func (a *api) consistency(r *request) (response, error) {
	low, high, err := r.span("old", "new")
	if err != nil {
		return response{}, err
	}
	body, err := fetch(a, r, high, func(uint64) (body []byte, err error) {
		if high > a.Ledger.Head().Number {
			return nil, ledger.ErrUnpublished
		}
		proof, err := a.Ledger.ProveTree(high, low)
		for _, hash := range proof {
			body = append(body, hash[:]...)
		}
		return body, err
	})
	return response{cache: forEver, kind: binary, body: body}, err
}

// span returns two numbers of the path, of which the first is not the higher.
func (r *request) span(from, to string) (low, high uint64, err error) {
	if low, err = r.number(from); err != nil {
		return 0, 0, err
	}
	if high, err = r.number(to); err == nil && low > high {
		err = notFound("the lower number must come first")
	}
	return low, high, err
}

func (a *api) snapshot(r *request) (response, error) {
	return a.snapshotAs(r, func(s *snapshot.Snapshot) io.WriterTo { return s })
}

func (a *api) provenSnapshot(r *request) (response, error) {
	return a.snapshotAs(r, func(s *snapshot.Snapshot) io.WriterTo { return snapshot.Proven{Snapshot: s} })
}

func (a *api) snapshotAs(r *request, form func(*snapshot.Snapshot) io.WriterTo) (response, error) {
	number, err := r.number("n")
	if err == nil {
		err = a.reach(r, number)
	}
	if err != nil {
		return response{}, err
	}
	s := a.Ledger.SnapshotAt(number)
	if s == nil {
		return response{}, notFound("only recent snapshots are kept: take the number from /head")
	}
	stream := aging{form(s), a.Ledger, a.Ledger.Replaced() + 4*int64(s.Size()) + pinnedBeyond}
	return response{cache: forEver, kind: binary, stream: stream, size: s.Size(), about: true}, nil
}

func (a *api) evidence(*request) (response, error) {
	var files joined
	answer := response{cache: never, kind: text}
	size := func(e *cosign.Evidence) int { return len(e.Payload) + len(e.Proof) }
	// The largest comes last, so that a reader who gives up on it has the others.
	bySize := func(a, b *cosign.Evidence) int { return cmp.Compare(size(a), size(b)) }
	for _, e := range slices.SortedStableFunc(slices.Values(a.Evidence()), bySize) {
		file, _ := a.share(e, func() ([]byte, error) { return e.Bytes(), nil })
		files, answer.size = append(files, file), answer.size+len(file.data)
	}
	answer.stream = files
	return answer, nil
}
