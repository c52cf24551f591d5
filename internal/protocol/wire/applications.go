package wire

func init() {
	register(107, Bulk, new(Applications), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
}

// FirstApplications is the first version whose replicas keep witnesses' applications.
const FirstApplications = 8

// Applications passes on what witnesses have told one replica about their operators. The protocol makes no use of them.
type Applications struct {
	Records []byte // JSON
}

func (m *Applications) Code(c *Codec) { c.Bytes(&m.Records, MaxSize) }
