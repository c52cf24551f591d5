package blinder

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/snapshot"
)

// A change of the key is the operator's order, which is kept in the log itself. The running blinders do the rest.

// ReadHead returns what the log says at its apex now, and the time of that statement.
func (c Config) ReadHead(ctx context.Context) (private.Head, time.Time, error) {
	reader, err := client.New(client.Config{Roster: c.Roster, Servers: c.Servers})
	if err != nil {
		return private.Head{}, time.Time{}, err
	}
	answer, err := reader.Lookup(ctx, private.LogApex(c.Zone))
	if _, isOutside := errors.AsType[*client.OutsideError](err); isOutside || err == nil && len(answer.Records) == 0 {
		err = errOtherLog(private.LogApex(c.Zone))
	}
	if err != nil {
		return private.Head{}, time.Time{}, err
	}
	head, err := private.ReadHead(answer.Name, answer.Records)
	return head, answer.Head.Time(), err
}

func errOtherLog(logApex snapshot.Name) error {
	return fmt.Errorf(`the log's zone is not %v: a private log needs a log of its own, from "halden setup authority --private"`, logApex)
}

// CheckOracle returns an error unless the oracle at a URL gives true passes under a key.
func CheckOracle(ctx context.Context, url string, key private.Key) error {
	checker, err := key.Checker()
	if err == nil {
		_, err = (&private.Oracle{URLs: []string{url}}).Pass(ctx, checker, "\x00")
	}
	return err
}

// Announce has the log announce the key with an ID, once all the oracles give its passes. It returns when that key takes over.
func (c Config) Announce(ctx context.Context, id string, oracles []string) (time.Time, error) {
	secrets := c.Secrets()
	i := slices.IndexFunc(secrets, func(s *private.Secret) bool { return s.Key().ID() == id })
	if i < 0 {
		return time.Time{}, fmt.Errorf("the file of keys has none with the ID %q", id)
	}
	key := secrets[i].Key()
	head, now, err := c.ReadHead(ctx)
	switch {
	case err != nil:
		return time.Time{}, err
	case head.Next.Key == key:
		return head.Next.Announced.Add(switchAfter), nil
	case head.Key.Key == key:
		return time.Time{}, errors.New("the log uses that key already")
	case head.Key.Key.Tag() == key.Tag():
		return time.Time{}, errors.New("that key's entries could not be told from the present ones: make another key")
	case !head.Next.IsZero():
		return time.Time{}, fmt.Errorf(`the log announces the key %s: run "halden blinder withdraw" first`, head.Next.Key.ID())
	}
	for _, url := range oracles {
		if err := CheckOracle(ctx, url, key); err != nil {
			return time.Time{}, fmt.Errorf("nothing was announced, since owners would raise the alarm: %w. Copy the file of keys to that oracle", err)
		}
	}
	head.Next = private.DatedKey{Key: key, Announced: now}
	records := slices.DeleteFunc(head.Records(), func(r snapshot.Record) bool { return r.Type != private.TypeNextKey })
	return now.Truncate(time.Second).Add(switchAfter), c.setNextKey(ctx, snapshot.Replace, records)
}

// Withdraw ends the announcement of a key, if there is one.
func (c Config) Withdraw(ctx context.Context) error { return c.setNextKey(ctx, snapshot.Remove, nil) }

func (c Config) setNextKey(ctx context.Context, op snapshot.Op, records []snapshot.Record) error {
	_, err := c.Writer.Submit(ctx, rand.Text(), []snapshot.Edit{{Op: op, Name: private.LogApex(c.Zone), Type: private.TypeNextKey, Records: records}})
	return err
}
