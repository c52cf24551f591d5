package zone

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

// rootZones returns the paths of the real root zones, oldest first.
func rootZones(t testing.TB) []string {
	paths, _ := filepath.Glob("../../../../shared/data/root-zone/root-*.zone")
	if len(paths) < 2 {
		prereq.Missing(t, "the root zones are not in ../shared/data/root-zone")
	}
	return paths
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func example() *snapshot.Snapshot { return must(Load(strings.NewReader(Example), "example")) }

func TestEveryRecordOfTheRootZoneIsProved(t *testing.T) {
	paths := rootZones(t)
	path := paths[len(paths)-1]
	s := must(snapshot.Empty().Apply(FirstChanges(must(LoadFile(path)))))
	parser := dns.NewZoneParser(bytes.NewReader(must(os.ReadFile(path))), ".", path)
	proved := map[snapshot.Name][]snapshot.Record{}
	count, proofBytes := 0, 0
	for rr, ok := parser.Next(); ok; rr, ok = parser.Next() {
		name := must(snapshot.ParseName(rr.Header().Name))
		if proved[name] == nil {
			proof := s.Prove(name)
			proved[name] = must(snapshot.CheckLookup(s.Root(), name, proof))
			proofBytes += len(proof)
		}
		if !slices.ContainsFunc(proved[name], func(r snapshot.Record) bool {
			return r.Type == rr.Header().Rrtype && strings.EqualFold(must(RR(name, r)).String(), rr.String())
		}) {
			t.Fatalf("not proved: %v", rr)
		}
		count++
	}
	for _, records := range s.All() {
		count -= len(records)
	}
	if count != 0 || len(proved) != s.Len() {
		t.Errorf("the file and the snapshot differ by %d records and %d names", count, len(proved)-s.Len())
	}
	absent := must(snapshot.ParseName("no-such-name"))
	if records := must(snapshot.CheckLookup(s.Root(), absent, s.Prove(absent))); records != nil {
		t.Errorf("an absent name has %v", records)
	}
	t.Logf("%d names, %d bytes, %d parts, %d bytes a proof", s.Len(), s.Size(), s.Parts(), proofBytes/s.Len())
}

func TestRootZonesPassThroughText(t *testing.T) {
	paths := rootZones(t)
	old, next := must(LoadFile(paths[0])), must(LoadFile(paths[1]))
	var file bytes.Buffer
	if err := Write(&file, next); err != nil || strings.Contains(file.String(), `\#`) {
		t.Errorf("the zone was not written in its ordinary form: %v", err)
	}
	if must(Load(&file, "written")).Root() != next.Root() {
		t.Error("the zone changed in a file")
	}
	var lines []string
	for _, e := range snapshot.Diff(old, next) {
		lines = append(lines, FormatEdit(e)...)
	}
	if must(Apply(old, must(ParseEdits(strings.NewReader(strings.Join(lines, "\n")))))).Root() != next.Root() {
		t.Error("the difference, as text, does not lead to the next zone")
	}
}

func TestBadZones(t *testing.T) {
	const soa = "a. 1 SOA a. b. 1 2 3 4 5\n"
	for text, want := range map[string]string{
		"":                                "no SOA",
		"a. 1 NS b.":                      "no SOA",
		soa + "a. 1 A nonsense":           "line: 2",
		soa + "a. 1 A\n":                  "missing",
		soa + "b. 1 A 192.0.2.1":          "outside the zone a.",
		soa + "a. 1 CH TXT x":             "class CH",
		soa + "$INCLUDE /etc/passwd":      "$INCLUDE",
		soa + "a. 1 SOA a. b. 2 2 3 4 5":  "two SOA",
		soa + "$GENERATE 1-9000 a. TXT $": "over 65535 bytes",
	} {
		if _, err := Load(strings.NewReader(text), "z"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestEdits(t *testing.T) {
	const sig = " 13 1 60 20300101000000 20200101000000 1 . AAAA"
	start := must(Apply(snapshot.Empty(), must(ParseEdits(strings.NewReader(
		"add a 60 NS x.\nadd a 60 NS y.\nadd a 60 RRSIG DS"+sig+"\nadd a 60 RRSIG NSEC"+sig+"\nadd . 1 SOA a. b. 4294967295 2 3 4 5")))))
	const soa, x, y = ". 1 IN SOA a. b. 4294967295 2 3 4 5\n", "a. 60 IN NS x.\n", "a. 60 IN NS y.\n"
	const ds, nsec = "a. 60 IN RRSIG DS" + sig + "\n", "a. 60 IN RRSIG NSEC" + sig + "\n"
	for text, want := range map[string]string{
		"# nothing\n\n; at all":      soa + x + y + ds + nsec,
		"remove A.":                  soa,
		"remove a ns":                soa + ds + nsec,
		"remove a NS x":              soa + y + ds + nsec,
		"remove a RRSIG":             soa + x + y,
		"remove a RRSIG DS":          soa + x + y + nsec,
		"add a NS x":                 soa + "a. 3600 IN NS x.\n" + y + ds + nsec,
		"replace a 9 RRSIG DS" + sig: soa + x + y + "a. 9 IN RRSIG DS" + sig + "\n" + nsec,
		"replace a 9 NS p\nremove .\nreplace a 9 NS Q": "a. 9 IN NS Q.\na. 9 IN NS p.\n" + ds + nsec,
		"advance .\nadvance .\nadvance a\nremove a":    ". 1 IN SOA a. b. 1 2 3 4 5\n",
	} {
		var got strings.Builder
		if Write(&got, must(Apply(start, must(ParseEdits(strings.NewReader(text)))))); got.String() != want {
			t.Errorf("%q:\ngot\n%swant\n%s", text, &got, want)
		}
	}
	for _, text := range []string{"change a", "add", "add a", "add a A", "add a..b A 192.0.2.1", "remove a NOPE",
		"advance . SOA", "add $INCLUDE /etc/passwd", `add a TYPE255 \# 1 00`, `add a NS \# 2 c000`} {
		if _, err := ParseEdits(strings.NewReader("\n" + text)); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(Example)
	f.Add("$ORIGIN a\\.b.\n@ 1 SOA x y ( 1 2 3 4 5 )\n * TXT \"a b\" c\n* TYPE999 \\# 1 00\n")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Load(strings.NewReader(text), "fuzz")
		if err != nil {
			return
		}
		var file bytes.Buffer
		Write(&file, s)
		if back, err := Load(bytes.NewReader(file.Bytes()), "written"); err != nil || back.Root() != s.Root() {
			t.Fatalf("%v in:\n%s", err, &file)
		}
	})
}

func FuzzParseEdits(f *testing.F) {
	f.Add("add a 60 NS x.\nreplace example. TXT \"a\\032b\" c\nremove birch NS a.nic.birch.\nremove fjord RRSIG DS\nadvance .")
	f.Add(`add a\ b HTTPS 1 . alpn=h2`)
	f.Add("remove a TYPE65535")
	s := example()
	f.Fuzz(func(t *testing.T, text string) {
		edits, err := ParseEdits(strings.NewReader(text))
		if err != nil {
			return
		}
		var lines []string
		for _, e := range edits {
			lines = append(lines, FormatEdit(e)...)
		}
		back, err := ParseEdits(strings.NewReader(strings.Join(lines, "\n")))
		if err != nil || must(Apply(s, back)).Root() != must(Apply(s, edits)).Root() {
			t.Fatalf("%v in %q", err, lines)
		}
	})
}

func BenchmarkRootZone(b *testing.B) {
	paths := rootZones(b)
	old, next := must(LoadFile(paths[len(paths)-2])), must(LoadFile(paths[len(paths)-1]))
	apply := func(name string, edits []snapshot.Edit) {
		changes := snapshot.AppendChange(nil, snapshot.Change{Edits: edits})
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must(old.Apply(changes))
			}
			b.ReportMetric(float64(len(edits)), "edits")
			b.ReportMetric(float64(len(changes)), "bytes")
		})
	}
	resigning := snapshot.Diff(old, next)
	apply("one-edit", resigning[:1])
	apply("re-signing", resigning)
	var file bytes.Buffer
	must(next.WriteTo(&file))
	b.Run("read", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			must(snapshot.Read(bytes.NewReader(file.Bytes())))
		}
	})
	b.Run("prove", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			next.Prove("\x03org\x00")
		}
	})
}

func FuzzCheck(f *testing.F) {
	f.Add(true, []byte("\x03A.\\\x01\xff\x00"))
	f.Add(true, []byte(strings.Repeat("\x3f"+strings.Repeat("\x00", 63), 3)+"\x3d"+strings.Repeat(".", 61)+"\x00"))
	f.Add(false, []byte("\x00\x01\x0d\x09x"))
	f.Fuzz(func(t *testing.T, ns bool, data []byte) {
		r := snapshot.Record{Type: 43, Data: data}
		if ns {
			r.Type = 2
		}
		if _, err := RR("\x00", r); (err == nil) != (check("\x00", r) == nil) {
			t.Errorf("the library says %v", err)
		}
	})
}

func TestAnX25AddressIsDigitsWithOrWithoutQuotes(t *testing.T) {
	for data, valid := range map[string]bool{`"3110"`: true, `3110`: true, `311`: false, `311a`: false, `"3110" 1`: false} {
		r, _, err := parseRecord("\x00", strings.Fields("X25 "+data))
		if (err == nil) != valid || valid && string(r.Data) != "\x043110" {
			t.Errorf("%s: %q, %v", data, r.Data, err)
		}
	}
}
