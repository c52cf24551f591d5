package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/snapshot"
)

func init() {
	var f followCommand
	cmd := &cobra.Command{
		Use:   "follow",
		Short: "Print each statement as it is published, verified",
		Long: `Print every statement in order, without gaps, whichever servers lie, lag or fail.
It starts at the head or, with --state, after the last statement that it printed.
A --state folder holds one such place, so give each follower a folder of its own.`,
		Example: `  halden follow --roster roster.txt --server https://a.example --server https://b.example
  halden follow --roster roster.txt --server https://a.example --from 1 --count 10 --changes --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.run(cmd); cmd.Context().Err() == nil {
				return withEvidence(err)
			}
			return nil
		},
	}
	f.addTo(cmd)
	cmd.Flags().Uint64Var(&f.from, "from", 0, "start with this `number`")
	cmd.Flags().Uint64Var(&f.count, "count", 0, "stop after this `number` of statements")
	cmd.Flags().BoolVar(&f.changes, "changes", false, "print each statement's edits too")
	root.AddCommand(cmd)
}

type followCommand struct {
	readingFlags
	from, count uint64
	changes     bool
}

// The file in which follow keeps its place: this line, a checkpoint, an empty line. Before statement 1 it has only this line.
const followName, followHeader = "follow", "halden-follow/v1\n"

func (f *followCommand) run(cmd *cobra.Command) error {
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	c, err := f.client(log)
	if err != nil {
		return err
	}
	if f.state != "" {
		unlock, err := f.lockPlace("follow", followName)
		if err != nil {
			return err
		}
		defer unlock()
	}
	follower, err := f.start(cmd.Context(), c)
	if err != nil {
		return err
	}
	out := &report{Writer: cmd.OutOrStdout()}
	for printed := uint64(0); f.count == 0 || printed < f.count; {
		e, err := f.next(cmd.Context(), follower, log)
		if err != nil {
			return err
		}
		line, err := f.describe(e)
		if err == nil && printed == 0 {
			err = f.keepPlace(out, cosign.Checkpoint{Origin: e.Origin, Number: e.Number - 1, Root: e.Statement.History})
		}
		if err == nil {
			err = show(out, f.json, line)
		}
		if err == nil {
			err = f.keepPlace(out, e.Checkpoint)
		}
		if err != nil {
			return err
		}
		printed++
	}
	return nil
}

// keepPlace notes that all up to a checkpoint is printed, once that would outlast a power cut. There is
// a place before the first line too. So a crash may repeat a statement, but not skip one.
func (f *followCommand) keepPlace(out *report, after cosign.Checkpoint) error {
	if f.state == "" {
		return nil
	}
	if err := out.flush(); err != nil {
		return err
	}
	place := followHeader
	if after.Number > 0 {
		place += after.Text() + "\n"
	}
	return f.store().Save(followName, []byte(place))
}

// next complains while it waits, but never gives up: that would throw away a payload that is on its way.
func (f *followCommand) next(ctx context.Context, follower *client.Follower, log *slog.Logger) (*client.Entry, error) {
	done := make(chan struct{})
	defer close(done)
	go func() {
		for {
			select {
			case <-time.After(max(f.maxAge, time.Second)):
				log.Error("the head is stale: no new statement has come", "for", f.maxAge)
			case <-done:
				return
			}
		}
	}()
	return follower.Next(ctx)
}

func (f *followCommand) start(ctx context.Context, c *client.Client) (*client.Follower, error) {
	if f.from > 0 {
		return c.FollowFrom(f.from), nil
	}
	if f.state != "" {
		if data, err := f.store().Load(followName); !errors.Is(err, fs.ErrNotExist) {
			data, ok := bytes.CutPrefix(data, []byte(followHeader))
			if ok && len(data) == 0 {
				return c.FollowFrom(1), nil
			}
			after, malformed := cosign.PeekCheckpoint(data)
			if !ok || malformed != nil {
				return nil, errors.Join(fmt.Errorf("cannot read the file %q in %s: use --from to start afresh", followName, f.state), err)
			}
			return c.Resume(after), nil
		}
	}
	head, err := c.Head(ctx)
	if err != nil {
		return nil, err
	}
	return c.FollowFrom(head.Number), nil
}

type followed struct {
	Number   uint64      `json:"number"`
	Root     cosign.Hash `json:"root"`
	Snapshot cosign.Hash `json:"snapshot"`
	Changes  int         `json:"changes"`
	Edits    []string    `json:"edits,omitempty"`
	Handover string      `json:"handover,omitempty"` // the id of the next roster

	// These are of the statement's own certificate or, in catching up, a later one.
	Certificate uint64    `json:"certificate"`
	Time        time.Time `json:"time"`
	Stale       bool      `json:"stale"` // it is not known to have been the newest within --max-age
	Signers     int       `json:"signers"`
	Witnesses   int       `json:"witnesses"`
	Server      string    `json:"server"`
}

func (f *followCommand) describe(e *client.Entry) (followed, error) {
	changes, err := snapshot.ParseChanges(seats.Without(e.Changes()))
	c := describeCertificate(e.Certificate)
	line := followed{
		Number: e.Number, Root: e.Root, Snapshot: e.Statement.Snapshot, Changes: len(changes),
		Certificate: c.Number, Time: c.Time, Stale: time.Since(e.AsOf) > f.maxAge,
		Signers: c.Signers, Witnesses: c.Witnesses, Server: e.Server,
	}
	if h := e.Statement.Handover; h != nil {
		line.Handover = h.Roster.String()
	}
	if f.changes {
		var edits []snapshot.Edit
		for _, change := range changes {
			edits = append(edits, change.Edits...)
		}
		line.Edits = zone.FormatEdits(edits)
	}
	return line, err
}

func (l followed) String() string {
	text := fmt.Appendf(nil, "statement %d  %s  %d/%d signers  %d changes  snapshot %.8s",
		l.Number, l.Time.Format(stampLayout), l.Signers, l.Witnesses, l.Changes, l.Snapshot)
	if l.Certificate != l.Number {
		text = fmt.Appendf(text, "  (by certificate %d)", l.Certificate)
	}
	if l.Stale {
		text = append(text, "  (old)"...)
	}
	if l.Handover != "" {
		text = fmt.Appendf(text, "\n  hands over to roster %s", l.Handover)
	}
	for _, edit := range l.Edits {
		text = fmt.Appendf(text, "\n  %s", edit)
	}
	return string(text)
}
