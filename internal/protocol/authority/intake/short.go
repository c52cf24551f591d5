package intake

import "halden.example/halden/internal/protocol/wire"

// shortSize is that of a change with one or two small edits, such as a takedown. Three fit in any proposal.
const shortSize = 128

// IsShort reports whether c can ride with its statement, however full the stream is.
func IsShort(c *wire.Change) bool { return c.Stored.Size == 0 && len(c.Data) <= shortSize }
