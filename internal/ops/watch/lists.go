package watch

import (
	"fmt"
	"os"
	"slices"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/snapshot"
)

// Lists say what to watch. Either file may be "".
type Lists struct {
	Names                 []snapshot.Name
	NamesFile, ExpectFile string

	read   string // the state of the files when they were last read
	unread error  // why [Lists.ReadToRun] has not used them
}

// Add takes names as people type them.
func (l *Lists) Add(texts []string) error {
	for _, text := range texts {
		name, err := monitor.ParseName(text)
		if err != nil {
			return err
		}
		l.Names = append(l.Names, name)
	}
	return nil
}

// Read returns all the names, each once, and the records that are expected of some.
func (l *Lists) Read() (names []snapshot.Name, expected monitor.Expected, err error) {
	l.read = l.state()
	if l.NamesFile != "" {
		names, err = monitor.ReadNames(l.NamesFile)
		if err != nil {
			return nil, nil, err
		}
	}
	if l.ExpectFile != "" {
		expected, err = monitor.ReadExpected(l.ExpectFile)
		if err != nil {
			return nil, nil, err
		}
	}
	seen := make(map[snapshot.Name]bool, len(names))
	for _, name := range slices.Concat(names, l.Names, expected.Names()) {
		if !seen[name] {
			names = append(names[:len(seen)], name)
			seen[name] = true
		}
	}
	return names, expected, nil
}

// ReadToRun is [Lists.Read] for a monitor that keeps running, and will read the files again. If they cannot be
// read, as when one is half written, it returns the names that a store's place is for. The watch then tells the owner.
func (l *Lists) ReadToRun(store client.Store) ([]snapshot.Name, monitor.Expected, error) {
	names, expected, unread := l.Read()
	if unread == nil || store == nil {
		return names, expected, unread
	}
	names, _, err := monitor.Stored(store)
	if err != nil || len(names) == 0 {
		return nil, nil, unread
	}
	l.unread = unread
	return names, nil, nil
}

// state changes whenever one of the files does.
func (l *Lists) state() (state string) {
	for _, path := range []string{l.NamesFile, l.ExpectFile} {
		info, err := os.Stat(path)
		if err == nil && info.Mode().IsRegular() {
			state += fmt.Sprint(info.Size(), info.ModTime().UnixNano(), info.Mode())
		}
		state += "\n"
	}
	return state
}
