package watch

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/snapshot"
)

const (
	// An alert has the changes of one statement, but no more than this. A proof of more names might be too large to check.
	maxEvents = 100
	// An alert waits so long for its proof, and then goes with as much as there is.
	proofTimeout = 2 * time.Second
	// A light monitor has no zone to prove from. It attaches the statement's changes up to this size, which can still be posted, and otherwise looks the names up.
	maxPayload = 128 << 10
)

// kindOf returns "" for an event that is only printed.
func kindOf(e monitor.Event) alert.Kind {
	switch {
	case e.Kind == monitor.Change:
		return alert.Change
	case e.Kind == monitor.Unexpected:
		return alert.Unexpected
	case e.Kind == monitor.Evidence:
		return alert.Evidence
	case e.Below != "" || e.Kind == monitor.Uncovered:
		return alert.Uncovered
	}
	return ""
}

// gather adds an event to the next alert.
func (w *Watch) gather(e monitor.Event) {
	kind := kindOf(e)
	if w.Outbox == nil || kind == "" {
		return
	}
	if len(w.gathered) > 0 {
		first := w.gathered[0]
		apart := kind == alert.Evidence || e.Kind != first.Kind || kind == alert.Change && e.Number != first.Number
		if apart || kind != kindOf(first) || len(w.gathered) == maxEvents {
			w.raiseGathered()
		}
	}
	w.gathered = append(w.gathered, e)
}

func (w *Watch) raiseGathered() {
	events := w.gathered
	w.gathered = nil
	if len(events) > 0 {
		w.raiseEvents(events)
	}
}

func (w *Watch) raiseEvents(events []monitor.Event) {
	evidence := events[0].File
	events[0].File = ""
	a, due := w.alertOf(events)
	a.Events = events
	switch {
	case !due:
	case a.Kind == alert.Change || a.Kind == alert.Unexpected:
		w.raise(a, w.prove(events))
	default:
		w.raise(a, []byte(evidence))
	}
}

// alertOf also reports whether the alert is yet to be raised. A change happens once. Anything else
// is a state, which every new run finds again, and of which the owner is reminded at most once a day.
func (w *Watch) alertOf(events []monitor.Event) (a *alert.Alert, due bool) {
	if events[0].Kind != monitor.Change {
		return w.Outbox.OfState(kindOf(events[0]), identity(events), describe(events))
	}
	a = alert.New(alert.Change, fmt.Sprint(identity(events), events[0].Number), describe(events))
	return a, !w.Outbox.Has(a.ID)
}

// identity is the same whenever the events are reported again.
func identity(events []monitor.Event) string {
	var id strings.Builder
	for _, e := range events {
		fmt.Fprintln(&id, e.Name, e.Removed, e.Added, e.Edits, e.Unexpected, e.Missing, e.Text)
	}
	return id.String()
}

func describe(events []monitor.Event) string {
	var texts []string
	if len(events) > 1 {
		texts = append(texts, fmt.Sprintf("%s and %d more: %s", events[0].Name, len(events)-1, severalOf[kindOf(events[0])]))
	}
	for _, e := range events {
		texts = append(texts, e.String())
	}
	return strings.Join(texts, "\n")
}

var severalOf = map[alert.Kind]string{alert.Change: "changed", alert.Unexpected: "not as expected", alert.Uncovered: "not covered"}

// prove returns a proof of the events, or nothing.
func (w *Watch) prove(events []monitor.Event) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), proofTimeout)
	defer cancel()
	var file proof.File
	err := w.fill(ctx, &file, events)
	if err != nil {
		w.noteFork(err)
		w.Complain(fmt.Errorf(`the alert's proof of %s is not whole, so save one with "halden history --save": %w`, events[0].Name, err))
	}
	if len(file.Records)+len(file.Edits) == 0 {
		return nil
	}
	return file.Bytes()
}

func (w *Watch) fill(ctx context.Context, file *proof.File, events []monitor.Event) error {
	var names []snapshot.Name
	for _, e := range events {
		name, err := snapshot.ParseName(e.Name)
		if err != nil {
			return err
		}
		names = append(names, name)
	}
	step := events[0].Step
	switch {
	case step != nil && step.After != nil:
		file.Names = names
		return w.addBothSides(ctx, file, step)
	case step != nil && len(step.Entry.Payload) <= maxPayload:
		file.Names = names
		return w.maker.AddEdits(ctx, file, step.Entry)
	}
	for _, name := range names {
		err := w.maker.AddLookup(ctx, file, name)
		if err != nil {
			return err
		}
		file.Names = append(file.Names, name)
	}
	return nil
}

// addBothSides proves the records after a statement, and before it.
func (w *Watch) addBothSides(ctx context.Context, file *proof.File, step *monitor.Step) error {
	err := w.maker.AddRecords(ctx, file, step.Entry, step.After.ProveAll(file.Names))
	if err != nil || step.Entry.Number == 1 {
		return err
	}
	before, err := w.Monitor.Client.Statement(ctx, step.Entry.Number-1)
	if err != nil {
		return err
	}
	return w.maker.AddRecords(ctx, file, before, step.Before.ProveAll(file.Names))
}

// raise is safe for concurrent use. An alert that cannot be saved is sent all the same, and each pass fails until it is saved.
func (w *Watch) raise(a *alert.Alert, proof []byte) {
	w.Outbox.Add(a, proof)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.status.Alerts[string(a.Kind)]++
}

// noteFork raises the evidence if an error of the watch's own requests is a fork. It is safe for concurrent use.
func (w *Watch) noteFork(err error) {
	fork, forked := errors.AsType[*client.ForkError](err)
	if !forked {
		return
	}
	e := monitor.ForkEvent(fork, "")
	w.print(e)
	w.raiseEvents([]monitor.Event{e})
}

// saveAlerts fails unless all alerts so far are on the disk.
func (w *Watch) saveAlerts() error {
	w.raiseGathered()
	if w.Outbox == nil {
		return nil
	}
	err := w.Outbox.SaveUnsaved()
	if err != nil {
		return fmt.Errorf("saving an alert: %w", err)
	}
	return nil
}

// announce raises an alert about the monitor itself.
func (w *Watch) announce(kind alert.Kind, text string) {
	if w.Outbox != nil {
		w.raise(alert.New(kind, time.Now().String(), text), nil)
	}
}

// TestAlert returns one that is raised once for each occasion.
func TestAlert(occasion string) *alert.Alert {
	return alert.New(alert.Test, occasion, "This is a test of halden monitor on "+hostname()+". Its alerts will reach you this way.")
}
