package wire

func init() {
	register(100, Datagram, new(AskOverview), Rule{From: Replicas, Size: 16, Work: Transfer})
	register(101, Bulk, new(Overview), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
}

// AskOverview is how a standby whose status page is being watched asks the leader
// what to show.
type AskOverview struct {
	Tree bool // the groups and round trips, in place of the latest statements
}

func (m *AskOverview) Code(c *Codec) { c.Bool(&m.Tree) }

// Overview answers [AskOverview].
type Overview struct {
	Tree bool
	Body []byte // JSON, in gzip
}

func (m *Overview) Code(c *Codec) {
	c.Bool(&m.Tree)
	c.Bytes(&m.Body, MaxSize)
}
