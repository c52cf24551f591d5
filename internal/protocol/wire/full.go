package wire

import "halden.example/halden/cosign"

func init() {
	register(104, Stream, new(Full), Rule{From: Replicas, Size: 16 << 10, Work: Pairing})
	register(105, Paced, new(AskFull), Rule{From: Replicas, Size: MaxAskFull/8 + 16, Work: Transfer})
	register(106, Datagram, new(Counted), Rule{From: Replicas, Size: 32, Work: Lookup})
}

// Full carries a full certificate from one replica to another. The sender has synced it.
type Full struct {
	Certificate []byte
	Vote        bool // the sender does not serve it yet
}

func (m *Full) Code(c *Codec) {
	c.Bytes(&m.Certificate, cosign.MaxCertificate)
	if c.More(m.Vote) {
		c.Bool(&m.Vote)
		if !m.Vote {
			c.fail(errNumber)
		}
	}
}

// MaxAskFull bounds the span of an [AskFull]. It is over an hour at ten statements a second.
const MaxAskFull = 1 << 16

// AskFull asks a replica for the newest of some full certificates that the sender lacks.
type AskFull struct {
	First  uint64
	Wanted cosign.Set // i stands for statement First+i
}

func (m *AskFull) Code(c *Codec) {
	Number(c, &m.First)
	c.Bytes((*[]byte)(&m.Wanted), MaxAskFull/8)
}

// Counted is the leader's word to a witness, once a minute, on the last hour's full
// certificates. It is for the witness's operator, and nothing else depends on it.
type Counted struct {
	Certificates int `json:"certificates"` // those of the roster in office
	Signed       int `json:"signed"`       // those of them that list the witness
	Missed       int `json:"missed"`       // the newest, in a row, that do not
}

func (m *Counted) Code(c *Codec) {
	Number(c, &m.Certificates)
	Number(c, &m.Signed)
	Number(c, &m.Missed)
}
