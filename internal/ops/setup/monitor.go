package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/watch"
	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// MonitorOptions say what a monitor watches, and how it tells its owner.
type MonitorOptions struct {
	Trust                 Trust
	Lists                 watch.Lists // a file replaces the machine's, and names are added to that
	Exec, Post, Heartbeat string
	HTTP                  string
	Light, Forget         bool
	Flags                 []string // the others for "halden monitor"
}

const (
	monitorNames  = resolverDir + "/monitor-names.txt"
	monitorExpect = resolverDir + "/monitor-expect.zone"
	monitorEnv    = resolverDir + "/monitor.env"
	monitorState  = "/var/lib/halden-monitor"
)

// Monitor starts "halden monitor", and waits until that has checked the log and delivered a test alert.
func (m Machine) Monitor(ctx context.Context, o MonitorOptions) error {
	own, err := ownAddress(o.HTTP)
	if err != nil {
		return err
	}
	err = m.checkChannels(&o)
	if err != nil {
		return err
	}
	lists, names, err := m.monitorLists(o)
	if err != nil {
		return err
	}
	settings, err := monitorSettings(o, lists)
	if err != nil {
		return err
	}
	roster, reader, err := o.Trust.client(ctx)
	if err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, timeout/4)
	defer cancel()
	err = m.checkMonitorNames(o, names, monitor.AskApex(asking, reader))
	if err != nil {
		return err
	}
	err = m.pinForReader(resolverDir+"/monitor-roster.txt", roster)
	if err != nil {
		return err
	}
	for path, text := range lists {
		err := config.WritePublic(m.path(path), text)
		if err != nil {
			return err
		}
		m.say("The monitor reads %s again whenever you edit it.", path)
	}
	return m.startMonitor(ctx, m.path(monitorEnv), settings, fmt.Sprintf("http://%v/readyz", own))
}

// startMonitor goes back to the earlier settings, if there are any, unless the monitor gets well with the new ones.
func (m Machine) startMonitor(ctx context.Context, path string, settings []byte, readyz string) error {
	earlier, _ := os.ReadFile(path)
	err := config.WritePrivate(path, settings)
	if err != nil {
		return err
	}
	err = m.start(ctx, "monitor", readyz, "watching")
	if err == nil && m.Root == "" {
		m.say("It has delivered a test alert. See that it has reached you, and check your names' records in: journalctl -u halden-monitor")
	}
	if err == nil || len(earlier) == 0 {
		return err
	}
	unrestored := config.WritePrivate(path, earlier)
	if unrestored == nil {
		unrestored = m.run("systemctl", "restart", "halden-monitor")
	}
	if unrestored != nil {
		return errors.Join(err, fmt.Errorf("putting the earlier settings back: %w", unrestored))
	}
	return fmt.Errorf("%w\nThe monitor runs with its earlier settings again", err)
}

// checkMonitorNames refuses what would leave a name unwatched, before anything is changed. The apex may be "".
func (m Machine) checkMonitorNames(o MonitorOptions, names []snapshot.Name, apex snapshot.Name) error {
	err := monitor.CheckInZone(names, apex)
	if err != nil {
		return err
	}
	watched, light, err := monitor.Stored(client.Folder(m.path(monitorState)))
	if err == nil && light != o.Light {
		advice := map[bool]string{true: "is a light one: give --light", false: "keeps the whole zone: leave out --light"}[light]
		return fmt.Errorf("this machine's monitor %s\nTo switch, stop halden-monitor, remove %s/monitor, and run this again. Changes in between are not reported", advice, monitorState)
	}
	// The lists may have names that the monitor has yet to store. If they cannot be read, this run may be their repair.
	own := m.withOwnLists(watch.Lists{})
	listed, _, _ := own.Read()
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(watched, listed))))
	left := monitor.NewList(names, nil).LeavesOut(all, apex)
	switch {
	case len(left) == 0:
	case o.Forget:
		m.say("No longer watching %s", monitor.Several(left))
	default:
		return fmt.Errorf("the monitor watches names that these lists leave out: %s\n"+
			"Add them, or leave out --names and --expect to keep the lists in %s. To stop watching them, give --forget", monitor.Several(left), resolverDir)
	}
	return nil
}

// checkChannels also makes the program's path absolute.
func (m Machine) checkChannels(o *MonitorOptions) (err error) {
	if o.Exec == "" && o.Post == "" {
		return errors.New("give --exec or --post, or nobody would hear of a change")
	}
	if o.Post != "" {
		err = alert.CheckURL("--post", o.Post)
	}
	if o.Heartbeat != "" {
		err = errors.Join(err, alert.CheckURL("--heartbeat", o.Heartbeat))
	}
	if err != nil || o.Exec == "" {
		return err
	}
	o.Exec, err = filepath.Abs(o.Exec)
	if err != nil {
		return err
	}
	for _, hidden := range []string{"/home/", "/root/", "/tmp/", "/var/tmp/"} {
		if strings.HasPrefix(o.Exec, hidden) {
			return fmt.Errorf("the monitor's unit cannot see %s: put the program in /usr/local/bin", hidden)
		}
	}
	_, err = alert.Program(m.path(o.Exec))
	return err
}

// withOwnLists adds the machine's files where l has none.
func (m Machine) withOwnLists(l watch.Lists) watch.Lists {
	if l.NamesFile == "" && exists(m.path(monitorNames)) {
		l.NamesFile = m.path(monitorNames)
	}
	if l.ExpectFile == "" && exists(m.path(monitorExpect)) {
		l.ExpectFile = m.path(monitorExpect)
	}
	return l
}

// monitorLists returns the text of each list, by its path on the machine, and all their names.
func (m Machine) monitorLists(o MonitorOptions) (map[string][]byte, []snapshot.Name, error) {
	l := m.withOwnLists(o.Lists)
	names, _, err := l.Read()
	switch {
	case err != nil:
		return nil, nil, err
	case len(names) == 0:
		return nil, nil, errors.New("give a NAME to watch, --names or --expect")
	case o.Light && len(names) > monitor.MaxLightNames:
		return nil, nil, fmt.Errorf("a light monitor watches at most %d names: leave out --light", monitor.MaxLightNames)
	}
	lists := map[string][]byte{}
	for path, source := range map[string]string{monitorNames: l.NamesFile, monitorExpect: l.ExpectFile} {
		if source != "" {
			lists[path], err = userfile.Text(source, monitor.MaxList)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	for _, name := range l.Names {
		line := monitor.Spell(name) + "\n"
		if !strings.Contains("\n"+string(lists[monitorNames]), "\n"+line) {
			lists[monitorNames] = append(lists[monitorNames], line...)
		}
	}
	return lists, names, nil
}

// monitorSettings returns the unit's file of variables. Single quotes keep each value as it is.
func monitorSettings(o MonitorOptions, lists map[string][]byte) (settings []byte, _ error) {
	options := o.Flags
	for _, option := range []struct {
		text  string
		given bool
	}{
		{"--names=" + monitorNames, lists[monitorNames] != nil},
		{"--expect=" + monitorExpect, lists[monitorExpect] != nil},
		{"--light", o.Light},
		{"--forget", o.Forget},
	} {
		if option.given {
			options = append(options, option.text)
		}
	}
	for _, v := range [][2]string{
		{"SERVERS", strings.Join(o.Trust.Servers, ",")}, {"HTTP", o.HTTP}, {"OPTIONS", strings.Join(options, " ")},
		{"PROGRAM", o.Exec}, {alert.PostVariable, o.Post}, {alert.HeartbeatVariable, o.Heartbeat},
		{"SET_UP", time.Now().UTC().Format(time.RFC3339Nano)},
	} {
		if strings.ContainsAny(v[1], "'\r\n") {
			return nil, errors.New("a URL or a path has a line break or an apostrophe: in a URL, write %27 for the apostrophe")
		}
		settings = fmt.Appendf(settings, "%s='%s'\n", v[0], v[1])
	}
	return settings, nil
}
