package readapi

import (
	"bytes"
	"errors"
	"io"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
)

// attachedInAll bounds the payloads that come along in one excerpt.
const attachedInAll = 4 << 20

func (a *api) head(*request) (response, error) {
	return a.headWith(func(*ledger.Tip) []byte { return nil })
}

func (a *api) lookup(r *request) (response, error) {
	name, err := r.name()
	if err != nil {
		return response{}, err
	}
	return a.headWith(func(tip *ledger.Tip) []byte {
		return a.names.get(nameKey{tip.Snapshot.Root(), name, false}, func() []byte { return tip.Snapshot.Prove(name) })
	})
}

func (a *api) headWith(attachment func(*ledger.Tip) []byte) (response, error) {
	tip, certificate := a.Ledger.Latest()
	if certificate == nil {
		return response{}, ledger.ErrUnpublished
	}
	before, err := a.frontierBefore(tip)
	x := cosign.Excerpt{Before: before, Certificate: certificate, Entries: []cosign.Entry{{Statement: tip.Bytes, Attachment: attachment(tip)}}}
	return response{cache: forASecond, kind: binary, body: x.Bytes()}, err
}

// frontierBefore reads the disk once for each head, and not for each lookup.
func (a *api) frontierBefore(tip *ledger.Tip) (cosign.Frontier, error) {
	if last := a.before.Load(); last != nil && last.Size() == tip.Number-1 {
		return *last, nil
	}
	before, err := a.Ledger.FrontierAt(tip.Number - 1)
	if err == nil {
		a.before.Store(&before)
	}
	return before, err
}

func (a *api) entry(r *request) (response, error) {
	number, err := r.number("n")
	if err != nil {
		return response{}, err
	}
	if number > a.Ledger.Head().Number+cosign.Window {
		if err := a.reach(r, number); err != nil {
			return response{}, err
		}
	}
	body, err := await(a, r, number, followerAskAfter, followerWait, a.single)
	if witness := a.Full == nil; witness && errors.Is(err, ledger.ErrUnpublished) && !a.hasNews() && a.nextIsOverdue() {
		return response{}, errUnsure // the log may go on without it
	} else if errors.Is(err, ledger.ErrUnpublished) {
		// If this could not be cached, an outage would send every follower that the
		// cache was holding through to the origin, every few seconds.
		return response{cache: forASecond}, nil
	}
	return response{cache: forEver, kind: binary, body: body}, err
}

// single returns the excerpt of one statement.
func (a *api) single(number uint64) ([]byte, error) {
	if number != a.Ledger.Head().Number {
		return a.wholeExcerpt(number)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.newest.number != number {
		body, err := a.wholeExcerpt(number)
		if err != nil {
			return nil, err
		}
		a.newest.number, a.newest.body = number, body
	}
	return a.newest.body, nil
}

func (a *api) entries(r *request) (response, error) {
	first, last, err := r.span("first", "last")
	if err != nil {
		return response{}, err
	}
	if last-first >= cosign.MaxEntries {
		return response{}, notFound("ask for at most %d statements at once", cosign.MaxEntries)
	}
	if err := a.reach(r, first); err != nil {
		return response{}, err
	}
	cache := forEver
	if head := a.Ledger.Head().Number; head < last {
		last, cache = head, never
	}
	return fetch(a, r, last, func(uint64) (response, error) {
		if err := r.spend(2 * readCost * int(last-first)); err != nil {
			return response{}, err
		}
		return inTurn(r, func() (response, error) {
			stream, size, err := a.excerpt(first, last)
			return response{cache: cache, kind: binary, stream: stream, size: size}, err
		})
	})
}

func (a *api) handover(r *request) (response, error) {
	generation, err := a.reachGeneration(r)
	if err != nil {
		return response{}, err
	}
	number, err := a.Ledger.Handover(generation)
	if err != nil {
		return response{}, err
	}
	body, err := fetch(a, r, number, a.single)
	return response{cache: forEver, kind: binary, body: body}, err
}

func (a *api) wholeExcerpt(number uint64) ([]byte, error) {
	stream, size, err := a.excerpt(number, number)
	if err != nil {
		return nil, err
	}
	body := bytes.NewBuffer(make([]byte, 0, size))
	_, err = stream.WriteTo(body)
	return body.Bytes(), err
}

// excerpt returns statements first to last, or to a handover if one comes sooner. It holds the first
// largeSize bytes of their payloads. Of the rest it reads only those that are in doubt, so as to fail in time.
func (a *api) excerpt(first, last uint64) (_ io.WriterTo, size int, err error) {
	if last > a.Ledger.Head().Number {
		return nil, 0, ledger.ErrUnpublished
	}
	stream := joined{nil} // the first is what comes before the entries
	for number, attached := first, 0; number <= last; number++ {
		data, statement, err := a.readStatement(number)
		if err != nil {
			return nil, 0, err
		}
		entry, along := cosign.Entry{Statement: data}, statement.PayloadSize()
		if along > min(largeSize, attachedInAll-attached) {
			along = 0
		}
		attached += along
		late := along > 0 && attached > largeSize
		if along > 0 && !(late && a.Ledger.SeemsToHold(number)) {
			if entry.Attachment, err = a.Ledger.Payload(number); err != nil {
				return nil, 0, err
			}
		}
		encoded := entry.AppendTo(nil)
		if size += len(encoded) - len(entry.Attachment) + along; late {
			a.owe(len(entry.Attachment) / bytesAMicrosecond)
			stream = append(stream, lateEntry{a.Ledger, number, data})
		} else {
			stream = append(stream, bytes.NewReader(encoded))
		}
		if statement.Handover != nil {
			last = number
		}
	}
	var x cosign.Excerpt
	if x.Certificate, err = a.Ledger.CertificateAt(last); err != nil {
		return nil, 0, err
	}
	x.Before, err = a.Ledger.FrontierAt(first - 1)
	start := x.Bytes()
	stream[0] = bytes.NewReader(start)
	return stream, size + len(start), err
}
