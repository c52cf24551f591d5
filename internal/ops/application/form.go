package application

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
)

// A Form is the operator's file, from which a witness makes its applications. It makes none unless there are servers.
type Form struct {
	Servers []string `toml:"servers,omitempty"` // the authority's URLs
	Operator
	Endorsements Endorsements `toml:"endorsement,omitempty"` // of the witness's keys, oldest first
}

// ReadForm reads that of a witness, or returns an empty one if there is no file.
func ReadForm(c *config.Witness) (Form, error) {
	var f Form
	if err := config.ReadOptional(c.OperatorFile(), &f); err != nil {
		return Form{}, err
	}
	if err := f.Operator.Check(); err != nil && len(f.Servers) > 0 {
		return Form{}, fmt.Errorf("%s: %w", c.OperatorFile(), err)
	}
	return f, nil
}

// Write replaces the file.
func (f Form) Write(c *config.Witness) error { return config.WriteTOML(c.OperatorFile(), f) }

// Add keeps an endorsement, unless the form has one of that line. The oldest may have to go.
func (f *Form) Add(e Endorsement) {
	if !slices.ContainsFunc(f.Endorsements, func(old Endorsement) bool { return old.Of == e.Of }) {
		f.Endorsements = append(f.Endorsements[max(0, len(f.Endorsements)+1-MaxEndorsements):], e)
	}
}

// Application returns one that is still to be dated and signed.
func (f Form) Application() Application {
	return Application{Operator: f.Operator, Endorsements: f.Endorsements}
}

// Submit applies with the witness's newest keys, and keeps the form once the authority has taken that.
func (f Form) Submit(ctx context.Context, c *config.Witness) error {
	if err := f.Operator.Check(); err != nil {
		return err
	}
	if err := config.CheckNoPassword(f.Servers); err != nil {
		return err
	}
	keys, err := config.ReadKeys(&c.Node, config.ReadWitnessKey)
	if err != nil {
		return err
	}
	first, err := config.ReadRoster(c.Roster)
	if err != nil {
		return err
	}
	a := f.Application()
	a.Time = time.Now().UnixMilli()
	if err := Send(ctx, f.Servers, a.SignedBy(keys[len(keys)-1], first.Origin)); err != nil {
		return err
	}
	return f.Write(c)
}

// EndorseNext has a witness's present key endorse its next one, and keeps that in the form.
// Before there is a roster, no key has a place to pass on.
func EndorseNext(c *config.Witness, present, next *config.WitnessKey) error {
	first, err := config.ReadRoster(c.Roster)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	f, err := ReadForm(c)
	if err != nil {
		return err
	}
	f.Add(Endorse(present, first.Origin, next.Listing()))
	return f.Write(c)
}

// Send gives an application to any one replica, which passes it on.
func Send(ctx context.Context, servers []string, a Application) error {
	body, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return (&writeapi.Client{Servers: servers}).Post(ctx, "/applications", body)
}

// FetchEndorsements asks the authority for those of the lines in office, and of the proposed ones.
func FetchEndorsements(ctx context.Context, replicas *writeapi.Client) (all Endorsements, err error) {
	err = replicas.Get(ctx, "/endorsements", &all)
	return all, err
}
