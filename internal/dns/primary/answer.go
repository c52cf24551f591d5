package primary

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

const (
	// silenceLimit is how long the primary may take to say which serial it has.
	silenceLimit = 10 * time.Second
	// pauseLimit is how long it may take for any other message of a transfer. PowerDNS first reads
	// the whole zone from its database, which takes over 10 s for a million delegations.
	pauseLimit = 10 * time.Minute
	// A transfer's names and data may take answerTimes the log's limit. An IXFR can hold a zone twice, and repeats the names.
	answerTimes = 3
	headerSize  = 12
)

// An answer is the records of one transfer, as they arrive. None is authentic until [answer.end] has said so.
type answer struct {
	conn     net.Conn
	in       *bufio.Reader // of conn
	message  []byte        // the last one
	parser   parser
	apex     string
	key      Key
	verifier *verifier
	unread   []zone.WireRecord // of the last message
	count    int               // of the records in all messages so far
	size     int64             // of those
	limit    snapshot.Limit    // the log's
	patience time.Duration     // for the next message
}

// A denial is an error that another key might not meet.
type denial struct{ error }

func send(conn net.Conn, key Key, m *dns.Msg) (*answer, error) {
	packed, v, err := key.ask(m)
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(time.Now().Add(silenceLimit))
	_, err = conn.Write(append(be.AppendUint16(nil, uint16(len(packed))), packed...))
	a := &answer{conn: conn, in: bufio.NewReaderSize(conn, 64<<10), apex: m.Question[0].Name, key: key, verifier: v, patience: silenceLimit}
	if m.Question[0].Qtype == dns.TypeAXFR {
		a.patience = pauseLimit
	}
	return a, err
}

// next returns the next record.
func (a *answer) next() (r zone.WireRecord, err error) {
	for len(a.unread) == 0 {
		if err := a.readMessage(); err != nil {
			return r, err
		}
	}
	if r, a.unread = a.unread[0], a.unread[1:]; r.Class != dns.ClassINET {
		return r, fmt.Errorf("a record of %v has class %v; only IN can be published", r.Name, dns.Class(r.Class))
	}
	return r, nil
}

// end returns an error unless the answer ends here, and is signed up to here.
func (a *answer) end() error {
	for len(a.unread) == 0 && a.verifier.unsigned > 0 { // the last signature may come in a message of its own
		if err := a.readMessage(); err != nil {
			return fmt.Errorf("the end of the transfer is not signed: %w", err)
		}
	}
	if len(a.unread) > 0 {
		return fmt.Errorf("%d records follow the transfer's last SOA record, from %.300s on", len(a.unread), zone.Text(a.unread[0].Name, a.unread[0].Record))
	}
	return nil
}

func (a *answer) readMessage() error {
	a.conn.SetDeadline(time.Now().Add(a.patience))
	a.patience = pauseLimit
	message, err := a.read(2)
	if err == nil {
		message, err = a.read(int(be.Uint16(message)))
	}
	if err != nil {
		return fmt.Errorf("the transfer broke off after %d records: %w", a.count, err)
	}
	records, tsigAt, err := a.parser.parse(message)
	if err != nil {
		return fmt.Errorf("the transfer is malformed: %w", err)
	}
	if tsigAt == 0 {
		err = a.verifier.pass(message)
	} else {
		err = a.verifier.check(message, tsigAt)
	}
	rcode := int(message[3] & 0xf)
	if err != nil {
		return denial{fmt.Errorf("TSIG failed (%w, with the code %s): check that the primary has the key %s with the same secret, allows it to transfer %v, and has the right time",
			err, dns.RcodeToString[rcode], a.key.name, a.apex)}
	}
	if rcode != dns.RcodeSuccess {
		return denial{fmt.Errorf("the primary did not send the zone (%s): check that it has loaded %v, and allows the key %s to transfer it", dns.RcodeToString[rcode], a.apex, a.key.name)}
	}
	for _, r := range records {
		a.size += int64(len(r.Name) + len(r.Data))
	}
	a.unread, a.count = records, a.count+len(records)
	if err := zone.CheckLimit(int(a.size/answerTimes), a.limit); err != nil {
		return fmt.Errorf("the transfer is larger than the zone may be, for %w", err)
	}
	return nil
}

// read returns the next bytes, which are valid until the next call.
func (a *answer) read(size int) ([]byte, error) {
	a.message = slices.Grow(a.message[:0], size)[:size]
	_, err := io.ReadFull(a.in, a.message)
	return a.message, err
}

// A parser uses the same memory for one message after another.
type parser struct {
	wire    zone.WireReader
	answers []zone.WireRecord
}

// parse returns the records of a message's answer section, and the offset of its TSIG record, or 0.
func (p *parser) parse(message []byte) (answers []zone.WireRecord, tsigAt int, err error) {
	p.wire.Reset()
	answers = p.answers[:0]
	if len(message) < headerSize {
		return nil, 0, dns.ErrShortRead
	}
	count := func(section int) int { return int(be.Uint16(message[4+2*section:])) }
	at := headerSize
	for range count(0) {
		if _, at, err = dns.UnpackDomainName(message, at); err != nil {
			return nil, 0, err
		}
		at += 4 // the question's type and class
	}
	for left := count(1) + count(2) + count(3); left > 0; left-- {
		r, end, err := p.wire.Read(message, at)
		if err != nil {
			return nil, 0, err
		}
		if len(answers) < count(1) {
			if r.TTL > math.MaxInt32 { // Knot sends it, and RFC 2181, section 8, has it read so
				r.TTL = 0
			}
			answers = append(answers, r)
		} else if left == 1 && count(3) > 0 && r.Type == dns.TypeTSIG {
			tsigAt = at
		}
		at = end
	}
	p.answers = answers
	return answers, tsigAt, nil
}
