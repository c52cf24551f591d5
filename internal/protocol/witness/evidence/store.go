package evidence

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	fileFormat = "halden-evidence-file/v1"

	// FilePrefix begins the name of each file of evidence.
	FilePrefix = "evidence-"

	// MaxOfKind bounds the evidence of one offence. One is proof enough, and an
	// authority can make as many as it likes.
	MaxOfKind = 8
)

// An offence is what some evidence proves. More of one offence never displaces the proof of another.
type offence struct {
	key  string // the authority's, as a roster has it
	kind cosign.EvidenceKind
}

// A store keeps evidence: of each offence the earliest and the latest few, and
// one for each number. What it keeps does not depend on the order of arrival, so
// witnesses that pass everything on come to agree, and fall silent.
type store struct {
	fsys        disk.FS
	mirror      disk.FS                            // see [Config]; may be nil
	kept        []*stored                          // by number, then kind
	fingerprint uint64                             // of those that fit in a message
	public      atomic.Pointer[[]*cosign.Evidence] // a copy of kept, for other threads
}

type stored struct {
	*cosign.Evidence
	key      string // that it accuses
	name     string // of its file
	text     []byte // its encoding
	saved    bool   // its file has been written
	reserved bool   // until then, it is durable in the folder's reserve
	mirrored bool   // failing that, it is in the mirror's, which outlasts the process
}

func (x *stored) offence() offence { return offence{x.key, x.Kind} }

// title is the same at every witness. It is the name of the file, unless evidence against another key has taken that.
func (x *stored) title() string {
	return fmt.Sprintf("%s%s-%d", FilePrefix, x.Kind, x.Number)
}

func (x *stored) large() bool { return len(x.text) > wire.MaxEvidence }

func (x *stored) message() wire.Message {
	if x.IsAgainstLater() {
		return &wire.EvidenceAgainstLater{Evidence: wire.Evidence{Text: x.text}}
	}
	return &wire.Evidence{Text: x.text}
}

func openStore(fsys, mirror disk.FS, files []string, accused func(*cosign.Evidence) *cosign.Roster, log *slog.Logger) *store {
	s := &store{fsys: fsys, mirror: mirror}
	s.public.Store(new([]*cosign.Evidence))
	for _, file := range files {
		if !strings.HasPrefix(file, FilePrefix) || strings.HasSuffix(file, ".new") {
			continue
		}
		if e, text, err := readFile(fsys, file); err != nil {
			log.Warn("skipping a file of evidence", "file", file, "because", err)
		} else {
			s.add(&stored{Evidence: e, key: accused(e).Authority, name: file, text: text, saved: true})
		}
	}
	// A process that was killed before its sync can leave names that a power cut would still take.
	if len(s.kept) > 0 && fsys.Sync() != nil {
		for _, x := range s.kept {
			x.saved = false
		}
	}
	texts, _ := disk.Reserved(fsys) // the caller watches for reads that fail
	if mirror != nil {
		mirrored, err := disk.Reserved(mirror)
		texts = append(texts, mirrored...)
		if err != nil {
			log.Warn("cannot read the evidence in the mirror", "because", err)
		}
	}
	for _, text := range texts {
		if e, err := cosign.ParseEvidence(text); err == nil {
			s.add(&stored{Evidence: e, key: accused(e).Authority, text: text})
		}
	}
	return s
}

func readFile(fsys disk.FS, file string) (*cosign.Evidence, []byte, error) {
	sealed, err := disk.ReadFile(fsys, file)
	if err != nil {
		return nil, nil, err
	}
	text, err := disk.Unseal(fileFormat, sealed)
	if err != nil {
		return nil, nil, err
	}
	e, err := cosign.ParseEvidence(text)
	return e, text, err
}

func (s *store) of(c offence) []*stored {
	return slices.DeleteFunc(slices.Clone(s.kept), func(x *stored) bool { return x.offence() != c })
}

// wants reports whether the store would keep evidence of that offence and number.
func (s *store) wants(c offence, number uint64) bool {
	same := s.of(c)
	if slices.ContainsFunc(same, func(x *stored) bool { return x.Number == number }) {
		return false
	}
	return len(same) < MaxOfKind || number < same[0].Number || number > same[1].Number
}

// add keeps evidence if the store wants it, unless it would be a second large one against its key.
// It is written before anyone can see it, and before it displaces any other.
func (s *store) add(x *stored) bool {
	if !s.wants(x.offence(), x.Number) || x.large() && slices.ContainsFunc(s.kept, func(o *stored) bool { return o.large() && o.key == x.key }) {
		return false
	}
	x.name = cmp.Or(x.name, x.title())
	for slices.ContainsFunc(s.kept, func(o *stored) bool { return o.name == x.name }) {
		x.name += "+"
	}
	s.kept = append(s.kept, x)
	s.save()
	slices.SortFunc(s.kept, func(x, y *stored) int {
		return cmp.Or(cmp.Compare(x.Number, y.Number), cmp.Compare(x.Kind, y.Kind))
	})
	if same := s.of(x.offence()); len(same) > MaxOfKind {
		s.fsys.Remove(same[1].name) // if this fails, the next start drops it again
		s.kept = slices.DeleteFunc(s.kept, func(x *stored) bool { return x == same[1] })
	}
	core.Assert(len(s.of(x.offence())) <= MaxOfKind, "the evidence of one offence is bounded")
	var public []*cosign.Evidence
	s.fingerprint = 0
	for _, x := range s.kept {
		public = append(public, x.Evidence)
		if !x.large() {
			h := fnv.New64a()
			h.Write([]byte(x.title()))
			s.fingerprint += h.Sum64()
		}
	}
	s.public.Store(&public)
	return true
}

// save writes what is new. What the disk refuses goes into the reserve, or else the mirror, and the chores
// try again. If all fail, the evidence is served and passed on all the same, for then only others can keep it.
func (s *store) save() (failure error) {
	for _, x := range s.kept {
		if !x.saved {
			err := disk.WriteFile(s.fsys, x.name, disk.Seal(fileFormat, x.text))
			x.saved, failure = err == nil, cmp.Or(failure, err)
		}
		if !x.saved && !x.reserved {
			x.reserved = disk.AddToReserve(s.fsys, x.text) == nil
		}
		if !x.saved && !x.reserved && !x.mirrored && s.mirror != nil {
			x.mirrored = disk.MakeReserve(s.mirror) == nil && disk.AddToReserve(s.mirror, x.text) == nil
		}
	}
	return failure
}

// sendable returns those that fit in a message, by number.
func (s *store) sendable() (messages []wire.Message) {
	for _, x := range s.kept {
		if !x.large() {
			messages = append(messages, x.message())
		}
	}
	return messages
}
