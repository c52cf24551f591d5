package readapi

import (
	"net/http"
	"time"

	"halden.example/halden/cosign"
)

// Full is a replica's full certificates.
type Full interface {
	Certificate(number uint64) []byte // or nil
	Newest() (number uint64, certificate []byte)
	Outdated(head uint64) bool  // whether another replica may well have a later one than that
	MayCome(number uint64) bool // whether another replica may have it, now or soon
	Changed() <-chan struct{}   // closed when there is one more
}

// fullWait is how long a request waits for a full certificate that is yet to be
// closed. That normally takes a second from the statement's publication.
const fullWait = 2 * time.Second

var (
	errOnlyReplicas = notFound("a witness has no full certificates: ask a replica of the authority, or a cache of one")
	errNoFull       = notFound("no full certificate of that statement is here: they are kept for an hour")
	errFullComing   = failure{http.StatusServiceUnavailable, "this replica does not have that full certificate yet: ask another, or again"}
)

func (a *api) fullCheckpoint(*request) (response, error) {
	if a.Full == nil {
		return response{}, errOnlyReplicas
	}
	head := a.Ledger.Head().Number
	outdated := a.Full.Outdated(head)
	_, certificate := a.Full.Newest()
	if outdated || certificate == nil && head > 0 && a.Full.MayCome(head) {
		return response{}, errFullComing
	} else if certificate == nil {
		return response{}, notFound("no full certificate is here yet")
	}
	return response{cache: forASecond, kind: text, body: certificate}, nil
}

func (a *api) fullCertificate(r *request) (response, error) {
	number, err := r.number("n")
	switch {
	case err != nil:
		return response{}, err
	case a.Full == nil:
		return response{}, errOnlyReplicas
	case a.Published == nil || number > a.Published():
		if err := a.reach(r, number); err != nil {
			return response{}, err
		}
	}
	for timeout := time.After(fullWait); ; a.owe(readCost) {
		changed := a.Full.Changed()
		if certificate := a.Full.Certificate(number); certificate != nil {
			return response{cache: forEver, kind: text, body: certificate}, nil
		}
		// Rounds that are open together may be closed in any order.
		if newest, _ := a.Full.Newest(); newest >= number+cosign.Window {
			return response{}, a.noFull(number)
		}
		select {
		case <-changed:
		case <-timeout:
			return response{}, a.noFull(number)
		case <-r.Context().Done():
			return response{}, r.Context().Err()
		}
	}
}

// noFull denies a certificate only if no replica has to have it.
func (a *api) noFull(number uint64) error {
	if a.Full.MayCome(number) {
		return errFullComing
	}
	return errNoFull
}
