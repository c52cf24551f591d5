package primary

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/testkit/knownbug"
)

// A look is the zones that others have published since the last one, between commas, then the
// primary's zone, and then the published one after a replica's refresh.
type look [3]string

func checkLooks(t *testing.T, looks ...look) {
	a, version := newAuthority("3 a"), make(chan string, 1)
	port := must(dnsserver.Listen("127.0.0.1:0"))
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		reply := new(dns.Msg).SetReply(request)
		reply.Answer = records(<-version)
		reply.Answer = append(reply.Answer, reply.Answer[0])
		w.WriteMsg(key.sign(reply))
	}), key.secrets())
	f := Follower{config: Config{Address: port.Addr().String(), Zone: "\x00", Key: key, Authority: a.api(), Log: slog.New(slog.DiscardHandler)}}
	for i, l := range looks {
		for _, text := range strings.FieldsFunc(l[0], func(c rune) bool { return c == ',' }) {
			a.history = append(a.history, zoneOf(text))
		}
		version <- l[1]
		f.copy = nil
		if err := f.refresh(t.Context()); a.head().Root() != zoneOf(l[2]).Root() {
			t.Fatalf("look %d: with %q at the primary, the published zone is not %q: %v", i+1, l[1], l[2], err)
		}
	}
}

func TestASerialIsRaisedOnlyForAVersionThatWasNeverPublished(t *testing.T) {
	begin := look{"", "3 a", "3 a"}
	for name, looks := range map[string][]look{
		"one change by hand":         {begin, {"4 a hand", "4 b", "5 b"}, {"", "4 b", "5 b"}, {"", "5 c", "6 c"}, {"", "9 d", "9 d"}},
		"several":                    {begin, {"7 a hand", "3 a", "7 a hand"}, {"", "4 b", "8 b"}},
		"several, just now":          {begin, {"4 a hand, 5 a hand more", "4 b", "6 b"}},
		"two versions in a row":      {begin, {"7 a hand", "3 a", "7 a hand"}, {"", "4 b", "8 b"}, {"", "5 c", "9 c"}},
		"only a new serial":          {begin, {"4 a hand, 5 a hand more", "4 a", "6 a"}},
		"another replica was first":  {begin, {"4 a hand, 5 b", "4 b", "5 b"}},
		"a late replica":             {begin, {"4 bad, 5 a", "4 bad", "5 a"}, {"", "4 bad", "5 a"}},
		"late, and the serial kept":  {begin, {"4 b, 4 b hand", "4 b", "4 b hand"}, {"", "4 b", "4 b hand"}},
		"a change after its own try": {begin, {"4 a hand", "4 b", "5 b"}, {"6 b hand", "4 b", "6 b hand"}},
		"a serial used twice":        {begin, {"", "3 b", "3 a"}},
		"an older primary":           {begin, {"", "2 b", "3 a"}},
	} {
		t.Run(name, func(t *testing.T) { checkLooks(t, looks...) })
	}
}

// The replica reads the published zone, and a change by hand takes the serial during the transfer.
func TestAVersionThatLosesItsSerialOnTheWayIsPublishedAtTheNextTry(t *testing.T) {
	a := newAuthority("3 a")
	f := Follower{config: Config{Zone: "\x00", Authority: a.api()}}
	f.renumber(t.Context(), a.head(), 1, zoneOf("3 a"))
	f.renumber(t.Context(), a.head(), 1, zoneOf("4 b"))
	a.history = append(a.history, zoneOf("4 a hand"))
	if f.renumber(t.Context(), a.head(), 2, zoneOf("4 b")).Root() != zoneOf("5 b").Root() {
		t.Error("it is never published")
	}
}

// Every replica has started since the primary's last version, so none knows where in the log to begin.
func TestAVersionAfterAChangeByHandIsPublishedByAReplicaThatHasJustStarted(t *testing.T) {
	if knownbug.Open(t, "F44") {
		return
	}
	checkLooks(t, look{"4 a hand", "4 b", "5 b"})
}
