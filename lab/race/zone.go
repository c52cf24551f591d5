package race

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"
)

// This file has the zone, its updates, and the comparison of two copies.

const (
	apex      = "test."
	providers = 2000
)

func nameOf(i int) string {
	sum := sha256.Sum256(fmt.Append(nil, i))
	return fmt.Sprintf("%x%d.%s", sum[:3], i, apex)
}

// delegation gives the records of a name in one of its versions: two servers at a provider and, for 60% of the names, a DS record.
func delegation(i, version int) []string {
	name := nameOf(i)
	sum := sha256.Sum256(fmt.Append(nil, name, version))
	provider := (int(sum[0])<<8 | int(sum[1])) % providers
	records := []string{
		fmt.Sprintf("%s 3600 NS ns1.provider%d.example.", name, provider),
		fmt.Sprintf("%s 3600 NS ns2.provider%d.example.", name, provider),
	}
	if i%5 < 3 {
		records = append(records, fmt.Sprintf("%s 3600 DS %d 13 2 %x", name, provider, sum))
	}
	return records
}

func writeZone(path string, delegations int) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(f, 1<<20)
	fmt.Fprintf(w, "%[1]s 3600 SOA a.nic.%[1]s hostmaster.nic.%[1]s 1 1800 900 604800 600\n%[1]s 3600 NS a.nic.%[1]s\na.nic.%[1]s 3600 A 192.0.2.1\n", apex)
	fmt.Fprintf(w, "%s 3600 NS ns1.provider0.example.\n", takenDown)
	for i := range delegations {
		fmt.Fprintln(w, strings.Join(delegation(i, 0), "\n"))
	}
	return errors.Join(w.Flush(), f.Close())
}

// takenDown is a delegation that no update touches until [aTakedown].
const takenDown = "taken-down." + apex

func aTakedown() *dns.Msg {
	m := new(dns.Msg).SetUpdate(apex)
	m.RemoveName([]dns.RR{&dns.ANY{Hdr: dns.RR_Header{Name: takenDown}}})
	return m
}

// anUpdate is the i-th of the stream. Of five, three give a name other servers and keys, and a few names get most of those.
// One adds a name, and one removes a name that may be gone already.
func anUpdate(i, delegations int) *dns.Msg {
	random := rand.New(rand.NewPCG(uint64(i), 1))
	name := int(rand.NewZipf(random, 1.1, 1, uint64(delegations-1)).Uint64())
	switch i % 5 {
	case 0:
		name = delegations + i
	case 1:
		name = random.IntN(delegations)
	}
	m := new(dns.Msg).SetUpdate(apex)
	if m.RemoveName([]dns.RR{&dns.ANY{Hdr: dns.RR_Header{Name: nameOf(name)}}}); i%5 == 1 {
		return m
	}
	for _, text := range delegation(name, i+1) {
		record, _ := dns.NewRR(text) // it is well formed
		m.Insert([]dns.RR{record})
	}
	return m
}

// update has the primary make one. Its serial is read just afterwards, and so may be a later one, for both sides alike.
func (r *race) update(ctx context.Context, m *dns.Msg) (s step, err error) {
	s.asked = time.Now()
	answer, err := exchange(ctx, m, r.at.primary, r.Patience)
	if err == nil && answer.Rcode != dns.RcodeSuccess {
		err = errors.New(dns.RcodeToString[answer.Rcode])
	}
	if err != nil {
		return s, fmt.Errorf("the primary has not taken an update: %w", err)
	}
	// With millions of names Knot answers hundreds of updates at once, and then drops some of their questions.
	for range 3 {
		if s.serial, err = askSerial(ctx, r.at.primary); err == nil {
			break
		}
	}
	return s, err
}

// dial returns a connection that is closed when ctx ends.
func dial(ctx context.Context, server string) (*dns.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", server)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return &dns.Conn{Conn: conn}, nil
}

func exchange(ctx context.Context, m *dns.Msg, server string, limit time.Duration) (*dns.Msg, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := dial(ctx, server)
	if err != nil {
		return nil, err
	}
	answer, _, err := (&dns.Client{Timeout: limit}).ExchangeWithConn(m, conn)
	return answer, err
}

// A digest is the same for the same records, in any order.
type digest struct {
	records int
	sum     uint64
}

func (d *digest) add(seed maphash.Seed, record dns.RR) {
	d.records, d.sum = d.records+1, d.sum+maphash.String(seed, record.String())
}

func (r *race) transfer(ctx context.Context, server string, seed maphash.Seed) (d digest, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := dial(ctx, server)
	if err != nil {
		return d, err
	}
	parts, err := (&dns.Transfer{Conn: conn, ReadTimeout: r.Patience}).In(new(dns.Msg).SetAxfr(apex), server)
	if err != nil {
		return d, err
	}
	for part := range parts {
		for _, record := range part.RR {
			d.add(seed, record)
		}
		err = errors.Join(err, part.Error)
	}
	return d, err
}

// compare transfers the zone from both sides, while it stands still. It returns how many records there are.
func (r *race) compare(ctx context.Context) (int, error) {
	var knot, halden digest
	var both errgroup.Group
	seed := maphash.MakeSeed()
	both.Go(func() (err error) {
		knot, err = r.transfer(ctx, r.at.secondary, seed)
		return err
	})
	both.Go(func() (err error) {
		if halden, err = r.transfer(ctx, r.at.resolver, seed); err != nil {
			return fmt.Errorf("%w: halden resolver gave no whole transfer: %w", ErrLost, err)
		}
		return nil
	})
	if err := both.Wait(); err != nil {
		return 0, err
	}
	if knot != halden {
		return 0, fmt.Errorf("%w: the %d records of halden resolver are not the %d of the Knot secondary", ErrLost, halden.records-1, knot.records-1)
	}
	return knot.records - 1, nil // the SOA record comes twice
}
