package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/setup"
	"halden.example/halden/internal/ops/watch"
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
Renewed signatures are left out.

The first run prints their records. Each later run carries on where the last one
stopped, and prints nothing if all is well. The place is kept in --state. A later
run may add names, but leave none out without --forget: give each list of names a folder of its own.
Without --state, each roster file and list of names gets one in ~/.local/state/halden,
or in $XDG_STATE_HOME, and --replay reads the whole log every time. The exit status is

  0  nothing has changed
  1  it could not check: no server is valid and fresh, or evidence could not be fetched
  2  a watched name has changed, or a record that it rests on; or it is not as
     expected, or the DNS differs from the log
  3  the authority has cheated

With --every or --follow, it is 0 only if the last pass could check, and the files of
--names and --expect are read again when they change. With --exec or --post, each alert
is kept in --state with its proof, and repeated until it is delivered. "halden setup
monitor" installs all this as a service. docs/owners.md is the guide.`,
		Example: `  halden monitor example. --roster roster.txt --state ~/.halden-monitor \
      --server https://cache.example --server https://witness.example`,
		RunE: m.run,
	}
	m.addTo(cmd)
	m.addFlags(cmd, "", false)
	// It also reports the changes from before the first run. It is off because it reads the whole log. Give it to check a
	// name's past. Neither gain nor cost was measured, and there is no journal entry.
	cmd.Flags().BoolVar(&m.replay, "replay", false, "on the first run, start at statement 1 instead of the head")
	cmd.Flags().BoolVar(&m.forget, "forget", false, "stop watching the names that --state is for and that are not given")
	cmd.MarkFlagsMutuallyExclusive("light", "replay")
	cmd.Flags().DurationVar(&m.every, "every", 0, "keep running, and check this often")
	// It reports a change within a second of its statement. It is off because it never exits, and reads about 100 MB
	// a day. The unit gives it. See journal/telling-the-owner.md.
	cmd.Flags().BoolVar(&m.follow, "follow", false, "keep running, take each statement as it comes, and compare the servers --every minute")
	cmd.Flags().BoolVar(&m.test, "test", false, "only send a test alert")
	cmd.Flags().StringVar(&m.testOnce, "test-once", "", "begin with a test alert, unless --state has had one for this `occasion`")
	cmd.Flags().MarkHidden("test-once")
	cmd.PreRun = func(*cobra.Command, []string) {
		if m.test { // it reads no log
			for _, name := range []string{"roster", "server"} {
				cmd.Flags().SetAnnotation(name, cobra.BashCompOneRequiredFlag, []string{"false"})
			}
		}
	}
	cmd.Flags().BoolVarP(&m.verbose, "verbose", "v", false, "also say when all is well")
	root.AddCommand(cmd)
}

type monitorCommand struct {
	readingFlags
	watchingFlags
	replay, forget, follow, test, verbose bool
	every                                 time.Duration
	testOnce                              string
}

// watchingFlags are those that "halden setup monitor" has too.
type watchingFlags struct {
	lists                       watch.Lists
	exec, post, heartbeat, http string
	light, signatures, dns      bool
	dnsFlags
	dnsEvery time.Duration
}

func (f *watchingFlags) addFlags(cmd *cobra.Command, http string, dns bool) {
	flags := cmd.Flags()
	// It finds a hijack that never enters the log. It is off in "halden monitor", which may run where port 53 is closed, and
	// on in setup. Give it wherever the zone's servers can be reached. See journal/comparing-the-dns-with-the-log.md.
	flags.BoolVar(&f.dns, "dns", dns, `also compare the zone's DNS servers with the log, as "halden check" does`)
	flags.DurationVar(&f.dnsEvery, "dns-every", time.Minute, "the pause between those comparisons, each of up to 1,000 names")
	f.addDNSFlags(cmd)
	flags.StringVar(&f.lists.NamesFile, "names", "", "also watch the names in this `file`, one a line")
	flags.StringVar(&f.lists.ExpectFile, "expect", "", "also watch the names in this `file` of records, and report only where they depart from it")
	flags.StringVar(&f.exec, "exec", "", "run this `program` for each alert, with the text as its input")
	flags.StringVar(&f.post, "post", "", "post each alert to this `URL`, as JSON (default $"+alert.PostVariable+")")
	flags.StringVar(&f.heartbeat, "heartbeat", "", "fetch this `URL` once a minute while all is well (default $"+alert.HeartbeatVariable+")")
	flags.StringVar(&f.http, "http", http, "the TCP `address` at which to serve /metrics and /readyz")
	// With it one name of a million takes 2 kB of state and 20 MB of memory, in place of a copy of the zone. It is off because it
	// cannot list what was already below a name, nor check each snapshot's root. Give it where the zone does not fit, or
	// takes too long to fetch. See journal/watching-one-name-or-a-million.md.
	flags.BoolVar(&f.light, "light", false, "keep only the watched names and what they rest on, and no copy of the zone")
	// It shows the signer's routine work. It is off because 500 names of the root zone then get 500 reports a day in place
	// of one. Give it to watch a signer. See journal/telling-the-owner.md.
	flags.BoolVar(&f.signatures, "signatures", false, "also report renewed signatures, and NSEC, NSEC3 and ZONEMD records")
}

// complete takes the names among the arguments, and the URLs in the environment.
func (f *watchingFlags) complete(args []string) error {
	f.post = cmp.Or(f.post, os.Getenv(alert.PostVariable))
	f.heartbeat = cmp.Or(f.heartbeat, os.Getenv(alert.HeartbeatVariable))
	if err := f.lists.Add(args); err != nil || f.heartbeat == "" {
		return err
	}
	return alert.CheckURL("--heartbeat", f.heartbeat)
}

func (f *watchingFlags) channels() (channels []alert.Channel, _ error) {
	for _, c := range []struct {
		value string
		open  func(string) (alert.Channel, error)
	}{{f.exec, alert.Program}, {f.post, alert.Post}} {
		if c.value == "" {
			continue
		}
		channel, err := c.open(c.value)
		if err != nil {
			return nil, err
		}
		channels = append(channels, channel)
	}
	return channels, nil
}

func (m *monitorCommand) run(cmd *cobra.Command, args []string) error {
	if err := m.complete(args); err != nil {
		return err
	}
	channels, err := m.channels()
	if err != nil {
		return err
	}
	if m.test {
		return sendTestAlert(cmd, channels)
	}
	watcher := &monitor.Monitor{Replay: m.replay, Light: m.light, Forget: m.forget, Signatures: m.signatures, NewOnly: m.hasLists()}
	watcher.Retain = m.hasLists() && (m.follow || m.every > 0)
	if err := m.readNames(cmd, watcher); err != nil {
		return err
	}
	unlock, err := m.lockPlace("monitor", "monitor-run")
	if err != nil {
		return err
	}
	defer unlock()
	store := m.store()
	watcher.Store = store
	if store != nil {
		store, watcher.Store = watch.SplitStore(store)
	}
	if watcher.Client, err = m.clientWith(store, nil); err != nil {
		return err
	}
	w, err := m.watch(cmd, watcher, channels)
	if err != nil {
		return err
	}
	err = w.Run(cmd.Context())
	switch {
	case w.Seen(monitor.Evidence):
		return exitError{statusCheated, errors.Join(errors.New("the authority has cheated"), err)}
	case w.Seen(monitor.Change):
		return exitError{statusChanged, errors.Join(errors.New("a watched name has changed"), err)}
	case w.Seen(monitor.Served):
		return exitError{statusChanged, errors.Join(errors.New("the DNS differs from the log"), err)}
	case w.Seen(monitor.Unexpected):
		return exitError{statusChanged, errors.Join(errors.New("a watched name is not as expected"), err)}
	}
	return err
}

func (m *monitorCommand) hasLists() bool { return m.lists.NamesFile != "" || m.lists.ExpectFile != "" }

// readNames also settles the folder for the state, which may depend on them.
func (m *monitorCommand) readNames(cmd *cobra.Command, watcher *monitor.Monitor) (err error) {
	switch {
	case !m.hasLists() && len(m.lists.Names) == 0:
		return errors.New("give a NAME to watch, --names or --expect")
	case m.hasLists() && m.state == "" && !m.replay:
		return errors.New("--names or --expect needs --state: without it, each change to the list would start afresh, and miss what has happened since the last run")
	}
	if watcher.Retain {
		watcher.Names, watcher.Expected, err = m.lists.ReadToRun(m.store())
		return err
	}
	watcher.Names, watcher.Expected, err = m.lists.Read()
	if err == nil && m.state == "" && !m.replay {
		m.state, err = m.defaultState(cmd, watcher.Names)
	}
	return err
}

func (m *monitorCommand) watch(cmd *cobra.Command, watcher *monitor.Monitor, channels []alert.Channel) (w *watch.Watch, err error) {
	if m.follow && m.every == 0 {
		m.every = time.Minute
	}
	out := &report{Writer: cmd.OutOrStdout()}
	w = &watch.Watch{
		Monitor: watcher, Lists: &m.lists, Every: max(m.every, 0), Follow: m.follow, AsResolver: !m.light, Heartbeat: m.heartbeat, Flush: out.flush,
		Complain: func(err error) { cmd.PrintErrln("halden:", err) },
		Print: func(e monitor.Event) {
			if out.err == nil && (e.Kind != monitor.Checked || m.verbose) {
				out.err = show(out, m.json, e)
			}
		},
	}
	if len(channels) > 0 || m.dns {
		w.Outbox, err = m.openOutbox(channels)
	}
	if err == nil && m.dns {
		w.CompareEvery = max(m.dnsEvery, time.Second)
		w.Checker, err = m.checker(watcher.Client)
	}
	if err == nil && m.http != "" {
		w.Listener, err = net.Listen("tcp", m.http)
	}
	return w, err
}

func (m *monitorCommand) openOutbox(channels []alert.Channel) (*alert.Outbox, error) {
	if m.state == "" {
		return nil, errors.New("alerts need --state, where they wait until they are delivered")
	}
	outbox, err := alert.Open(m.state, channels...)
	test := watch.TestAlert(m.testOnce)
	if err != nil || m.testOnce == "" || outbox.Has(test.ID) {
		return outbox, err
	}
	outbox.Add(test, nil) // if it cannot be saved it is still sent, and each pass says so
	return outbox, nil
}

// sendTestAlert uses a folder of its own, so a running monitor need not stop for it.
func sendTestAlert(cmd *cobra.Command, channels []alert.Channel) error {
	if len(channels) == 0 {
		return errors.New("--test needs --exec or --post")
	}
	folder, err := os.MkdirTemp("", "halden-test-alert-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	outbox, err := alert.Open(folder, channels...)
	if err == nil {
		err = outbox.Add(watch.TestAlert(folder), nil)
	}
	if err == nil {
		err = outbox.Flush(cmd.Context())
	}
	if err == nil {
		cmd.PrintErrln("The test alert is delivered. See that it has reached you.")
	}
	return err
}

func setupMonitor(m *setup.Machine) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "monitor [NAME...]",
		Short: "Start halden monitor, which alerts you when one of your names changes",
		Long: `Start a monitor that follows the log, and wait until it has delivered a test alert.
The lists are copied to /etc/halden, where you can edit them while it runs. A later
run replaces all the settings, and each list whose file it is given. A NAME is added.
No name is dropped without --forget. If a later run fails, the earlier settings stay.
docs/owners.md is the guide.`,
		Example: "  halden setup monitor bank.example --post https://chat.example/hooks/KEY --server https://nic.example --roster-id $ID",
	}
	var f watchingFlags
	f.addFlags(cmd, "127.0.0.1:9540", true)
	forget := cmd.Flags().Bool("forget", false, "stop watching the names that the lists leave out, now and whenever you edit them")
	trust := addTrustFlags(cmd)
	cmd.MarkFlagRequired("server")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := f.complete(args); err != nil {
			return err
		}
		if _, err := f.checker(nil); err != nil {
			return err
		}
		flags := []string{fmt.Sprint("--signatures=", f.signatures), fmt.Sprint("--dns=", f.dns), "--dns-every=" + f.dnsEvery.String(), "--lag=" + f.lag.String()}
		for _, server := range f.dnsServers {
			flags = append(flags, "--dns-server="+server)
		}
		return m.Monitor(cmd.Context(), setup.MonitorOptions{
			Trust: *trust, Lists: f.lists, Exec: f.exec, Post: f.post, Heartbeat: f.heartbeat, HTTP: f.http, Light: f.light, Forget: *forget, Flags: flags,
		})
	}
	return cmd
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
