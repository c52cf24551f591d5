package witness

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	evidenceFormat = "halden-evidence-file/v1"
	evidencePrefix = "evidence-"

	// maxOfKind bounds the evidence of one kind. One is proof enough, and an
	// authority can make as many as it likes.
	maxOfKind = 8
)

// An archive keeps evidence: of each kind the earliest and the latest few, and
// one for each number. What it keeps does not depend on the order of arrival, so
// witnesses that pass everything on come to agree, and fall silent.
type archive struct {
	fsys        disk.FS
	exhibits    []*exhibit // by number, then kind
	fingerprint uint64     // of the exhibits that fit in a message
	public      atomic.Pointer[[]*cosign.Evidence]
}

type exhibit struct {
	*cosign.Evidence
	text  []byte
	saved bool
}

func (x *exhibit) file() string { return fmt.Sprintf("%s%s-%d", evidencePrefix, x.Kind, x.Number) }

func (x *exhibit) large() bool { return len(x.text) > wire.MaxEvidence }

func openArchive(fsys disk.FS, files []string, log *slog.Logger) *archive {
	a := &archive{fsys: fsys}
	a.public.Store(new([]*cosign.Evidence))
	for _, file := range files {
		if !strings.HasPrefix(file, evidencePrefix) || strings.HasSuffix(file, ".new") {
			continue
		}
		if e, text, err := readEvidence(fsys, file); err != nil {
			log.Warn("skipping a file of evidence", "file", file, "because", err)
		} else if a.wants(e.Kind, e.Number) {
			a.add(e, text)
		}
	}
	for _, x := range a.exhibits {
		x.saved = true
	}
	return a
}

func readEvidence(fsys disk.FS, file string) (*cosign.Evidence, []byte, error) {
	sealed, err := disk.ReadFile(fsys, file)
	if err != nil {
		return nil, nil, err
	}
	text, err := disk.Unseal(evidenceFormat, sealed)
	if err != nil {
		return nil, nil, err
	}
	e, err := cosign.ParseEvidence(text)
	return e, text, err
}

func (a *archive) ofKind(kind cosign.EvidenceKind) []*exhibit {
	return slices.DeleteFunc(slices.Clone(a.exhibits), func(x *exhibit) bool { return x.Kind != kind })
}

// wants reports whether the archive would keep evidence of that kind and number.
func (a *archive) wants(kind cosign.EvidenceKind, number uint64) bool {
	same := a.ofKind(kind)
	if slices.ContainsFunc(same, func(x *exhibit) bool { return x.Number == number }) {
		return false
	}
	return len(same) < maxOfKind || number < same[0].Number || number > same[1].Number
}

// add keeps evidence that the archive wants, unless it would be a second large one.
func (a *archive) add(e *cosign.Evidence, text []byte) bool {
	x := &exhibit{Evidence: e, text: text}
	if x.large() && slices.ContainsFunc(a.exhibits, (*exhibit).large) {
		return false
	}
	a.exhibits = append(a.exhibits, x)
	slices.SortFunc(a.exhibits, func(x, y *exhibit) int {
		return cmp.Or(cmp.Compare(x.Number, y.Number), cmp.Compare(x.Kind, y.Kind))
	})
	if same := a.ofKind(e.Kind); len(same) > maxOfKind {
		a.fsys.Remove(same[1].file()) // if this fails, the next start drops it again
		a.exhibits = slices.DeleteFunc(a.exhibits, func(x *exhibit) bool { return x == same[1] })
	}
	var public []*cosign.Evidence
	a.fingerprint = 0
	for _, x := range a.exhibits {
		public = append(public, x.Evidence)
		if !x.large() {
			h := fnv.New64a()
			h.Write([]byte(x.file()))
			a.fingerprint += h.Sum64()
		}
	}
	a.public.Store(&public)
	return true
}

// save writes what is new. It is left for a quiet moment, and tried again if it
// fails: peers hold the same evidence, so little is at stake meanwhile.
func (a *archive) save() {
	for _, x := range a.exhibits {
		if !x.saved {
			x.saved = disk.WriteFile(a.fsys, x.file(), disk.Seal(evidenceFormat, x.text)) == nil
		}
	}
}

func (a *archive) all() []*cosign.Evidence { return *a.public.Load() }

// sendable returns the texts that fit in a message, by number.
func (a *archive) sendable() (texts [][]byte) {
	for _, x := range a.exhibits {
		if !x.large() {
			texts = append(texts, x.text)
		}
	}
	return texts
}
