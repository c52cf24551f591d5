// Package oldfolder reads what replicas of versions 5 and 6 kept beside their ledgers: a log of Raft, and the
// orders that they had witnesses keep. It writes nothing.
package oldfolder

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	logName, logFormat = "raft", "halden-raft/v1"
	// native is a bit of the vote on disk. Version 5 did not set it.
	native = 1 << 62
)

// files are those of a folder that only the old replica used.
var files = []string{logName + ".0", logName + ".1", "hearsay", "removed"}

// IsAmong reports whether a folder with those files has any that only the old replica used.
func IsAmong(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(files, name) })
}

// Remove deletes them. It first overwrites the log's older copy, which a crash between two removals could leave to pass for the newest.
func Remove(folder disk.FS) error {
	log, _, err := disk.OpenLog(folder, logName, 0)
	if log == nil {
		return err
	}
	err = log.Rewrite()
	log.Close()
	if err != nil {
		return err
	}
	for _, name := range files {
		if err := folder.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return folder.Sync()
}

// A Folder is what is worth keeping of the replicated log.
type Folder struct {
	// Progress ranks the folders of one group, as Raft would in an election.
	Progress uint64
	Last     uint64      // the last statement that it has issued
	Open     []Statement // those up to Last that are not known to be published
	Orders   *orders.Orders
	Rank     wire.Rank // of those among the witnesses' escrows
	// Unranked says that the orders were never offered to the witnesses, so the rank does not show which are newer.
	Unranked bool
	Changes  []wire.Change // those that may not be published, in order
	Average  wire.Average
}

type entry struct {
	term    uint64
	members bool
	data    []byte
}

// Read returns nil if the folder has no such log. Of a damaged one it takes what comes before the damage, which is no worse than an old disk.
// Refusals that are recent at that time bind for so many statements more.
func Read(fs disk.FS, now time.Time, binds uint64) (*Folder, error) {
	log, records, err := disk.OpenLog(fs, logName, 0)
	if log == nil {
		return nil, err
	}
	if log.Close(); len(records) == 0 {
		return nil, nil
	}
	f, err := parse(records, now, binds)
	if err != nil {
		return nil, fmt.Errorf("the replicated log of an earlier release: %w", err)
	}
	return f, nil
}

func parse(records [][]byte, now time.Time, binds uint64) (*Folder, error) {
	base, err := disk.Unseal(logFormat, records[0])
	if err != nil {
		return nil, err
	}
	var index, term uint64
	var members []core.Peer
	var image []byte
	err = wire.Unmarshal(base, coded(func(c *wire.Codec) {
		_, _, index, term = number(c), number(c), number(c), number(c)
		each(c, func() {
			if _, name, _ := number(c), core.Peer(text(c)), number(c); !slices.Contains(members, name) {
				members = append(members, name)
			}
		})
		image = text(c)
	}))
	st := newState()
	if err == nil && len(image) > 0 {
		if image, err = disk.Unseal(stateFormat, image); err == nil {
			err = wire.Unmarshal(image, coded(st.restore))
		}
	}
	if err != nil {
		return nil, err
	}
	entries, unranked, err := readEntries(records[1:], index)
	// An entry that is not known to be committed may have been, and is at worst a request that nobody was told the end of.
	for _, e := range entries {
		if term = e.term; err == nil && !e.members && len(e.data) > 0 {
			err = st.apply(e.data, false)
		}
	}
	if len(st.Replicas) == 0 {
		st.Replicas = members
	}
	f := &Folder{Progress: term<<40 | (index+uint64(len(entries)))&(1<<40-1), Last: st.last(), Open: st.open, Unranked: unranked, Changes: st.unpublished(), Average: st.average}
	f.Orders, f.Rank = st.result(now, st.last()+binds)
	return f, err
}

// readEntries returns those after an index. A record's entries replace any from the same index on.
func readEntries(records [][]byte, index uint64) (entries []entry, unranked bool, err error) {
	for _, record := range records {
		var first uint64
		var more []entry
		if err := wire.Unmarshal(record, coded(func(c *wire.Codec) {
			_, vote, _ := number(c), number(c), number(c)
			first, unranked = number(c), vote&native == 0
			each(c, func() { more = append(more, entry{number(c), number(c) == 1, text(c)}) })
		})); err != nil {
			return nil, false, err
		}
		if len(more) == 0 {
			continue
		}
		if first <= index || first > index+uint64(len(entries))+1 {
			return nil, false, fmt.Errorf("entry %d is out of place", first)
		}
		entries = append(entries[:first-index-1], more...)
	}
	return entries, unranked, nil
}

// Escrowed reads the orders that witnesses keep for a leader of version 6. Refusals that are recent at that time bind until a number.
func Escrowed(entries [][]byte, now time.Time, until uint64) (*orders.Orders, error) {
	st := newState()
	for _, entry := range entries {
		if err := st.apply(entry, true); err != nil {
			return nil, err
		}
	}
	o, _ := st.result(now, until)
	return o, nil
}
