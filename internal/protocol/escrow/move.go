package escrow

// LogName and LogSize are those of the [disk.Log] that holds a witness's escrow. Its room grows with the orders.
const LogName, LogSize = "escrow", 16 << 10

// Merge is the [disk.Merge] of that log.
func Merge(own, mirrored [][]byte) [][]byte {
	a, err := parseKept(own[0])
	b, mirrorErr := parseKept(mirrored[0])
	if err != nil || mirrorErr != nil {
		return own
	}
	if b.held.Above(a.held.Rank) || b.held.Rank == a.held.Rank && len(b.blobs) > len(a.blobs) {
		a.held, a.blobs = b.held, b.blobs
	}
	return [][]byte{a.bytes()}
}
