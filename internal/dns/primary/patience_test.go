package primary

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// F3020
func TestATransferMayPause(t *testing.T) {
	for _, c := range []struct {
		question      uint16
		before, after time.Duration // its first message
		want          error
	}{
		{dns.TypeAXFR, 0, 5 * time.Minute, nil},
		{dns.TypeAXFR, 5 * time.Minute, 0, nil},
		{dns.TypeIXFR, 0, 5 * time.Minute, nil},
		{dns.TypeAXFR, 0, time.Hour, os.ErrDeadlineExceeded},
		{dns.TypeIXFR, time.Minute, 0, os.ErrDeadlineExceeded}, // the next look asks for an AXFR
		{dns.TypeSOA, time.Minute, 0, os.ErrDeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			defer ours.Close()
			go func() {
				conn, request := &dns.Conn{Conn: theirs}, new(dns.Msg)
				must(0, request.Unpack(must(conn.ReadMsgHeader(nil))))
				mac := request.IsTsig().MAC
				for i, pause := range []time.Duration{c.before, c.after} {
					sleep(t.Context(), pause)
					reply := new(dns.Msg).SetReply(request)
					reply.Answer = records("1")
					key.sign(reply)
					var packed []byte
					packed, mac, _ = dns.TsigGenerate(reply, key.secret, mac, i > 0)
					conn.Write(packed)
				}
				io.Copy(io.Discard, theirs)
			}()
			a := must(send(ours, key, new(dns.Msg).SetQuestion(".", c.question)))
			_, err := a.next()
			if err == nil {
				_, err = a.next()
			}
			if !errors.Is(err, c.want) {
				t.Errorf("%+v: %v", c, err)
			}
		})
	}
}

// A frozen server answers nothing.
type frozen struct{ halting }

func (frozen) serial(ctx context.Context) (uint32, error) {
	sleep(ctx, silenceLimit)
	return 0, os.ErrDeadlineExceeded
}

func TestAFrozenPrimaryIsNotWaitedForIfThereIsAStandby(t *testing.T) {
	live(t, "1 first", func(t *testing.T, p *livePrimary) {
		f := p.follower(Config{}, frozen{halting{p, pauseLimit, 1}})
		f.servers = append(f.servers, newStandby("1 first"))
		for _, job := range f.jobs() {
			go job(t.Context())
		}
		pass(2*silenceLimit + time.Second)
		if f.followed.Load() != 1 {
			t.Error("the transfer still waits")
		}
	})
}

// A resigning server gives each transfer another signature, which expires at that date.
type resigning struct {
	*livePrimary
	expiry *string
}

func (r resigning) transfer(_ context.Context, base *snapshot.Snapshot, _ *uint32) (*snapshot.Snapshot, bool, error) {
	if base != nil {
		return base, false, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wholes++
	signature := must(dns.NewRR(fmt.Sprintf("a. 60 RRSIG TXT 13 1 60 %s 20000101000000 1 . %04d", *r.expiry, r.wholes)))
	return must(collect(append(records("2 a"), signature))), true, nil
}

func (r resigning) sum(ctx context.Context) (uint32, sum, error) { return sumOfTransfer(ctx, r) }

// F3011. New dates under the old serial are a fault, since the published signatures will expire.
func TestOtherSignaturesOfTheSameDatesAreTheSameVersion(t *testing.T) {
	live(t, "1 a", func(t *testing.T, p *livePrimary) {
		expiry := "20300101000000"
		var followers []*Follower
		for range 2 {
			f := p.follower(Config{}, resigning{p, &expiry})
			for _, job := range f.jobs() {
				go job(t.Context())
			}
			pass(3 * compareEvery)
			followers = append(followers, f)
		}
		for _, f := range followers {
			if s := f.Status(); *s != (Status{Serial: 2}) || len(p.history) != 2 {
				t.Errorf("after %d statements: %+v", len(p.history), s)
			}
		}
		p.mu.Lock()
		expiry = "20300108000000"
		p.mu.Unlock()
		pass(3 * compareEvery)
		if followers[0].Status().Problem == "" {
			t.Error("nobody hears of the new dates")
		}
	})
}

// F5081: PowerDNS gives every message the time of the request, however late it sends it.
func TestAMessageMayBearAnyTimeSinceTheRequest(t *testing.T) {
	const pause = 9 * time.Minute
	for dated, passes := range map[time.Duration]bool{-6 * time.Minute: false, 0: true, pause: true, pause + 6*time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			defer ours.Close()
			go func() {
				conn, request := &dns.Conn{Conn: theirs}, new(dns.Msg)
				must(0, request.Unpack(must(conn.ReadMsgHeader(nil))))
				reply := new(dns.Msg).SetReply(request)
				reply.Answer = records("1")
				reply.SetTsig(key.name, key.algorithm, fudge, time.Now().Add(dated).Unix())
				packed, _, _ := dns.TsigGenerate(reply, key.secret, request.IsTsig().MAC, false)
				time.Sleep(pause)
				conn.Write(packed)
			}()
			_, err := must(send(ours, key, new(dns.Msg).SetAxfr("."))).next()
			if (err == nil) != passes {
				t.Errorf("dated %v after the request: %v", dated, err)
			}
		})
	}
}

// A slowOnce server is silent for so many times before its first transfer, as a [watched] connection would report that.
type slowOnce struct {
	*livePrimary
	waits *[]time.Duration
}

func (s slowOnce) transfer(ctx context.Context, base *snapshot.Snapshot, until *uint32) (*snapshot.Snapshot, bool, error) {
	for _, wait := range *s.waits {
		heard := attemptIn(ctx).await()
		sleep(ctx, wait)
		heard()
	}
	*s.waits = nil
	return s.livePrimary.transfer(ctx, base, until)
}

// F5082: a pause does not count at all, and a slow transfer only until the next comparison.
func TestOneSlowTransferDelaysNoLaterStandIn(t *testing.T) {
	for later, waits := range map[time.Duration][]time.Duration{
		40 * time.Second: {30 * time.Second},
		3 * compareEvery: slices.Repeat([]time.Duration{usualWait}, 30),
	} {
		live(t, "1 a", func(t *testing.T, p *livePrimary) {
			f := p.followerAsGiven(Config{}, slowOnce{p, &waits})
			f.Leads = leads(false)
			for _, job := range f.jobs() {
				go job(t.Context())
			}
			pass(later)
			p.load("2 b")
			f.wake()
			p.after(2*standbyWait, "2 b")
		})
	}
}
