// Package primary keeps the published zone equal to that of a hidden primary:
// the DNS server at the end of an authority's existing pipeline.
//
// It acts as a secondary, with NOTIFY, IXFR and AXFR, all under TSIG. Only a
// transfer that is whole, authentic and a valid zone is ever submitted, as one
// change, so every failure leaves the published zone as it was. Every replica
// follows by itself, and [Publish] sees to it that they do not get in each
// other's way.
//
// Begin at primary.go. transfer.go takes the zone, serial.go tells whether it is new, and publish.go submits it.
// sighting.go reads in the log what has been published, with replay.go and search.go. That is a tally (tally.go), and tag.go writes it there.
package primary

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/snapshot"
)

const (
	// The primary is asked this often in any case, since a NOTIFY can be lost.
	pollEvery    = 30 * time.Second
	firstRetry   = time.Second
	publishLimit = 5 * time.Minute
	// In a log without a recent tag, a replica that starts reads on for this long, since the serial may have been put back.
	lookFar = 10 * time.Second
	fudge   = 300 // seconds of clock error that TSIG allows, as RFC 8945 advises
)

// A Key is a TSIG key.
type Key struct{ algorithm, name, secret string }

// ParseKey reads a key in the form that dig -y takes: ALGORITHM:NAME:BASE64.
func ParseKey(text string) (Key, error) {
	fields := strings.Split(strings.TrimSpace(text), ":")
	if len(fields) != 3 {
		return Key{}, errors.New("a TSIG key must be one line, such as hmac-sha256:NAME:BASE64")
	}
	name, err := snapshot.ParseName(fields[1])
	if err != nil {
		return Key{}, errors.New("the TSIG key's name, between the colons, is not a domain name")
	}
	k := Key{dns.CanonicalName(fields[0]), name.String(), fields[2]}
	if k.algorithm != dns.HmacSHA256 && k.algorithm != dns.HmacSHA384 && k.algorithm != dns.HmacSHA512 {
		return Key{}, errors.New("the TSIG key's algorithm must be hmac-sha256, hmac-sha384 or hmac-sha512")
	}
	if secret, err := base64.StdEncoding.DecodeString(k.secret); err != nil || len(secret) < 16 {
		return Key{}, errors.New("the TSIG key's secret must be at least 16 bytes, in base64")
	}
	return k, nil
}

func (k Key) secrets() map[string]string { return map[string]string{k.name: k.secret} }

func (k Key) sign(m *dns.Msg) *dns.Msg {
	return m.SetTsig(k.name, k.algorithm, fudge, time.Now().Unix())
}

// A Config names a primary, and what follows it.
type Config struct {
	Address string // the primary's HOST:PORT
	Zone    snapshot.Name
	Key     Key
	Listen  string // for NOTIFY

	Authority Authority
	Log       *slog.Logger
}

// A Follower follows a primary.
type Follower struct {
	config   Config
	port     *dnsserver.Port
	notified chan struct{}
	copy     *snapshot.Snapshot // the primary's zone, as last transferred; or nil
	last     *sighting          // or nil
	base     base               // the zone of the last sighting
	lookFar  time.Duration      // see [Follower.sight]
	refused  *refusal           // or nil
	doubted  doubt              // the last, since a serial was put back
	searched search             // the last
	heldUp   heldVersion        // the last
	found    snapshot.Hash      // the root of a version that was found to be published, perhaps without a tag
}

// Open opens the port for NOTIFY.
func Open(config Config) (*Follower, error) {
	if _, _, err := net.SplitHostPort(config.Address); err != nil {
		return nil, fmt.Errorf("the primary's address must be HOST:PORT, not %q", config.Address)
	}
	port, err := dnsserver.Listen(config.Listen)
	if err != nil {
		return nil, err
	}
	return &Follower{config: config, port: port, notified: make(chan struct{}, 1), lookFar: lookFar}, nil
}

// Run follows the primary until ctx ends. It logs failures, and tries again.
func (f *Follower) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.port.Serve(ctx, dns.HandlerFunc(f.answer), f.config.Key.secrets()) })
	for retry := firstRetry; ctx.Err() == nil; {
		pause := pollEvery
		if err := f.refresh(ctx); err == nil {
			retry = firstRetry
		} else if ctx.Err() == nil {
			if !errors.Is(err, errOvertaken) {
				f.config.Log.Error("cannot follow the primary", "primary", f.config.Address, "reason", err)
			}
			pause, retry = retry, min(2*retry, pollEvery)
		}
		select {
		case <-ctx.Done():
		case <-f.notified:
		case <-time.After(pause):
		}
	}
	return group.Wait()
}

// refresh brings the copy up to date, and publishes it if that is still to do.
// Whatever comes of that, the log must keep a tag.
func (f *Follower) refresh(ctx context.Context) error {
	defer f.repeatTag(ctx)
	ctx, cancel := context.WithTimeout(ctx, publishLimit)
	defer cancel()
	before, known, unread := f.config.Authority.Published(ctx)
	sighted := unread == nil && known != 0
	if sighted {
		if f.sight(ctx, before, known, tagHorizon); f.copy != nil && f.last.needsWhole(f.copy, before, f.config.Zone) {
			f.copy = nil
		}
	}
	next, err := f.transfer(ctx, f.copy)
	if err != nil {
		f.copy = nil // which may be the cause, so the next transfer is a whole one
		return fmt.Errorf("%w; the published zone stays as it was", err)
	}
	if f.copy = next; sighted {
		next = f.renumber(ctx, before, known, next)
		if err := f.keepTag(ctx, before, f.copy); err != nil || next == before {
			return err
		}
	}
	number, err := f.publish(ctx, f.copy, next)
	if number != 0 {
		f.config.Log.Info("published the primary's zone", "serial", serialOf(next, f.config.Zone), "statement", number)
	}
	// An IXFR would not show another zone under the copy's serial. So while that may still be published, take the whole zone.
	if err != nil && (f.last == nil || f.last.void || f.last.version != f.copy.Root()) {
		f.copy = nil
	}
	return err
}

// publish publishes a version as target, with its tag. The zone may move on meanwhile,
// so the version is judged, and the tag is made, anew for each zone that it would replace.
func (f *Follower) publish(ctx context.Context, version, target *snapshot.Snapshot) (uint64, error) {
	apex, authority := f.config.Zone, f.config.Authority
	writer := &tagger{Writer: authority.Writer}
	var number uint64 // of the zone that was read last
	authority.Writer, authority.Published = writer, func(ctx context.Context) (s *snapshot.Snapshot, _ uint64, err error) {
		s, number, err = f.config.Authority.Published(ctx)
		return s, number, err
	}
	return Publish(ctx, authority, target, func(published *snapshot.Snapshot) error {
		f.sight(ctx, published, number, tagHorizon)
		if err := CheckSerial(published, target, apex); err != nil && f.sentAs(ctx, version, published) == nil {
			return err
		}
		if !f.isNew(ctx, version, published) {
			return f.holdUp(ctx, version, published)
		}
		if err := f.checkPutBack(ctx, version); err != nil {
			return err
		}
		t := f.tallyWith(ctx, version, published)
		t.clean = true
		writer.tag = t.edits(target, apex)
		return nil
	})
}

// answer takes a NOTIFY. It only ever causes a transfer, so its content is ignored.
func (f *Follower) answer(w dns.ResponseWriter, request *dns.Msg) {
	reply := new(dns.Msg).SetReply(request)
	switch {
	case request.Opcode != dns.OpcodeNotify || len(request.Question) != 1 || request.IsTsig() == nil:
		reply.Rcode = dns.RcodeRefused
	case w.TsigStatus() != nil:
		reply.Rcode = dns.RcodeNotAuth
	case dns.CanonicalName(request.Question[0].Name) != f.config.Zone.String():
		f.config.Key.sign(reply).Rcode = dns.RcodeNotAuth
	default:
		f.config.Key.sign(reply).Authoritative = true
		select {
		case f.notified <- struct{}{}:
		default:
		}
	}
	w.WriteMsg(reply)
}
