package monitor

import (
	"context"
	"fmt"
	"slices"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/snapshot"
)

// The Entries of a name in a private log are its own and those above it, since a delegation's entry has its glue.
// They are under the key in use, and under each other key of which the reader has their passes.
type Entries struct {
	Head   private.Head
	Passes []proof.Pass
}

// FindEntries gets the passes for a name's history.
func FindEntries(ctx context.Context, c *client.Client, r *reader.Reader, name snapshot.Name) (*Entries, error) {
	z, err := r.Read(ctx, c, func(*reader.Zone) error { return nil })
	if err != nil {
		return nil, err
	}
	if !name.Within(z.Apex()) {
		return nil, &client.OutsideError{Name: name, Zone: z.Apex()}
	}
	names := private.Steps(z.Apex(), name)
	if len(names) == 0 {
		names = []snapshot.Name{name}
	}
	err = r.Fetch(ctx, z.Key, names)
	if err != nil {
		return nil, err
	}
	found := &Entries{Head: z.Head}
	for _, name := range names {
		for key, pass := range r.KeptFor(name) {
			found.Passes = append(found.Passes, proof.Pass{Name: name, Key: key, Pass: pass})
		}
	}
	return found, nil
}

// Keys returns the IDs of those under which all the entries can be read.
func (x *Entries) Keys() (ids []string) {
	counts := x.passesByKey()
	for id, count := range counts {
		if count == counts[x.Head.Key.Key.ID()] { // the key in use has a pass for each name
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (x *Entries) passesByKey() map[string]int {
	counts := map[string]int{}
	for _, p := range x.Passes {
		counts[p.Key.ID()]++
	}
	return counts
}

func (x *Entries) labels() (labels []snapshot.Name) {
	for _, p := range x.Passes {
		labels = append(labels, p.Pass.Label(private.LogApex(x.Head.Zone)))
	}
	return labels
}

// editsIn spells a statement's edits of the entries. It also says if the statement puts a key in use, unless that is the only one with passes.
func (x *Entries) editsIn(changes []byte) ([]string, error) {
	logApex := private.LogApex(x.Head.Zone)
	lines, err := proof.OpenEdits(changes, x.Passes, logApex)
	if err != nil {
		return nil, err
	}
	edits, _ := snapshot.EditsOf(changes, func(name []byte) bool { return string(name) == string(logApex) }) // they have just been read
	for _, edit := range edits {
		for _, record := range edit.Records { // each alone, since a later edit may remove the others
			head, err := private.ReadHead(logApex, []snapshot.Record{record})
			switch id := head.Key.Key.ID(); {
			case err != nil || edit.Op == snapshot.Remove:
			case x.passesByKey()[id] == 0:
				lines = append(lines, fmt.Sprintf("; key %s for passes is put in use, and the entries under it are not listed", id))
			case !slices.Contains(x.Keys(), id):
				lines = append(lines, fmt.Sprintf("; key %s for passes is put in use, and for want of passes only some entries under it are listed", id))
			case len(x.passesByKey()) > 1:
				lines = append(lines, fmt.Sprintf("; key %s for passes is put in use", id))
			}
		}
	}
	return lines, nil
}
