package primary

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"pgregory.net/rapid"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A sparseSigner has the library's signature cover the unsigned messages before it too.
type sparseSigner struct {
	dns.TsigProvider
	key      Key
	unsigned []byte
}

func (s sparseSigner) Generate(covered []byte, _ *dns.TSIG) ([]byte, error) {
	const lastMAC = 2 + sha256.Size
	h := hmac.New(sha256.New, must(base64.StdEncoding.DecodeString(s.key.secret)))
	h.Write(slices.Concat(covered[:lastMAC], s.unsigned, covered[lastMAC:]))
	return h.Sum(nil), nil
}

// serve starts a primary that answers each type of transfer with some messages, between bars, and hangs up. A message is
// in the shorthand of [records]. After "~" it is unsigned; after "!" also altered on its way; after "<" it is signed an hour ago.
func serve(t testing.TB, k Key, axfr, ixfr string) (address string, wholes *atomic.Int64) {
	l, wholes := must(net.Listen("tcp", "127.0.0.1:0")), new(atomic.Int64)
	t.Cleanup(func() { l.Close() })
	answer := func(conn *dns.Conn) {
		defer conn.Close()
		request, text := new(dns.Msg), ixfr
		if must(0, request.Unpack(must(conn.ReadMsgHeader(nil)))); request.Question[0].Qtype == dns.TypeAXFR {
			text = axfr
			wholes.Add(1)
		}
		signer, mac := sparseSigner{key: k}, request.IsTsig().MAC
		for i, message := range strings.Split(text, "|") {
			reply := new(dns.Msg).SetReply(request)
			if reply.Answer, reply.Compress = records(strings.Trim(message, " ~!<")), true; text == "" {
				reply.Rcode = dns.RcodeNotImplemented
			}
			packed := must(reply.Pack())
			if strings.ContainsAny(message, "~!") {
				signer.unsigned = append(signer.unsigned, packed...)
			} else {
				if k.sign(reply); strings.Contains(message, "<") {
					reply.IsTsig().TimeSigned = uint64(time.Now().Add(-time.Hour).Unix())
				}
				packed, mac, _ = dns.TsigGenerateWithProvider(reply, signer, mac, i > 0)
				signer.unsigned = nil
			}
			if strings.Contains(message, "!") {
				packed[len(packed)-1]++
			}
			conn.Write(packed)
		}
	}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			answer(&dns.Conn{Conn: conn})
		}
	}()
	return l.Addr().String(), wholes
}

func TestTransfers(t *testing.T) {
	for _, c := range []struct {
		name, copy, ixfr, axfr string
		want, err              string
	}{
		{"whole", "", "", "2 b | c 2", "2 b c", ""},
		{"whole for IXFR", "1 a", "2 b 2", "", "2 b", ""},
		{"steps", "1 a", "3 1 a 2 b c | 2 b 3 d 3", "", "3 c d", ""},
		{"steps, with a message for each record", "1 a", "2 | 1 | a | 2 | b | 2", "", "2 b", ""},
		{"nothing new", "1 a", "1", "", "", ""},
		{"nothing new, as OpenDNSSEC says it", "1 a", "1 1", "", "", ""},
		{"no IXFR", "1 a", "", "2 c 2", "2 c", ""},
		{"steps from elsewhere", "1 a", "3 2 3 b 3", "3 c 3", "3 c", ""},
		{"steps that end early", "1 a", "3 1 2 b 3", "3 c 3", "3 c", ""},
		{"steps with another SOA at the end", "1 a", "2 1 2 b 3", "2 c 2", "2 c", ""},
		{"steps that remove what is not there", "1 a", "2 1 z 2 2", "2 c 2", "2 c", ""},
		{"steps that add what is there", "1 a", "2 1 2 a 2", "2 c 2", "2 c", ""},
		{"steps that do both", "1 a", "2 1 z 2 a 2", "2 c 2", "2 c", ""},
		{"a lower serial", "4 a", "2", "2 c 2", "2 c", ""},
		{"broken off", "", "", "2 b | c", "", "broke off after 3 records"},
		{"broken off in steps", "1 a", "2 1 a 2 b", "2 b", "", "broke off"},
		{"no SOA", "", "", "b c", "", "did not send the zone"},
		{"another SOA at the end", "", "", "2 b 3", "", "does not end with"},
		{"records after the end", "", "", "2 b 2 c", "", "records follow"},
		{"old serial", "", "", "0 b 0", "", "raise the serial"},

		{"wrong key", "", "", "2 b 2", "", "TSIG failed"},
		{"unsigned", "", "", "~ 2 b 2", "", "TSIG failed"},
		{"the first unsigned", "", "", "~ 2 b | 2", "", "TSIG failed"},
		{"the last unsigned", "", "", "2 b | ~ c 2", "", "is not signed"},
		{"the last step unsigned", "1 a", "2 1 2 | ~ b 2", "2 c 2", "2 c", ""},
		{"99 unsigned, twice", "", "", "2" + strings.Repeat(strings.Repeat("| ~ b", 99)+"| c", 2) + " 2", "2 b c", ""},
		{"100 unsigned", "", "", "2" + strings.Repeat("| ~ b", 100) + "| 2", "", "over 99"},
		{"the last signature alone", "", "", "2 | ~ b 2 | ", "2 b", ""},
		{"an unsigned one altered", "", "", "2 | ! b | 2", "", "the signature is false"},
		{"signed long ago", "", "", "< 2 b 2", "", "the clocks differ"},
	} {
		t.Run(c.name, func(t *testing.T) {
			address, wholes := serve(t, map[bool]Key{false: key, true: wrongKey}[c.name == "wrong key"], c.axfr, c.ixfr)
			a := newAuthority("1 a")
			f := a.follower(Config{Address: address}, nil)
			if c.copy != "" {
				f.copy = zoneOf(c.copy)
			}
			if err := look(f); (err == nil) != (c.err == "") || !strings.Contains(fmt.Sprint(err), c.err) {
				t.Errorf("got %v, want %q", err, c.err)
			}
			if c.want == "" {
				a.want(t, "1 a")
			} else {
				a.want(t, "1 a", c.want)
			}
			if c.axfr == "" && wholes.Load() > 0 {
				t.Error("it asked for the whole zone")
			}
		})
	}
}

func TestKeysAreTriedInTurn(t *testing.T) {
	address, _ := serve(t, key, "2 b 2", "")
	a := newAuthority("1 a")
	must(0, look(a.follower(Config{Address: address, Keys: []Key{otherKey}}, nil)))
	a.want(t, "1 a", "2 b")

	const secret = ":c2l4dGVlbiBieXRlcyBvciBtb3Jl\r\n"
	for text, want := range map[string]int{"hmac-sha256:a" + secret + "\r\nhmac-sha512:b" + secret: 2, "hmac-sha256:a" + secret + "hmac-sha512:A." + secret: 0, "\n": 0} {
		if keys, err := ParseKeys(text); len(keys) != want || (err == nil) != (want > 0) {
			t.Errorf("%q has %d keys: %v", text, len(keys), err)
		}
	}
}

// reader returns the answers of a message, as the follower reads them.
func reader(message []byte) recordReader {
	all, _, _ := new(parser).parse(message)
	return func() (r zone.WireRecord, _ error) {
		if len(all) == 0 {
			return r, io.EOF
		}
		r, all = all[0], all[1:]
		return r, nil
	}
}

func assembled(read recordReader, base *snapshot.Snapshot, until *uint32) (*snapshot.Snapshot, error) {
	s, _, err := Config{Zone: root}.assemble(read, base, until)
	return s, err
}

func packed(rrs []dns.RR) []byte { return must((&dns.Msg{Answer: rrs, Compress: true}).Pack()) }

func TestCompressedNamesAreExpandedInTheirOwnCapitals(t *testing.T) {
	rrs := records("1")
	for _, line := range []string{`Sub.A. 60 NS Ns.Sub.A.`, `a\.\000\255. 60 MX 1 M.a\.\000\255.`, `m. 60 MINFO Ns.Sub.A. B.Sub.A.`, `n. 60 NAPTR 1 2 "a" "" "c" Sub.A.`} {
		rrs = append(rrs, must(dns.NewRR(line)))
	}
	if must(assembled(reader(packed(append(rrs, rrs[0]))), nil, nil)).Root() != must(collect(rrs)).Root() {
		t.Error("the zone is another")
	}
}

func TestAnRRsetWithTwoTTLsGetsTheLower(t *testing.T) {
	rrs := slices.Insert(records("1 a 1"), 1, must(dns.NewRR("a. 90 TXT w")), must(dns.NewRR("a. 90 TXT y")), must(dns.NewRR("a. 90 MX 1 a.")))
	got := zone.Lines("\x01a\x00", must(assembled(reader(packed(rrs)), nil, nil)).Lookup("\x01a\x00"))
	if want := []string{"a. 90 IN MX 1 a.", `a. 60 IN TXT "w"`, `a. 60 IN TXT "x"`, `a. 60 IN TXT "y"`}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestStepsMakeEachVersionAsAWholeTransferWould(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		versions := rapid.SliceOfN(rapid.SliceOfDistinct(rapid.SampledFrom(strings.Fields("a b c d.a e")), rapid.ID), 2, 6).Draw(r, "versions")
		only := func(in, notIn int) string {
			return strings.Join(slices.DeleteFunc(slices.Clone(versions[in]), func(name string) bool { return slices.Contains(versions[notIn], name) }), " ")
		}
		first := rapid.SampledFrom([]uint32{1, 1<<32 - 2}).Draw(r, "serial")
		serial := func(i int) uint32 { return first + uint32(i) }
		whole := func(i int) *snapshot.Snapshot {
			return zoneOf(fmt.Sprint(serial(i), " ", strings.Join(versions[i], " ")))
		}
		last := len(versions) - 1
		steps := fmt.Sprintln(serial(last))
		for i := range last {
			steps += fmt.Sprintln(serial(i), only(i, i+1), serial(i+1), only(i+1, i))
		}
		stop := rapid.IntRange(0, last).Draw(r, "until")
		got := must(assembled(reader(packed(records(fmt.Sprint(steps, serial(last))))), whole(0), new(serial(stop))))
		if got.Root() != whole(stop).Root() {
			r.Fatalf("these steps make another zone:\n%s", steps)
		}
	})
}

func FuzzAssemble(f *testing.F) {
	for _, text := range []string{"1", "2 b c 2", "3 1 a 2 b c 2 b 3 d 3"} {
		signed, _, _ := key.ask(&dns.Msg{Answer: records(text), Compress: true})
		f.Add(signed)
	}
	old := zoneOf("1 a")
	f.Fuzz(func(t *testing.T, message []byte) {
		for _, from := range []*snapshot.Snapshot{nil, old} {
			if s, err := assembled(reader(message), from, nil); err == nil && must(zone.Apex(s)) != root {
				t.Fatal("another zone was accepted")
			}
		}
		_, v, _ := wrongKey.ask(new(dns.Msg))
		if _, at, _ := new(parser).parse(message); at != 0 && v.check(message, at) == nil {
			t.Fatal("a false signature was accepted")
		}
	})
}

// follower returns that of a leader. Unless it is given a server, it asks the primary at c.Address.
// It believes an IXFR.
func (a *authority) follower(c Config, from server) *Follower {
	c.BelieveIXFR = true
	return a.followerAsGiven(c, from)
}

func (a *authority) followerAsGiven(c Config, from server) *Follower {
	c.Zone, c.Keys, c.Log = root, append(c.Keys, key), slog.New(slog.DiscardHandler)
	c.Authority, c.Orders, c.Changes, c.Leads = a.api(), a, a.read, leads(true)
	c.Address, c.Standby = cmp.Or(c.Address, "first"), cmp.Or(c.Standby, "second")
	if c.Folder == nil {
		c.Folder = new(disk.Memory)
	}
	if from == nil {
		from = remote{c, c.Address}
	}
	return newFollower(c, from)
}

// BenchmarkOneUpdate is a version with one new name, from the request to the published zone, with the gate.
func BenchmarkOneUpdate(b *testing.B) {
	for _, names := range []int{1_000, 1_000_000} {
		var builder zone.Builder
		must(0, builder.Add(records("1")[0]))
		for i := range names {
			must(0, builder.AddUnchecked(must(snapshot.ParseName(fmt.Sprint("n", i))), snapshot.Record{Type: dns.TypeNS, Data: []byte("\x02ns\x00")}))
		}
		base := must(builder.Snapshot())
		address, _ := serve(b, key, "", "2 1 2 new 2")
		b.Run(fmt.Sprint(names), func(b *testing.B) {
			for b.Loop() {
				a := newAuthority("1")
				f := a.follower(Config{Address: address}, nil)
				a.history[0], f.copy = base, base
				must(0, look(f))
			}
		})
	}
}

func TestAStepAddsToAnRRsetAndBesideOne(t *testing.T) {
	added := []dns.RR{must(dns.NewRR("a. 60 TXT y")), must(dns.NewRR("a. 5 NS b."))}
	got, err := assembled(reader(packed(slices.Insert(records("2 1 2 2"), 3, added...))), zoneOf("1 a"), nil)
	if err != nil || got.Root() != must(collect(append(records("2 a"), added...))).Root() {
		t.Errorf("it makes another zone, or none: %v", err)
	}
}

func TestATTLWithItsHighestBitSetIsZero(t *testing.T) {
	rrs := slices.Insert(records("1 1"), 1, must(dns.NewRR("a. 4294967295 NS b.")))
	if got := must(assembled(reader(packed(rrs)), nil, nil)).Lookup("\x01a\x00"); got[0].TTL != 0 {
		t.Errorf("the gate would refuse %v", got)
	}
}
