package migrate

import (
	"fmt"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const exportFormat = "halden-signing-record-export/v2"

// An earlierExport is a witness's export before cb358474. That of version 5 or 6 ends after the record.
type earlierExport struct {
	record, drafts, escrow, promise records
}

func (e *earlierExport) Code(c *wire.Codec) {
	e.record.Code(c)
	if c.More(true) {
		e.drafts.Code(c)
		e.escrow.Code(c)
		e.promise.Code(c)
	}
}

// noOwner is the encoding of a record's owner that has no keys, no origin and no doubt.
const noOwner = "\x00\x00\x00"

// Export returns a witness's exported record in the present format. Any file but an earlier export comes back as it is. escrow
// is the file that version 6 wrote beside it, or nil. The record names no key, so [Witness] has the folder that imports it sit out.
func Export(file, escrow []byte) ([]byte, error) {
	var e earlierExport
	data, err := disk.Unseal(exportFormat, file)
	if err != nil || wire.Unmarshal(data, &e) != nil {
		return file, nil
	}
	if escrow != nil {
		if _, err := parseEscrowV6(escrow); err != nil {
			return nil, fmt.Errorf("not a whole exported escrow: %w", err)
		}
		e.escrow = records{escrow}
	}
	return disk.Seal(exportFormat, append(wire.Marshal(&e), noOwner...)), nil
}
