package writeapi

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/snapshot"
)

// waitLimit is how long ?wait=1 waits, before it answers 202 without a number.
const waitLimit = 3 * time.Second

// parseEdits reads the body of a change.
func parseEdits(contentType string, body []byte) (edits []snapshot.Edit, err error) {
	if media, _, _ := mime.ParseMediaType(contentType); media != binaryType {
		edits, err = zone.ParseEdits(bytes.NewReader(body))
	} else if edits, err = snapshot.ParseEdits(body); err == nil {
		err = zone.Check(edits)
	}
	if err != nil {
		return nil, &Refusal{http.StatusBadRequest, err.Error()}
	}
	return edits, nil
}

func (s Server) postChange(r *http.Request, by bearer) (any, error) {
	key := r.Header.Get(keyHeader)
	if err := checkKey(key); err != nil {
		return nil, err
	}
	body, err := readBody(r, by.maxBody())
	if statusOf(err) == http.StatusRequestEntityTooLarge {
		_, _ = io.CopyN(io.Discard, r.Body, cosign.MaxBatch) // or the sender may not get to read the refusal
	}
	if err != nil {
		return nil, err
	}
	edits, err := parseEdits(r.Header.Get("Content-Type"), body)
	if err != nil {
		return nil, err
	}
	if err := s.submit(r.Context(), by, r.RemoteAddr, key, edits, r.URL.Query().Get("force") == "1"); err != nil {
		return nil, err
	}
	receipt, _, _ := s.receipt(r.Context(), by, key, waits(r)) // it is acknowledged, whatever happens now
	receipt.Warning = zone.ExpiryWarning(expiryOf(edits), time.Now())
	return receipt, nil
}

func waits(r *http.Request) bool { return r.URL.Query().Get("wait") == "1" }

// submit takes a change to the replica. It logs the change first, so that none is ever
// published without a line that says whose it was.
func (s Server) submit(ctx context.Context, by bearer, from, key string, edits []snapshot.Edit, force bool) error {
	change := snapshot.Change{ID: by.changeID(key), Edits: edits}
	log := s.Log.With("token", by.label, "key", key, "id", hex.EncodeToString(change.ID[:]))
	log.Info("a change is submitted", "from", from, "force", force, "edits", len(edits), "names", firstNames(edits))
	err := by.allows(edits, force)
	var submission *authority.Submission
	if err == nil {
		submission, err = authority.NewSubmission(core.Work{}, change, force)
	}
	if err == nil {
		if by.token != nil {
			submission.SentWith(by.token)
		}
		err = s.await(ctx, func(done func(error)) { s.Replica.Take(submission, done) })
	}
	if status := statusOf(err); err != nil && status/100 == 4 && status != http.StatusTooManyRequests {
		level := slog.LevelWarn
		if status == http.StatusConflict && strings.HasPrefix(key, ZoneKey) {
			level = slog.LevelInfo // this is how senders of whole zones take turns
		}
		log.Log(ctx, level, "a change is refused", "reason", err)
	}
	return err
}

// firstNames lists up to eight names that edits touch. The statement has them all, by the change's ID.
func firstNames(edits []snapshot.Edit) string {
	var names []string
	for i, e := range edits {
		if i > 0 && e.Name == edits[i-1].Name || slices.Contains(names, e.Name.String()) {
			continue
		}
		if len(names) == 8 {
			return strings.Join(names, " ") + " ..."
		}
		names = append(names, e.Name.String())
	}
	return strings.Join(names, " ")
}

// expiryOf returns when the first of the signatures that edits add expires.
func expiryOf(edits []snapshot.Edit) (first time.Time) {
	for _, e := range edits {
		if e.Op != snapshot.Remove {
			first = zone.Sooner(first, zone.ExpiryOf(e.Records))
		}
	}
	return first
}

func (s Server) getChange(r *http.Request, by bearer) (any, error) {
	receipt, known, err := s.receipt(r.Context(), by, r.PathValue("key"), waits(r))
	if err != nil || known {
		return receipt, err
	}
	// Only a replica that is in step can say that there is no such change.
	status, err := ask(r.Context(), s, s.Replica.Status)
	if err != nil || !status.Serving || status.Leader == "" {
		return nil, fmt.Errorf("%w: this replica is catching up", authority.ErrUnavailable)
	}
	return nil, &Refusal{http.StatusNotFound, "no recent change has this key"}
}

// receipt looks up a change and, with wait, waits up to waitLimit for its number.
func (s Server) receipt(ctx context.Context, by bearer, key string, wait bool) (receipt Receipt, known bool, err error) {
	type answer struct {
		number uint64
		known  bool
	}
	id, limit := by.changeID(key), time.After(waitLimit)
	for {
		changed := s.Replica.Ledger().Changed()
		a, err := ask(ctx, s, func() (a answer) { a.number, a.known = s.Replica.Receipt(id); return a })
		receipt = Receipt{Key: key, Number: a.number}
		if err != nil || a.number != 0 || !wait {
			return receipt, a.known, err
		}
		select {
		case <-changed:
		case <-limit:
			return receipt, a.known, nil
		case <-ctx.Done():
			return receipt, a.known, ctx.Err()
		}
	}
}

// A Primary makes the changes of the hidden primary at an address, from within a replica.
// They meet the same gate as any others. Its methods are like a [Client]'s, but try once.
type Primary struct {
	Server  Server
	Address string
}

// Submit is like [Client.Submit].
func (p Primary) Submit(ctx context.Context, key string, edits []snapshot.Edit) (Receipt, error) {
	err := p.Server.submit(ctx, hiddenPrimary, p.Address, key, edits, false)
	if status := statusOf(err); err != nil && status/100 == 4 {
		err = &Refusal{status, err.Error()}
	}
	return Receipt{Key: key}, err
}

// Wait is like [Client.Wait].
func (p Primary) Wait(ctx context.Context, key string) (uint64, error) {
	for {
		receipt, known, err := p.Server.receipt(ctx, hiddenPrimary, key, true)
		if err == nil && !known {
			err = fmt.Errorf("%w: this replica no longer knows the change", authority.ErrUnavailable)
		}
		if err != nil || receipt.Number != 0 {
			return receipt.Number, err
		}
	}
}
