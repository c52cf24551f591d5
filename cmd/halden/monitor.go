package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/snapshot"
)

func init() {
	var m monitorCommand
	cmd := &cobra.Command{
		Use:   "monitor [NAME...]",
		Short: "Report every change to your names, and any evidence",
		Long: `Replay the log's changes, check every snapshot's root, compare the servers with
each other, and report each change to these names, to names below them, or to a
record that they rest on: the delegations and wildcards above them, what their
aliases lead to, the addresses of their name servers, and in turn the same for those.

The first run prints their records. Each later run carries on where the last one
stopped, and prints nothing if all is well. The place is kept in --state. A later
run may add names, but leave none out without --forget: give each list of names a folder of its own.
Without --state, each roster file and list of names gets one in ~/.local/state/halden,
or in $XDG_STATE_HOME, and --replay reads the whole log every time. The exit status is

  0  nothing has changed
  1  it could not check: no server is valid and fresh, or evidence could not be fetched
  2  a watched name has changed, or a record that it rests on
  3  the authority has cheated

With --every, it is 0 only if the last pass could check. docs/owners.md is the guide.`,
		Example: `  halden monitor example. --roster roster.txt --state ~/.halden-monitor \
      --server https://cache.example --server https://witness.example`,
		RunE: m.run,
	}
	m.addTo(cmd)
	// It also reports the changes from before the first run. It is off because it reads the whole log. Give it to check a
	// name's past. Neither gain nor cost was measured, and there is no journal entry.
	cmd.Flags().BoolVar(&m.replay, "replay", false, "on the first run, start at statement 1 instead of the head")
	cmd.Flags().StringVar(&m.namesFile, "names", "", "also watch the names in this `file`, one a line (needs --state)")
	cmd.Flags().BoolVar(&m.forget, "forget", false, "stop watching the names that --state is for and that are not given")
	// With it one name of a million takes 2 kB of state and 20 MB of memory, in place of a copy of the zone. It is off because it
	// cannot list what was already below a name, nor check each snapshot's root. Give it where the zone does not fit, or
	// takes too long to fetch. See journal/watching-one-name-or-a-million.md.
	cmd.Flags().BoolVar(&m.light, "light", false, "keep only the watched names and what they rest on, and no copy of the zone")
	cmd.MarkFlagsMutuallyExclusive("light", "replay")
	cmd.Flags().DurationVar(&m.every, "every", 0, "keep running, and check this often")
	cmd.Flags().BoolVarP(&m.verbose, "verbose", "v", false, "also say when all is well")
	root.AddCommand(cmd)
}

type monitorCommand struct {
	readingFlags
	namesFile                      string
	replay, light, forget, verbose bool
	every                          time.Duration
}

func (m *monitorCommand) run(cmd *cobra.Command, args []string) error {
	seen, out := map[monitor.Kind]bool{}, report{Writer: cmd.OutOrStdout()}
	watcher := monitor.Monitor{Replay: m.replay, Light: m.light, Forget: m.forget, NewOnly: m.namesFile != "", Flush: out.flush, Report: func(e monitor.Event) {
		if seen[e.Kind] = true; out.err == nil && (e.Kind != monitor.Checked || m.verbose) {
			out.err = show(out, m.json, monitored(e))
		}
	}}
	var err error
	if watcher.Names, err = m.names(args); err != nil {
		return err
	}
	if m.state == "" && !m.replay {
		if m.state, err = m.defaultState(cmd, watcher.Names); err != nil {
			return err
		}
	}
	unlock, err := m.lockPlace("monitor", "monitor-run")
	if err != nil {
		return err
	}
	defer unlock()
	watcher.Store = m.store()
	if watcher.Client, err = m.client(nil); err != nil {
		return err
	}
	err = watcher.Pass(cmd.Context())
	for m.every > 0 && !seen[monitor.Evidence] && out.err == nil && cmd.Context().Err() == nil {
		if err != nil {
			cmd.PrintErrln("halden:", err)
		}
		select {
		case <-cmd.Context().Done(): // the last pass's error stands
		case <-time.After(m.every):
			err = watcher.Pass(cmd.Context())
		}
	}
	switch {
	case seen[monitor.Evidence]:
		return exitError{statusCheated, errors.Join(errors.New("the authority has cheated"), err)}
	case seen[monitor.Change]:
		return exitError{statusChanged, errors.Join(errors.New("a watched name has changed"), err)}
	}
	return err
}

// names returns those of the arguments and of --names.
func (m *monitorCommand) names(args []string) (names []snapshot.Name, err error) {
	switch {
	case m.namesFile == "" && len(args) == 0:
		return nil, errors.New("give a NAME to watch, or --names")
	case m.namesFile != "" && m.state == "" && !m.replay:
		return nil, errors.New("--names needs --state: without it, each change to the list would start afresh, and miss what has happened since the last run")
	case m.namesFile != "":
		if names, err = monitor.ReadNames(m.namesFile); err != nil {
			return nil, err
		}
	}
	for _, arg := range args {
		name, err := monitor.ParseName(arg)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// defaultState returns a folder for the place. Without one, every run would be the first, and see no change.
func (m *monitorCommand) defaultState(cmd *cobra.Command, names []snapshot.Name) (string, error) {
	roster, err := config.ReadRoster(m.roster)
	if err != nil {
		return "", err
	}
	folder, err := monitor.DefaultFolder(roster, names)
	if err != nil {
		return "", fmt.Errorf("give --state, for the monitor must keep its place: %w", err)
	}
	if _, err := os.Stat(folder); err != nil && m.every == 0 {
		cmd.PrintErrf("halden: this is the first run with this roster and these names; the place is kept in %s\n", folder)
	}
	return folder, nil
}

// A report is the output of a command that keeps its place, and the first error in writing it.
type report struct {
	io.Writer
	err error
}

// flush syncs the output if it is a file, since the place will be.
func (r *report) flush() error {
	if file, ok := r.Writer.(*os.File); ok && r.err == nil {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			r.err = file.Sync()
		}
	}
	return r.err
}

type monitored monitor.Event

func (e monitored) String() string {
	switch e.Kind {
	case monitor.Evidence:
		return strings.TrimSpace(fmt.Sprintf("EVIDENCE: %s\n%s", e.Text, e.File))
	case monitor.Server:
		return fmt.Sprintf("server %s: %s", e.Server, e.Text)
	case monitor.Checked:
		return fmt.Sprintf("checked up to statement %d", e.Number)
	case monitor.Records:
		head := fmt.Sprintf("watching %s, which has %d records in statement %d", e.Name, len(e.Added), e.Number)
		if e.For != "" {
			head = fmt.Sprintf("watching %s, on which %s rests", e.Name, e.For)
		}
		return head + indented("  ", e.Added)
	}
	head := fmt.Sprintf("%s changed in statement %d, by %s", e.Name, e.Number, e.Time.Format(stampLayout))
	if e.For != "" {
		head += fmt.Sprintf(", and %s rests on it", e.For)
	}
	return head + indented("- ", e.Removed) + indented("+ ", e.Added) + indented("  ", e.Edits)
}

// indented returns each line after a newline and a prefix.
func indented(prefix string, lines []string) string {
	return strings.Join(append([]string{""}, lines...), "\n"+prefix)
}
