package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
)

const (
	// lookForGapsEvery is well within the 2 s for which a leader waits before a first certificate takes a full one's place.
	lookForGapsEvery = 500 * time.Millisecond
	// refillEvery is a little slower than a replica checks certificates.
	refillEvery = 25 * time.Millisecond
	// A certificate that the archive lacked is asked for again after refillAgainAfter.
	refillAgainAfter = 5 * time.Minute
	refillTimeout    = 5 * time.Second
)

// A refiller gets a replica's missing full certificates from an archive.
type refiller struct {
	archive string                         // its URL
	missing func(context.Context) []uint64 // the newest first
	give    func(certificate []byte)       // to the replica, which checks it
}

func (n *node) refillerOf(r *authority.Replica, archive string) refiller {
	missing := func(ctx context.Context) []uint64 {
		var numbers []uint64
		if n.driver.do(ctx, func() { numbers = r.MissingFulls() }) != nil {
			return nil
		}
		return numbers
	}
	return refiller{archive, missing, func(certificate []byte) { n.driver.post(func() { r.RefillFull(certificate) }) }}
}

// run returns when ctx ends.
func (r refiller) run(ctx context.Context) {
	var answered sync.Map // its keys are the numbers that the archive has answered for
	looks, retries := time.Tick(lookForGapsEvery), time.Tick(refillAgainAfter)
	for {
		select {
		case <-ctx.Done():
			return
		case <-retries:
			answered.Clear()
		case <-looks:
			r.askForAll(ctx, &answered)
		}
	}
}

// askForAll ends early if the archive cannot be reached. No question waits for
// another, since the archive takes 2 s to say that it lacks a recent certificate.
func (r refiller) askForAll(ctx context.Context, answered *sync.Map) {
	group, ctx := errgroup.WithContext(ctx)
	defer group.Wait()
	turns := time.Tick(refillEvery)
	for _, number := range r.missing(ctx) {
		if _, done := answered.Load(number); done {
			continue
		}
		group.Go(func() error {
			certificate, err := r.fetch(ctx, number)
			if err != nil {
				return err
			}
			answered.Store(number, true)
			if certificate != nil {
				r.give(certificate)
			}
			return nil
		})
		select {
		case <-ctx.Done():
			return
		case <-turns:
		}
	}
}

// fetch returns nil and no error if the archive answers that it lacks the certificate.
func (r refiller) fetch(ctx context.Context, number uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, refillTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(strings.TrimSuffix(r.archive, "/"), "/full/certificate/", number), nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, cosign.MaxCertificate))
	if response.StatusCode != http.StatusOK {
		return nil, err
	}
	return body, err
}
