package payload

import "halden.example/halden/internal/protocol/wire"

// MaxEnclosed bounds the changes that ride with a pending statement or a draft in an answer, to save the asker a round trip.
const MaxEnclosed = 2 << 10

// maxMirrored bounds a vote or a draft in a mirror that is nearly full, so that no rush of changes can fill it. A larger one goes
// there without its changes. After a restore it binds the witness all the same, which fetches them as it does a batch.
const maxMirrored = 4 << 10

// Abridge returns an entry of a mirror without its changes, if it is large. changes points into as.
func Abridge(entry []byte, as wire.Message, changes *[]byte) []byte {
	if len(entry) <= maxMirrored || wire.Unmarshal(entry, as) != nil {
		return entry
	}
	*changes = nil
	return wire.Marshal(as)
}
