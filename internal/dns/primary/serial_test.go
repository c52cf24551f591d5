package primary

import (
	"io/fs"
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

func checkLooks(t *testing.T, looks ...look) { checkLooksOf(t, false, looks) }

// checkLooksOf has a replica make the looks, and if it restarts, that is before each.
func checkLooksOf(t *testing.T, restarts bool, looks []look) {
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
		if f.copy = nil; restarts {
			f.last, f.refused = nil, nil
		}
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
	checkLooks(t, look{"4 a hand", "4 b", "5 b"})
}

func TestAReplicaThatHasJustStartedRaisesOnlyAVersionThatWasNeverPublished(t *testing.T) {
	begin := look{"", "4 a", "4 a"}
	for name, looks := range map[string][]look{
		"one change by hand":           {begin, {"5 a hand", "5 b", "6 b"}, {"", "5 b", "6 b"}, {"", "6 b c", "7 b c"}, {"", "9 d", "9 d"}},
		"a high serial by hand":        {begin, {"8 a hand", "4 a", "8 a hand"}, {"", "5 b", "9 b"}, {"", "6 b c", "10 b c"}},
		"only a new serial":            {begin, {"5 a hand, 6 a hand more", "5 a", "7 a"}},
		"a change after the version":   {begin, {"", "5 b", "5 b"}, {"6 b hand", "5 b", "6 b hand"}},
		"a change after a raised one":  {begin, {"5 a hand", "5 b", "6 b"}, {"7 b hand", "5 b", "7 b hand"}},
		"the version was made by hand": {begin, {"5 b, 6 b hand", "5 b", "6 b hand"}},
		"or by version 5":              {{"4 b, 4 b hand", "4 b", "4 b hand"}},
		"only a replay can tell":       {{"", "4 a b", "4 a b"}, {"5 a b c, 6 a c d, 7 a b c d, 8 a c", "5 a b c d e", "9 a b c d e"}},
		"a serial used twice":          {begin, {"", "4 b", "4 a"}},
		"an older primary":             {begin, {"", "8 b", "8 b"}, {"9 b hand", "6 c", "9 b hand"}},
		"older than one of version 5":  {{"8 b", "6 c", "8 b"}},
		"older than the first zone":    {{"", "2 b", "3 a"}},
	} {
		t.Run(name, func(t *testing.T) { checkLooksOf(t, true, looks) })
	}
}

func TestAVersionIsPublishedOnceTheLogCanBeRead(t *testing.T) {
	a := newAuthority("3 a")
	f := Follower{config: Config{Zone: "\x00", Authority: a.api(), Log: slog.New(slog.DiscardHandler)}}
	f.renumber(t.Context(), a.head(), 1, zoneOf("3 a"))
	a.history = append(a.history, zoneOf("4 a hand"))
	f.config.Authority.Changes = func(uint64) ([]byte, error) { return nil, fs.ErrNotExist }
	if f.renumber(t.Context(), a.head(), 2, zoneOf("4 b")).Root() != zoneOf("4 b").Root() {
		t.Error("its serial is raised unseen")
	}
	if f.config.Authority = a.api(); f.renumber(t.Context(), a.head(), 2, zoneOf("4 b")).Root() != zoneOf("5 b").Root() {
		t.Error("it is never published")
	}
}

// A replica has just started, and has pruned the statement with the primary's last version.
func TestAVersionAfterAChangeByHandIsPublishedFromAPrunedLog(t *testing.T) {
	if knownbug.Open(t, "F44") {
		return
	}
	a := newAuthority("3 a")
	a.history = append(a.history, zoneOf("4 a hand"))
	f := Follower{config: Config{Zone: "\x00", Authority: a.api(), Log: slog.New(slog.DiscardHandler)}}
	f.config.Authority.Changes = func(number uint64) ([]byte, error) {
		if number == 1 {
			return nil, fs.ErrNotExist
		}
		return a.api().Changes(number)
	}
	if f.renumber(t.Context(), a.head(), 2, zoneOf("4 b")).Root() != zoneOf("5 b").Root() {
		t.Error("it is never published")
	}
}

// A replica that has just started cannot judge the first version that it sees, for its log is pruned.
func TestAPrunedLogIsReadOnceAndHoldsUpNoVersionAboveItsSerial(t *testing.T) {
	a, reads := newAuthority("3 a"), 0
	a.history = append(a.history, zoneOf("7 a hand"), zoneOf("8 a hand more"))
	f := Follower{config: Config{Zone: "\x00", Authority: a.api(), Log: slog.New(slog.DiscardHandler)}}
	f.config.Authority.Changes = func(number uint64) ([]byte, error) {
		if number == 1 {
			return nil, fs.ErrNotExist
		}
		reads++
		return a.api().Changes(number)
	}
	for range 10 {
		f.renumber(t.Context(), a.head(), 3, zoneOf("3 a"))
	}
	if reads > 2 {
		t.Errorf("two statements were read %d times", reads)
	}
	if f.renumber(t.Context(), a.head(), 3, zoneOf("4 b")).Root() != zoneOf("4 b").Root() {
		t.Error("a version that the pruned statement may have had is raised")
	}
	a.history = append(a.history, zoneOf("9 a hand again"))
	if f.renumber(t.Context(), a.head(), 4, zoneOf("9 b")).Root() != zoneOf("10 b").Root() {
		t.Error("the next version is never published")
	}
}
