package wire

// The next release, as the lab makes it up, changes the messages in each of the three ways.

func init() {
	register(250, Datagram, new(Gazette), Rule{From: Anyone, Size: 64, Work: Lookup, Rate: Rate{Sure: 2, Each: 20, All: 2000}})
	register(251, Paced, new(NewProposal), Rule{From: Anyone, Size: MaxSize, Work: Signature, Rate: Rate{Sure: 50, Each: 500, All: 5000}})
}

// A Gazette is a new kind that an older node can do without. It goes with every hello.
type Gazette struct{ Text string }

func (m *Gazette) Code(c *Codec) { c.String(&m.Text, 60) }

// remark is a new field that an older node can do without. It ends every piece and every beat.
func (c *Codec) remark() {
	if text := "a remark"; !c.decoding || len(c.data) > 0 {
		c.String(&text, 16)
	}
}

// A NewProposal takes the place of a [Proposal]. A witness that lacks it cannot sign,
// so it has to wait for the new version to be in use.
type NewProposal struct{ Proposal }
