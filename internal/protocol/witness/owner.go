package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const ownerName, ownerFormat = recordName + "-owner", "halden-record-owner/v1"

// An owner says whose a signing record is. It has a file of its own, beside the record.
type owner struct {
	// Keys are those of which the record has every signature. None is ever dropped.
	Keys []cosign.PublicKey
	// Origin is that of the log. It is set at the first start, once each of the acceptor's logs has a mark.
	Origin string
	// Unless, if not 0, says that the record is the newest unless the log has reached that number: see [vouchedUnless].
	Unless uint64
	// Mild says that the files are most likely the newest, as after an import: see [heardEnough].
	Mild bool

	// Incarnation is the record's: see incarnation.go. Unannounced says that too few peers know of it.
	Incarnation wire.Incarnation
	Unannounced bool
}

func (o *owner) Code(c *wire.Codec) {
	wire.List(c, &o.Keys, math.MaxInt, func(key *cosign.PublicKey) { c.Fixed(key[:]) })
	c.String(&o.Origin, math.MaxInt)
	wire.Number(c, &o.Unless)
	if c.More(o.Mild && o.Unless != 0 || o.Incarnation.Number != 0) {
		c.Bool(&o.Mild)
		if c.More(o.Incarnation.Number != 0) {
			o.Incarnation.Code(c)
			c.Bool(&o.Unannounced)
		}
	}
}

// readOwner returns nil if the folder has none.
func readOwner(fsys disk.FS) (*owner, error) {
	sealed, err := disk.ReadFile(fsys, ownerName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := disk.Unseal(ownerFormat, sealed)
	if o := new(owner); err == nil {
		return o, wire.Unmarshal(data, o)
	}
	return nil, fmt.Errorf("%s: %w", ownerName, err)
}

func writeOwner(fsys disk.FS, o *owner) error {
	return disk.WriteFile(fsys, ownerName, disk.Seal(ownerFormat, wire.Marshal(o)))
}

// saveOwner returns nil only if the record's owner is on disk, and its incarnation in the mirror.
func (r *record) saveOwner() error {
	if err := r.saveOwnerOnDisk(); err != nil || r.mirrorFolder == nil || r.blank || r.mirrored == r.owner.Incarnation {
		return err
	}
	r.mirrored = wire.Incarnation{Nonce: 1} // a write that fails may have happened
	err := writeOwner(r.mirrorFolder, &owner{Incarnation: r.owner.Incarnation})
	if err == nil {
		r.mirrored = r.owner.Incarnation
	}
	return mirrorError(err)
}

func (r *record) saveOwnerOnDisk() error {
	data := wire.Marshal(&r.owner)
	if slices.Equal(data, r.savedOwner) {
		return nil
	}
	r.savedOwner = []byte{} // a write that fails may have happened
	err := writeOwner(r.fsys, &r.owner)
	if err == nil {
		r.savedOwner = data
	}
	return err
}

// origin returns that of the record's log, or "" if nothing shows it.
func (r *record) origin() string {
	if len(r.votes) > 0 {
		return r.votes[0].Stamp.Origin
	}
	return r.owner.Origin
}

// belongsTo returns an error if the record is known to be of another witness or log.
func (r *record) belongsTo(name, origin string) error {
	if r.Name != "" && r.Name != name {
		return fmt.Errorf("the signing record is that of witness %q, not of %q", r.Name, name)
	}
	if own := r.origin(); own != "" && own != origin {
		return fmt.Errorf("the signing record is of the log %q, not of %q", own, origin)
	}
	return nil
}

// keys returns the witness's key, and then any next one. The simulator's signers have none.
func (c *Config) keys() (keys []cosign.PublicKey) {
	if key, ok := c.Signer.(*cosign.SecretKey); ok {
		keys = append(keys, key.PublicKey())
		if c.NextSigner != nil {
			keys = append(keys, c.NextSigner.PublicKey())
		}
	}
	return keys
}
