package witness

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/acceptor"
	"halden.example/halden/internal/protocol/witness/notices"
	"halden.example/halden/internal/store/disk"
)

// The functions in this file are for a witness that is not running.

// Create makes the first signing record of the named witness. Only key
// generation may call it, for it says that the key has never signed anything.
// Without a key, as in a test, the record is of the one with which it is first used.
func Create(fsys disk.FS, name string, key ...cosign.PublicKey) error {
	r := newRecord(recordHeader{Name: name})
	r.owner.Keys = key
	return install(fsys, r, new(acceptor.Contents), nil)
}

// CreateSettled is [Create] for the simulator, whose logs may begin before their witnesses start. It says
// that the key has signed nothing but the published statements up to that number, which the folder holds.
func CreateSettled(fsys disk.FS, name string, settled uint64) error {
	return install(fsys, newRecord(recordHeader{Name: name, Settled: settled}), new(acceptor.Contents), nil)
}

// install puts r in a folder that has no record in use, after its acceptor and its notices.
func install(fsys disk.FS, r *record, contents *acceptor.Contents, ofPeers notices.File) error {
	old, err := openRecord(fsys)
	if old == nil {
		return err
	}
	defer old.log.Close()
	if err == nil && !old.Exported {
		return fmt.Errorf("the data folder already has a signing record, of witness %q: choose an empty folder", old.Name)
	}
	if err := acceptor.Write(fsys, contents); err != nil {
		return err
	}
	if len(ofPeers) > 0 {
		if err := ofPeers.Write(fsys); err != nil {
			return err
		}
	}
	if r.owner.Origin != "" {
		if err := acceptor.RenewRestoreMarkers(fsys); err != nil {
			return err
		}
	}
	r.fsys = fsys
	r.log = old.log
	r.savedOwner = old.savedOwner
	if err := r.saveOwner(); err != nil {
		return err
	}
	return r.save()
}

// amend changes the signing record on disk.
func amend(fsys disk.FS, change func(*record) error) error {
	r, err := openRecord(fsys)
	if r == nil {
		return err
	}
	defer r.log.Close()
	if err := change(r); err != nil {
		return err
	}
	return r.save()
}

// IsBlank reports whether a folder is empty, or has only a record that has sat out and signed nothing since, as after a start from an empty folder.
// One that has lost its record, and kept its promise or its log, is not.
func IsBlank(fsys disk.FS) (bool, error) {
	names, err := fsys.List()
	if err != nil {
		return false, err
	}
	r, err := openRecord(fsys)
	if r == nil {
		return false, err
	}
	if errors.Is(err, errNoRecord) {
		isKept := func(name string) bool {
			return strings.HasPrefix(name, acceptor.PromiseName) || strings.HasPrefix(name, "ledger.")
		}
		return !slices.ContainsFunc(names, isKept), r.log.Close()
	}
	hasSatOut := r.SittingOut || r.Barred > 0
	return hasSatOut && r.reach() <= r.Barred && !r.Exported, r.log.Close()
}

// A Summary is what a folder's files say of its signing record, taken at their word.
type Summary struct {
	// Anonymous says that there is a record which names no key, and which no start or command has dealt with.
	Anonymous bool
	// SittingOut says that the record waits for the log to go on.
	SittingOut bool
	// Whole says that nothing in the folder shows a loss: of votes, drafts, orders or the promise.
	Whole bool
}

// Summarize reads a folder.
func Summarize(fsys disk.FS) (Summary, error) {
	r, _, err := readRecord(fsys)
	if r == nil {
		return Summary{}, err
	}
	defer r.log.Close()
	if errors.Is(err, errNoRecord) {
		return Summary{}, nil
	}
	s := Summary{SittingOut: r.SittingOut}
	s.Anonymous = r.savedOwner == nil || len(r.owner.Keys) == 0 && !r.forgets()
	if r.SittingOut || r.Barred > r.reach() || r.Exported {
		return s, nil
	}
	contents, err := acceptor.Read(fsys)
	s.Whole = contents != nil && !contents.IsForgetful()
	return s, err
}

// OweSitOut is [DeclareRestore], but a record that was exported stays so.
func OweSitOut(fsys disk.FS) error {
	return amend(fsys, func(r *record) error {
		r.sitOut()
		return nil
	})
}

// DeclareRestore says that the folder was restored from a backup, and so may
// have forgotten signatures. The witness will sit out as if its disk were empty.
func DeclareRestore(fsys disk.FS) error {
	return amend(fsys, func(r *record) error {
		r.SittingOut, r.Exported = true, false
		return nil
	})
}

// AcceptCopy spares the folder the sit-out that it owes only for being a copy. It is for a
// network on one machine that has been copied whole, and of which no other part remembers more.
func AcceptCopy(fsys disk.FS) error {
	return amend(fsys, func(r *record) error {
		if r.restored || r.isImage() {
			r.spare(0)
		}
		if neverUsed(r) && r.owner.Incarnation.Nonce == 0 {
			r.owner.Incarnation, r.owner.Unannounced = wire.Incarnation{}, false
		}
		return acceptor.RenewRestoreMarkers(fsys)
	})
}

// EndSitOut lets a witness that has lost its memory sign again, without waiting
// for the log to move on. It is for when so many are sitting out that the log
// cannot. The operator takes the risk that the authority has equivocated and no
// sampled peer saw it. Certificates that show what it forgot begin no new sit-out.
// It also keeps drafts and orders again, and answers claims.
func EndSitOut(fsys disk.FS) error {
	a, err := acceptor.Open(core.Env{}, disk.Mirrored{FS: fsys}, nil)
	if err != nil {
		return err
	}
	defer a.Close()
	return amend(fsys, func(r *record) error {
		old, err := acceptorMayBeOld(fsys, &r.owner)
		if err != nil {
			return err
		}
		if !r.SittingOut && r.Barred == 0 && !r.inDoubt() && !a.IsForgetful() && !old {
			return errors.New("this witness is not sitting out")
		}
		if err := a.AcceptLoss(); err != nil {
			return err
		}
		r.SittingOut = false
		r.Barred = 0
		r.BarredBy = 0
		r.Excused = untilItSigns
		r.owner.Unless = 0
		return nil
	})
}

const exportFormat = "halden-signing-record-export/v2"

// An export is a signing record as one file.
type export struct {
	record   acceptor.Entries
	acceptor acceptor.Contents
	owner    owner
	notices  notices.File // of its peers
}

func (e *export) Code(c *wire.Codec) {
	e.record.Code(c)
	for i := range e.acceptor {
		e.acceptor[i].Code(c)
	}
	e.owner.Code(c)
	if c.More(len(e.notices) > 0) {
		e.notices.Code(c)
	}
}

// Export returns the signing record and the acceptor as a file for [Import]. The witness will
// not start from this folder again, for two copies could sign two statements.
//
// Export can be repeated, but nothing here shows whether the first file was lost or
// was used. So the second is a backup, and whoever imports it sits out.
func Export(fsys disk.FS) ([]byte, error) {
	var file inMemory
	err := ExportTo(fsys, &file)
	return file, err
}

// An ExportFile takes an export. It gets the bytes only once the record is marked, or a crash could leave two that may sign.
type ExportFile interface {
	// TakeRoom comes before the mark, and Fill after it.
	TakeRoom(size int) error
	Fill(export []byte) error
	// Destroy returns nil only if nothing that was given to Fill can ever be read.
	Destroy() error
}

type inMemory []byte

func (m *inMemory) TakeRoom(int) error       { return nil }
func (m *inMemory) Fill(export []byte) error { *m = export; return nil }
func (m *inMemory) Destroy() error           { return nil }

// ExportTo is [Export]. If the file fails, that is destroyed, and the folder is not retired.
func ExportTo(fsys disk.FS, to ExportFile) error {
	r, err := openRecord(fsys)
	if r != nil {
		defer r.log.Close()
	}
	if err != nil {
		return err
	}
	contents, err := readAcceptor(fsys, &r.owner)
	if err != nil {
		return err
	}
	before := r.recordHeader
	r.SittingOut, r.Exported = r.SittingOut || r.Exported, false
	ofPeers, err := notices.Read(fsys)
	if err != nil {
		return err
	}
	heir := r.owner
	heir.renew() // which also has every field of the owner written, before the notices
	file := disk.Seal(exportFormat, wire.Marshal(&export{r.entries(), *cmp.Or(contents, acceptor.Lost()), heir, ofPeers}))
	if err := to.TakeRoom(len(file)); err != nil {
		return err
	}
	r.Exported = true
	err = r.save()
	if err == nil {
		err = to.Fill(file)
	}
	if err == nil {
		return nil
	}
	if undestroyed := to.Destroy(); undestroyed != nil {
		return errors.Join(err, undestroyed)
	}
	r.recordHeader = before
	return errors.Join(err, r.save())
}

// readAcceptor returns nil if any of it is damaged or may be old.
func readAcceptor(fsys disk.FS, o *owner) (*acceptor.Contents, error) {
	old, err := acceptorMayBeOld(fsys, o)
	if old || err != nil {
		return nil, err
	}
	return acceptor.Read(fsys)
}

// Import puts an exported signing record in a folder that has none. The file or a copy may have
// been imported before, so the witness sits out if the log has gone on since the export, or a peer has a notice of that.
func Import(fsys disk.FS, file []byte) error {
	r, e, err := parseExport(file)
	if err != nil {
		return err
	}
	// A record that comes back no further on than it left may be a copy of one that has been in use.
	if left, err := openRecord(fsys); left != nil {
		r.SittingOut = r.SittingOut || err == nil && r.reach() <= left.reach()
		left.log.Close()
	}
	r.doubtMildly()
	r.owner.renew()
	return install(fsys, r, &e.acceptor, e.notices)
}

// CheckExport returns an error if a file for [Import] is known to be of another witness, key or log.
func CheckExport(file []byte, name string, key cosign.PublicKey, origin string) error {
	r, _, err := parseExport(file)
	if err != nil {
		return err
	}
	if err := r.belongsTo(name, origin); err != nil || !ofAnotherKey(&r.owner, key) {
		return err
	}
	return errors.New("the signing record is that of another key")
}

func parseExport(file []byte) (r *record, e *export, _ error) {
	e = &export{notices: notices.File{}}
	data, err := disk.Unseal(exportFormat, file)
	if err == nil {
		err = wire.Unmarshal(data, e)
	}
	if err == nil {
		r, err = parseRecord(e.record)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("not a whole exported signing record: %w", err)
	}
	r.owner = e.owner
	return r, e, nil
}
