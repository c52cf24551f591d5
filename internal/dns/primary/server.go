package primary

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// transferLimit allows for the largest zone at 2 Mbit/s.
const transferLimit = time.Hour

// leaderFirst is the leader's head start. Knot gives connections that come together to one thread, which serves them one after another.
const leaderFirst = 100 * time.Millisecond

// A server is the primary, or its standby.
type server interface {
	// transfer returns its zone, and whether that came whole. With a base, it believes what the server says has changed since that one's serial.
	// It stops at the version with the serial until, if that is not nil and the server tells of it.
	transfer(ctx context.Context, base *snapshot.Snapshot, until *uint32) (_ *snapshot.Snapshot, isWhole bool, err error)
	// sum returns the serial and the sum of its whole zone.
	sum(ctx context.Context) (uint32, sum, error)
	// serial returns that of its zone.
	serial(ctx context.Context) (uint32, error)
}

// A remote is a [server] on the network.
type remote struct {
	Config
	address string
}

// errSilent ends a look, so that a standby need not wait for an AXFR to time out too. The next look tries that.
var errSilent = errors.New("the primary has fallen silent")

// transfer lets an IXFR that fails, or does not fit its base, give way to an AXFR.
func (r remote) transfer(ctx context.Context, base *snapshot.Snapshot, until *uint32) (next *snapshot.Snapshot, isWhole bool, err error) {
	if r.Leads != nil && !r.Leads(ctx) {
		sleep(ctx, leaderFirst)
	}
	request := new(dns.Msg).SetAxfr(r.Zone.String())
	if base != nil {
		have := zone.SOA(r.Zone, base.Lookup(r.Zone))
		request.SetIxfr(r.Zone.String(), have.Serial, have.Ns, have.Mbox)
	}
	reached := false
	err = r.ask(ctx, request, func(read recordReader) (err error) {
		reached = true
		next, isWhole, err = r.assemble(noticingLongSteps(ctx, read), base, until)
		return err
	})
	switch {
	case err == nil:
		return next, isWhole, nil
	case next != nil && next == base:
		return base, false, nil // the first record says so, and is signed; OpenDNSSEC then repeats it
	case base == nil || !reached || ctx.Err() != nil:
		return nil, false, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, false, fmt.Errorf("%w: %w", errSilent, err)
	}
	r.Log.Info("taking the primary's whole zone, since its IXFR has failed", "reason", err)
	return r.transfer(ctx, nil, nil)
}

func (r remote) sum(ctx context.Context) (serial uint32, total sum, err error) {
	err = r.ask(ctx, new(dns.Msg).SetAxfr(r.Zone.String()), func(read recordReader) (err error) {
		serial, total, err = sumWhole(read, r.Zone)
		return err
	})
	return serial, total, err
}

func (r remote) serial(ctx context.Context) (serial uint32, err error) {
	request := new(dns.Msg).SetQuestion(r.Zone.String(), dns.TypeSOA)
	request.RecursionDesired = false
	err = r.ask(ctx, request, func(read recordReader) (err error) {
		serial, err = firstSerial(read, r.Zone)
		return err
	})
	return serial, err
}

// ask has take read the answer to a request, and fails unless that was all of it, and authentic. It tries the keys in turn.
func (r remote) ask(ctx context.Context, request *dns.Msg, take func(recordReader) error) (err error) {
	for _, key := range r.Keys {
		if err = r.askWith(ctx, key, request.Copy(), take); err == nil {
			return nil
		} else if _, denied := errors.AsType[denial](err); !denied {
			break
		}
	}
	return fmt.Errorf("%s: %w", r.address, err)
}

func (r remote) askWith(ctx context.Context, key Key, request *dns.Msg, take func(recordReader) error) error {
	ctx, cancel := context.WithTimeout(ctx, transferLimit)
	defer cancel()
	// Keepalives tell a machine that is gone from a server that pauses, within 25 s.
	plain := &net.Dialer{Timeout: silenceLimit, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 10}}
	dial := plain.DialContext
	if r.TLS != nil {
		dial = (&tls.Dialer{NetDialer: plain, Config: r.TLS}).DialContext
	}
	watcher := attemptIn(ctx)
	heard := watcher.await()
	conn, err := dial(ctx, "tcp", r.address)
	if heard(); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	a, err := send(watched{conn, watcher}, key, request)
	if err == nil {
		a.limit = r.limit()
		err = take(a.next)
	}
	if err == nil {
		err = a.end()
	}
	return err
}

// ParseTLS returns the settings for transfers over TLS, as in RFC 9103. The server's certificate must be one of
// those in pem, or be issued by one. It must be for name or, if that is empty, for the host in the server's address.
func ParseTLS(pem []byte, name string) (*tls.Config, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, errors.New("it has no certificate in PEM")
	}
	return &tls.Config{RootCAs: roots, ServerName: name, MinVersion: tls.VersionTLS13, NextProtos: []string{"dot"}}, nil
}
