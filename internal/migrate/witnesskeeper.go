package migrate

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math"
	"slices"
	"strings"

	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// What a witness keeps for a leader of version 6 has formats of its own. The next leader may need it, so it is rewritten.
const (
	draftsName, draftsSize = "drafts", 32 << 10

	escrowV1, escrowV2 = "halden-escrow/v1", "halden-escrow/v2"
)

func convertKeeper(folder disk.FS) error {
	if err := convertLog(folder, draftsName, draftsSize, convertDrafts); err != nil {
		return err
	}
	return convertLog(folder, escrow.LogName, escrow.LogSize, convertEscrow)
}

// convertLog rewrites a log if convert changes its records. One that is damaged, or is a copy, still shows that afterwards.
func convertLog(folder disk.FS, name string, size int, convert func([][]byte) [][]byte) error {
	log, records, origin, err := disk.OpenMarked(peek{folder}, name, size)
	if log == nil {
		return err
	}
	log.Close()
	if errors.Is(err, disk.ErrCorrupt) {
		return nil
	}
	converted := convert(records)
	if slices.EqualFunc(converted, records, bytes.Equal) {
		return nil
	}
	if origin == disk.Restored {
		// The write could take the log past a mark that is ahead of it.
		if err := removeMarks(folder, name); err != nil {
			return err
		}
	}
	log, _, err = disk.OpenLog(folder, name, size) // which makes no mark
	if log == nil {
		return err
	}
	defer log.Close()
	return log.Rewrite(converted...)
}

func removeMarks(folder disk.FS, log string) error {
	names, err := folder.List()
	for _, name := range names {
		if strings.HasPrefix(name, log+"-mark-") {
			err = errors.Join(err, folder.Remove(name))
		}
	}
	return errors.Join(err, folder.Sync())
}

// A draftV6 is a stored draft whose ballot is only a term. The present form has the whole ballot after that.
type draftV6 struct {
	statement, changes []byte
	term               uint64
	signature          [ed25519.SignatureSize]byte
}

func (d *draftV6) Code(c *wire.Codec) {
	c.Bytes(&d.statement, math.MaxInt)
	wire.Number(c, &d.term)
	c.Fixed(d.signature[:])
	c.Bytes(&d.changes, math.MaxInt)
}

func convertDrafts(records [][]byte) [][]byte {
	converted := slices.Clone(records)
	for i := 1; i < len(records); i++ { // the first is a header
		var d draftV6
		if wire.Unmarshal(records[i], &d) == nil {
			converted[i] = slices.Concat(records[i], wire.Marshal(&wire.Ballot{Count: d.term}))
		}
	}
	return converted
}

// An escrowV6 is a witness's copy of the orders under version 6. The present form has no promised.
type escrowV6 struct {
	promised, held wire.OldLabel
	blobs          records
}

func (e *escrowV6) Code(c *wire.Codec) {
	e.promised.Code(c)
	e.held.Code(c)
	e.blobs.Code(c)
}

func parseEscrowV6(sealed []byte) (*escrowV6, error) {
	data, err := disk.Unseal(escrowV1, sealed)
	if err != nil {
		return nil, err
	}
	e := new(escrowV6)
	return e, wire.Unmarshal(data, e)
}

func convertEscrow(records [][]byte) [][]byte {
	if len(records) != 1 {
		return records
	}
	e, err := parseEscrowV6(records[0])
	if err != nil {
		return records
	}
	if e.held.Serial == 0 {
		return nil
	}
	label := wire.Label(e.held)
	return [][]byte{disk.Seal(escrowV2, slices.Concat(wire.Marshal(&label), wire.Marshal(&e.blobs)))}
}

// records are those of a log, or any other list of byte strings.
type records [][]byte

func (r *records) Code(c *wire.Codec) {
	wire.List(c, (*[][]byte)(r), math.MaxInt, func(record *[]byte) { c.Bytes(record, math.MaxInt) })
}
